package fleettest

import (
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// listSums writes a list of checksums for some of the site's files, and returns its path.
func (s *site) listSums(names ...string) string {
	var list []byte
	for _, name := range names {
		data, err := os.ReadFile(s.path(name))
		s.Must(err)
		list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(data), name)
	}
	return s.WriteFile("SUMS", list)
}

func TestAFileThatIsServedOlderThanItsIndexShowsIsNotCopied(t *testing.T) {
	t.Parallel()
	for server, c := range map[string]struct {
		dialect
		older, cached time.Duration
	}{
		"nginx":    {asHTML, 24 * time.Hour, 10 * time.Second},
		"Caddy":    {asCaddy, time.Second, 10 * time.Second},
		"lighttpd": {asHTML, time.Second, time.Second},
	} {
		t.Run(server, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, published := newSite(f, c.dialect), time.Now()
				s.put("a", Chunks(1, "a"))
				s.put("b", Chunks(1, "b"))
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					stale := r.URL.Path == "/vault/a" && time.Since(published) < c.cached
					if w.Header().Set("Server", server); stale {
						s.serveFile(w, r, Chunks(1, "old"), time.Unix(900_000_010, 0).Add(-c.older))
					}
					return stale
				})
				if s.start(f.Peers[0], "get", "--trust-mtime"); server != "lighttpd" {
					f.Peers[0].AwaitFailure("a cache serves")
					s.start(f.Peers[0], "get", "--trust-mtime", "--allow", "mirror").AwaitExit(0) // for an index whose times are wrong
					time.Sleep(c.cached)
					s.start(f.Peers[0], "get", "--trust-mtime")
				}
				f.Peers[0].AwaitDone()
			})
		})
	}
}

func TestACutListDropsNoHiddenFileWhenETagsAreIgnored(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, readme := newSite(f, asHTML), f.Peers[0], Chunks(1, "readme")
		s.put("a", Chunks(1, "a"))
		s.put("README", readme)
		list, whole := s.listSums("a", "README"), f.Vault.Sum()
		f.Must(os.Remove(s.path("README")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/README" {
				s.serveFile(w, r, readme, time.Unix(900_000_000, 0))
			}
			return r.URL.Path == "/vault/README"
		})
		s.start(p, "get", "--ignore-etags", "--checksums", list).AwaitExit(0)
		s.start(p, "get", "--ignore-etags", "--checksums", s.listSums("a"))
		refuses(p, "cut short", whole)
	})
}

func TestAFileThatOnlyACacheStillServesIsGone(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("b", Chunks(1, "b"))
		s.start(p, "get", "--checksums", s.listSums("a", "b")).AwaitExit(0)
		f.Must(os.Remove(s.path("b")))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.RequestURI() == "/vault/b" {
				s.serveFile(w, r, Chunks(1, "b"), time.Unix(900_000_020, 0))
			}
			return r.URL.RequestURI() == "/vault/b"
		})
		s.start(p, "get", "--checksums", s.listSums("a"))
		p.AwaitDone()
	})
}

func TestASealOfAListingDropsDeniedFilesOnlyIfItsPublisherSaysSo(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("sub/b", Chunks(1, "b"))
		whole := f.Vault.Sum()
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		s.denies.Store(true)
		seal := []string{"seal", "http://" + VaultHost + "/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize)}
		f.Mete(seal...)
		s.start(p, "get")
		refuses(p, "may be denied", whole)
		f.Mete(append(seal, "--skip-denied-links")...)
		s.start(p, "get").AwaitExit(0)
	})
}

func TestAListOfChecksumsMayBeStoredCompressed(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"s3://vault/SUMS", "http://" + VaultHost + "/SUMS"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s := newSite(f, asS3)
				s.put("a", Chunks(1, "a"))
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if filepath.Base(r.URL.Path) != "SUMS" {
						return false
					}
					w.Header().Set("Content-Encoding", "gzip")
					packed := gzip.NewWriter(w)
					fmt.Fprintf(packed, "%x  a\n", sha256.Sum256(Chunks(1, "a")))
					packed.Close()
					return true
				})
				s.start(f.Peers[0], "get", "--checksums", url).AwaitExit(0)
			})
		})
	}
}

