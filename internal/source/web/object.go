package web

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"regexp"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// A query may choose the object (?id=7), or admit the reader (?token=...). A parameter
// counts as the first unless it is known to be the second. To err that way makes
// peers disagree and say so; to err the other way could blend two objects.
var (
	credential = regexp.MustCompile(`(?i)^x-(amz|goog|oss)-|token|signature|secret|password|credential|expires|` +
		`(api|access)[-_]?key|^(sig|jwt|auth|hmac|policy|key-pair-id|keyname|googleaccessid)$`)
	// Short names are credentials only beside the parameter that shows their scheme.
	credentialBeside = map[string]*regexp.Regexp{
		"sig":     regexp.MustCompile(`^(s[a-z]{1,2}|sk[a-z]+)$`), // Azure's shared access signatures
		"expires": regexp.MustCompile(`^md5$`),                    // nginx's secure links
	}
)

// object names the object that answered for f at u, which is where any redirects ended.
func (s *Server) object(f dataset.File, u *url.URL) string {
	if s.options.Canonical != "" {
		return s.options.Canonical + backend.Suffix(f, s.tree)
	}
	return objectAt(u)
}

func objectAt(u *url.URL) string {
	choice := choiceIn(u)
	if len(choice) == 0 {
		return u.Path
	}
	sum := sha256.Sum256([]byte(choice.Encode())) // it is logged and stored, and may be a secret all the same
	return fmt.Sprintf("%s?%x", u.Path, sum[:16])
}

// choiceIn returns the parameters that may choose the object.
func choiceIn(u *url.URL) url.Values {
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		query = url.Values{"": {u.RawQuery}}
	}
	choice := url.Values{}
	for name, values := range query {
		if !isCredential(name, query) {
			choice[name] = values
		}
	}
	return choice
}

func isCredential(name string, query url.Values) bool {
	for mark, names := range credentialBeside {
		if query.Has(mark) && names.MatchString(name) {
			return true
		}
	}
	return credential.MatchString(name)
}
