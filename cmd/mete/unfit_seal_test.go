package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFreshPeerThatIsDeniedTheSealDoesNotSayDone(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.publish(".index", []byte("index"))
	s.seal("--from", "data")
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.URL.Path == "/.mete.seal" })
	s.getAlone(1, s.url, "--trust-mtime")
	s.peers["p0"].await(t, "denied access to the seal", 1)

	// A vault that denies every such name may well have no seal, and serves no hidden file.
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/.") })
	s.getAlone(0, s.url, "--trust-mtime")
}

func TestAStaleSealTakesNoLinkOrModeFromTheCopy(t *testing.T) {
	for name, shape := range map[string]func(dir string) error{
		"link":    func(dir string) error { return os.Symlink("a", filepath.Join(dir, "l")) },
		"program": func(dir string) error { return os.Chmod(filepath.Join(dir, "a"), 0o755) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			check(t, shape(s.data))
			s.seal("--from", "data")
			s.getAlone(0, s.url)
			s.publish("b", []byte("b"))
			s.getAlone(1, s.url, "--trust-mtime")
			s.peers["p0"].await(t, "another version.*add --rule crash", 1)
			s.getAlone(0, s.url, "--trust-mtime", "--rule", "crash")
			s.mustHold("b", []byte("b"))
		})
	}
}
