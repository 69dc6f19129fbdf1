package web

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"regexp"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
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
	} else if s.options.IgnoreETags {
		return objectAt(s.locate(f))
	}
	return objectAt(u)
}

// steadyObject returns f's Object without the query, if a redirect brought that and brings another for the same version.
// at is where f was found.
func (s *Server) steadyObject(ctx context.Context, f dataset.File, at *url.URL) (string, error) {
	asked := s.locate(f)
	if query := choiceIn(at).Encode(); f.Object != objectAt(at) || query == "" || query == choiceIn(asked).Encode() {
		return f.Object, nil
	}
	resp, err := s.followUp(ctx, http.MethodHead, asked, http.Header{})
	if err != nil {
		return "", err
	}
	resp.Body.Close()
	if again := resp.Request.URL; again.Path == at.Path && objectAt(again) != f.Object && rest.CheckUnchanged(f, resp.Header.Get("ETag"), resp.Header) == nil {
		return at.Path + rest.AnyQuery, nil
	}
	return f.Object, nil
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
