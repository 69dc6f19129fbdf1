package backend

import (
	"cmp"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
)

// LocalPath returns the path on this machine that a source's URL names, if it names one. A relative path must
// start with a name that exists, so that a URL with no scheme, which may hold a password, is never taken for one.
func LocalPath(rawURL string) (string, bool) {
	if strings.HasPrefix(rawURL, "/") {
		return rawURL, true
	}
	if first, _, _ := strings.Cut(rawURL, "/"); !strings.Contains(first, ":") {
		_, err := os.Lstat(first)
		if err == nil {
			return rawURL, true
		}
	}
	u, err := url.Parse(rawURL)
	if err != nil || u.Scheme != "file" || u.Host != "" && u.Host != "localhost" || u.User != nil || u.Path == "" || strings.ContainsAny(rawURL, "?#") {
		return "", false
	}
	return u.Path, true
}

// InStore splits the URL of an object store at its "://". Such a URL names no host, and its key is not percent-encoded.
// The scheme is empty for any other URL.
func InStore(rawURL string) (scheme, location string) {
	if scheme, location, ok := strings.Cut(rawURL, "://"); ok && slices.Contains([]string{"s3", "gs", "az", "hf"}, scheme) {
		return scheme, location
	}
	return "", rawURL
}

// Redact returns a URL that is fit for logs: no user, password or query.
func Redact(rawURL string) string {
	if _, ok := LocalPath(rawURL); ok {
		return rawURL
	}
	if scheme, _ := InStore(rawURL); scheme != "" && !strings.ContainsAny(rawURL, "@?") {
		return rawURL // its key is not percent-encoded
	}
	u, err := url.Parse(rawURL)
	if err != nil || u.Host == "" {
		return "(malformed URL)"
	}
	// Of user:12/34@host, or user:p@ss/word@host, a part passes for the host and the path. So all before such an @ may be secret.
	if (u.User != nil || u.Port() != "" || strings.HasSuffix(u.Host, ":")) && AtAfterHost(u) {
		at, end := strings.LastIndex(rawURL, "@"), strings.IndexAny(rawURL+"?", "?#")
		return u.Scheme + "://...@" + rawURL[min(at+1, end):end]
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path, RawPath: u.RawPath}).String()
}

func AtAfterHost(u *url.URL) bool {
	return strings.Contains(u.EscapedPath()+u.RawQuery+u.EscapedFragment(), "@")
}

// Origin is a URL's scheme, host and port. Credentials are sent only to the origin that they were given for.
func Origin(u *url.URL) string {
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	return u.Scheme + "://" + net.JoinHostPort(strings.ToLower(u.Hostname()), port)
}
