package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

// answerUnknownNames has the site give this status in place of 404.
func (s *site) answerUnknownNames(status int) {
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		_, err := os.Stat(s.path(strings.TrimPrefix(r.URL.Path, "/vault/")))
		if r.URL.Path == "/sorry" {
			w.Header().Set("Content-Type", "text/html")
		} else if err != nil {
			w.Header().Set("Location", "/sorry")
			w.WriteHeader(status)
		}
		return err != nil
	})
}

// syncThenDrop has a peer copy "a" and "b", and then removes "b" from the site. get syncs by a list of the names that it is given.
func syncThenDrop(f *Fleet, d dialect, flags ...string) (s *site, get func(names ...string) *Process) {
	s = newSite(f, d)
	s.put("a", Chunks(1, "a"))
	s.put("b", Chunks(1, "b"))
	get = func(names ...string) *Process {
		return s.start(f.Peers[0], "get", append(flags, "--checksums", s.listSums(names...))...)
	}
	get("a", "b").AwaitExit(0)
	f.Must(os.Remove(s.path("b")))
	return s, get
}

func TestAFileMayLeaveWhateverTheServerAnswersForUnknownNames(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		status int
		flags  []string
	}{
		"denies them":         {http.StatusForbidden, []string{"--ignore-etags"}},
		"redirects them":      {http.StatusFound, []string{"--ignore-etags"}},
		"suggests like names": {http.StatusMultipleChoices, nil},
		"suggests, unlisted":  {http.StatusMultipleChoices, []string{"--files-from-checksums"}},
		"redirects, unlisted": {http.StatusFound, []string{"--files-from-checksums"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, get := syncThenDrop(f, asHTML, c.flags...)
				s.answerUnknownNames(c.status)
				get("a")
				f.Peers[0].AwaitDone()
			})
		})
	}
}

func TestAFileMayLeaveItsManifestWhileACacheServesIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, get := syncThenDrop(f, asHTML, "--files-from-checksums")
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.RequestURI() == "/vault/b" {
				s.serveFile(w, r, Chunks(1, "b"), time.Unix(900_000_020, 0))
			}
			return r.URL.RequestURI() == "/vault/b"
		})
		get("a")
		f.Peers[0].AwaitDone()
	})
}

func TestAServerThatMindsQueriesLetsNoCutListDropAFile(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, get := syncThenDrop(f, asHTML, "--files-from-checksums")
		s.put("b", Chunks(1, "b"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.RawQuery != "" {
				http.NotFound(w, r)
			}
			return r.URL.RawQuery != ""
		})
		get("a")
		refuses(f.Peers[0], "cut short.*--allow deletions", f.Vault.Sum())
	})
}

// A server that fails on unknown names looks like one that is down, and a denied file must outlast an outage.
func TestAPeerNamesTheWayOnIfItsServerFailsOnADroppedName(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asNginx), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		f.Mete("seal", "http://"+VaultHost+"/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		s.answerUnknownNames(http.StatusBadGateway)
		s.start(p, "get").Await("502 Bad Gateway.*add --allow deletions")
		p.Stop()
		s.start(p, "get", "--allow", "deletions").AwaitExit(0)
	})
}

func TestAnEmptiedBucketMayEmptyACopy(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asS3), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.start(p, "get").AwaitExit(0)
		f.Must(os.Remove(s.path("a")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("prefix") {
				fmt.Fprint(w, "<ListBucketResult><Name>vault</Name><KeyCount>0</KeyCount><IsTruncated>false</IsTruncated></ListBucketResult>")
			}
			return r.URL.Query().Has("prefix")
		})
		if refusalOf(s.start(p, "get"), "no key has this prefix") == nil {
			f.Error("the copy was emptied unasked")
		}
		s.start(p, "get", "--allow-empty").AwaitExit(0)
		if left, err := os.ReadDir(p.Out); err != nil || len(left) > 0 {
			f.Errorf("the copy has %v (%v)", left, err)
		}
	})
}
