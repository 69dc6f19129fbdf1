package dataset

import (
	"regexp"
	"strings"
)

var login = regexp.MustCompile(`^(\w+://)[^/]*@`)

// WithoutLogin drops the user and password from the name of an object, if that is a whole URL. Earlier releases stored them.
func WithoutLogin(object string) string {
	if !strings.Contains(object, "://") {
		return object
	}
	return login.ReplaceAllString(object, "$1")
}