func TestAnAgentWithAVersionOutlivesARestartInMidUpload(t *testing.T) {
	t.Parallel()
	for _, mishap := range []string{"denied access", "has no checksums"} {
		t.Run(mishap, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, p := newSite(f, asS3), f.Peers[0]
				s.put("a", Chunks(1, "a"))
				flags := []string{"--every", "2s", "--settle", "1s", "--files-from-checksums", "--checksums", s.listSums("a")}
				s.start(p, "agent", flags...)
				p.AwaitCurrent()
				p.Stop()
				if s.put("sub/b", Chunks(1, "b")); mishap == "denied access" {
					s.listSums("a", "sub/b")
					s.denies.Store(true)
				} else {
					s.listSums()
				}
				s.start(p, "agent", flags...).Await(mishap)
				s.denies.Store(false)
				s.listSums("a", "sub/b")
				Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "current", "sub")); return err == nil })
				p.AwaitCurrent()
			})
		})
	}
}

func TestAnAgentSeesAnExcludedObjectLeaveItsFolderEmpty(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, data := newSite(f, asS3), f.Peers[0], Chunks(1, "a")
		s.put("a", data)
		listAlso := func(more string) {
			s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Query().Has("list-type") {
					fmt.Fprintf(w, "<ListBucketResult><Contents><Key>a</Key><Size>%d</Size><ETag>%s</ETag></Contents><Contents><Key>logs/</Key><Size>0</Size><ETag>%[2]s</ETag></Contents>%s</ListBucketResult>",
						len(data), s.etag(data, time.Time{}), more)
				}
				return r.URL.Query().Has("list-type")
			})
		}
		listAlso("<Contents><Key>logs/x.tmp</Key><Size>1</Size></Contents>")
		s.start(p, "agent", "--every", "2s", "--settle", "1s", "--exclude", "*.tmp")
		p.AwaitCurrent()
		listAlso("")
		if !Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "current", "logs")); return err == nil }) {
			f.Error("it keeps a job that no new agent would share")
		}
	})
}

func TestAnAgentSyncsOnceACacheLetsGoOfAnOldFile(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("READY", Chunks(1, "ready"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/a" {
				s.serveFile(w, r, Chunks(1, "old"), time.Unix(800_000_000, 0))
			}
			return r.URL.Path == "/vault/a"
		})
		s.start(p, "agent", "--trust-mtime", "--marker", "READY").Await("a cache serves")
		f.Vault.Intercept(s.serve)
		p.AwaitCurrent()
	})
}

func TestAPeerMayMissTheSealThatLeftOutADeniedFolder(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newSite(f, asHTML), f.Peers[0]
		s.put("a", Chunks(1, "a"))
		s.put("sub/b", Chunks(1, "b"))
		s.start(p, "get", "--trust-mtime").AwaitExit(0)
		s.denies.Store(true)
		seal := []string{"seal", "http://" + VaultHost + "/vault/", "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize)}
		f.Mete(append(seal, "--skip-denied-links")...)
		f.Mete(seal...)
		s.start(p, "get").AwaitExit(0)

		s.denies.Store(false) // the guard is not off for good, whether or not the publisher has the last seal
		f.Mete(seal...)
		s.start(p, "get").AwaitExit(0)
		s.denies.Store(true)
		run := f.start("operator", seal)
		run.AwaitExit(1)
		run.Await("may be denied")
		f.Must(os.Remove(s.path(".mete.seal")))
		whole := f.Vault.Sum()
		f.Mete(seal...)
		s.start(p, "get")
		refuses(p, "may be denied", whole)
	})
}
