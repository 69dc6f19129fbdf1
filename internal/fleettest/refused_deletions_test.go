package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// answerUnknownNames has the site give this status in place of 404.
func (s *site) answerUnknownNames(status int) {
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		_, err := os.Stat(s.path(strings.TrimPrefix(r.URL.Path, "/vault/")))
		if err != nil {
			w.WriteHeader(status)
		}
		return err != nil
	})
}

func TestAFileMayLeaveAnHTMLIndexWhoseServerDeniesUnknownNames(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.answerUnknownNames(http.StatusForbidden)
		s.start(p, "get", "--ignore-etags", "--checksums", s.listSums("a", "b")).AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		run := s.start(p, "get", "--ignore-etags", "--checksums", s.listSums("a"))
		knownbug.Expect(f.T, "ignored-etags-refuse-deletion", refusalOf(run, "may be denied"))
		s.start(p, "get", "--ignore-etags", "--checksums", s.listSums("a"), "--allow", "deletions")
		p.AwaitDone()
	})
}

func TestAFileMayLeaveItsManifestWhileACacheServesIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.start(p, "get", "--files-from-checksums", "--checksums", s.listSums("a", "b")).AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.RequestURI() == "/vault/b" {
				s.serveFile(w, r, Chunks(1, "b"), time.Unix(900_000_020, 0))
			}
			return r.URL.RequestURI() == "/vault/b"
		})
		run := s.start(p, "get", "--files-from-checksums", "--checksums", s.listSums("a"))
		knownbug.Expect(f.T, "cached-deleted-file-stops-sync", refusalOf(run, "cut short"))
		s.start(p, "get", "--files-from-checksums", "--checksums", s.listSums("a"), "--allow", "deletions")
		p.AwaitDone()
	})
}

func TestAFileMayLeaveASealedTreeWhoseServerFailsOnUnknownNames(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asNginx), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		f.Mete("seal", "http://"+VaultHost+"/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		s.answerUnknownNames(http.StatusBadGateway)
		knownbug.Expect(f.T, "dead-upstream-holds-deletion", refusalOf(s.start(p, "get", "--timeout", "1m"), "502 Bad Gateway"))
		s.start(p, "get", "--allow", "deletions").AwaitExit(0)
	})
}

// Apache with CheckSpelling answers so for a name that is close to another.
func TestAFileMayLeaveAServerThatSuggestsOtherNames(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/b" {
				w.WriteHeader(http.StatusMultipleChoices)
			}
			return r.URL.Path == "/vault/b"
		})
		knownbug.Expect(f.T, "spelling-check-refuses-deletion", refusalOf(s.start(p, "get", "--trust-mtime"), "300 Multiple"))
		s.start(p, "get", "--trust-mtime", "--allow", "deletions")
		p.AwaitDone()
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
