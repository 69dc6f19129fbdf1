package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

var byList = []string{"--checksums", "sums", "--files-from-checksums"}

// newListedSite serves the files a, b and sub/c. Each holds its own name.
func newListedSite(t *testing.T) *webServer {
	s := newWebServer(t, 1)
	for _, name := range []string{"a", "b", "sub/c"} {
		s.publish(name, []byte(name))
	}
	s.listOnly("a", "b", "sub/c")
	return s
}

func (s *webServer) listOnly(names ...string) {
	var list []byte
	for _, name := range names {
		list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256([]byte(name)), name)
	}
	replaceFile(s, s.dir, "sums", list)
}

func TestAListThatIsCutShortTakesNoFileFromTheCopy(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{http.StatusNotFound, http.StatusForbidden} { // a bucket that cannot be listed denies what it lacks
		t.Run(fmt.Sprint(gone), func(t *testing.T) {
			s := newListedSite(t)
			s.getAlone(0, s.url, byList...)
			s.listOnly("a")
			s.refuse(gone, func(r *http.Request) bool { return r.URL.Path == "/b" })
			for range 2 {
				s.getAlone(1, s.url, byList...).await(t, "sub/c.*still serves.*--allow deletions", 1)
			}
			s.mustHold("sub/c", []byte("sub/c"))
			s.listOnly("a", "sub/c")
			if s.getAlone(0, s.url, byList...); s.holds("p0/b", []byte("b")) {
				t.Error("the copy keeps a file that has left both the list and the vault")
			}
		})
	}
}

func TestAnAgentDropsAnUnlistedFileOnlyOnceTheVaultHas(t *testing.T) {
	s := newListedSite(t)
	agent := s.startAgent(byList...)
	agent.await(t, `"event":"switched"`, 1)
	s.listOnly("a", "b")
	agent.await(t, `"postponed".*still serves.*--allow deletions`, 1)
	s.mustHold("current/sub/c", []byte("sub/c"))
	check(t, os.Remove(filepath.Join(s.data, "sub/c")))
	if agent.await(t, `"event":"switched"`, 2); s.holds("p0/current/sub/c", []byte("sub/c")) {
		t.Error("the copy keeps a file that has left both the list and the vault")
	}
}

func TestACutListHidesNoFileThatThePeerNeverHad(t *testing.T) {
	s := newListedSite(t)
	s.listOnly("a")
	var broken error
	if s.getAlone(0, s.url, byList...); !s.holds("p0/b", []byte("b")) {
		broken = errors.New("get said done with the first of three files")
	}
	knownbug.Expect(t, "cut-list-hides-new-files", broken)
}
