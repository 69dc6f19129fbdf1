package web

import (
	"net/url"
	"path"
	"strings"
)

// PlainSpelling is the same for all URLs of one object on one server, with or without TLS.
func PlainSpelling(u url.URL) string {
	u.Path = path.Clean("/" + u.Path)
	return "//" + strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(u.Host), ":80"), ":443") + objectAt(&u)
}
