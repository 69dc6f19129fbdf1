package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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

func TestATreeWhoseSealCannotBeReadIsNotTakenWithout(t *testing.T) {
	for name, damage := range map[string]func(seal []byte) []byte{
		"cut short":                            func(b []byte) []byte { return b[:len(b)/2] },
		"empty":                                func([]byte) []byte { return nil },
		"flipped":                              func(b []byte) []byte { b[len(b)-60] ^= 1; return b },
		"denied, after one that added nothing": nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			if damage == nil {
				s.seal()
				s.getAlone(0, s.url)
			}
			s.publish(".index", []byte("index"))
			s.seal("--from", "data")
			if damage == nil {
				s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.URL.Path == "/.mete.seal" })
			} else {
				whole, err := os.ReadFile(filepath.Join(s.data, ".mete.seal"))
				check(t, err)
				s.publish(".mete.seal", damage(whole))
			}
			s.getAlone(1, s.url, "--trust-mtime").await(t, "may name hidden files.*add --rule crash", 1)
			s.getAlone(0, s.url, "--trust-mtime", "--rule", "crash")
		})
	}
}

func TestOneRefusedReadOfTheSealStopsNoFreshPeer(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.publish(".index", []byte("index"))
	s.seal("--from", "data")
	var refused atomic.Bool
	s.refuse(http.StatusForbidden, func(r *http.Request) bool {
		return r.Method == http.MethodGet && r.URL.Path == "/.mete.seal" && !refused.Swap(true)
	})
	s.getAlone(0, s.url, "--trust-mtime")
	s.mustHold(".index", []byte("index"))
}

func TestAPageForMissingNamesIsNoDamagedSeal(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.fallBack()
	s.getAlone(0, s.url, "--trust-mtime")
	s.mustHold("a", []byte("a"))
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
