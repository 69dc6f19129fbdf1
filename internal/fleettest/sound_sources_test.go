package fleettest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Nothing is wrong with these vaults, so each sync must finish.

var quickLooks = []string{"--every", "2s", "--settle", "500ms", "--trust-mtime"}

func (s *site) seal(out string, args ...string) {
	s.Mete(append([]string{"seal", "--out", out, "--chunk-size", fmt.Sprint(ChunkSize)}, args...)...)
}

// intercept lets first answer a request in the site's place. It reports whether it has.
func (s *site) intercept(first func(http.ResponseWriter, *http.Request) bool) {
	s.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if !first(w, r) {
			s.serve(w, r, vault)
		}
	})
}

// deny refuses every path that has this ending, until allow is called.
func (s *site) deny(ending string) (allow func()) {
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		denied := strings.HasSuffix(r.URL.Path, ending)
		if denied {
			w.WriteHeader(http.StatusForbidden)
		}
		return denied
	})
	return func() { s.Vault.Intercept(s.serve) }
}

func TestOnlyADeniedTopEndsAFreshAgent(t *testing.T) {
	t.Parallel()
	for _, d := range []dialect{asNginx, asHTML} {
		for _, denied := range []string{"/vault/", "/new/", "/new/a"} {
			t.Run(fmt.Sprint(d, denied), func(t *testing.T) {
				Run(t, 1, func(f *Fleet) {
					p, s := f.Peers[0], newSite(f, d)
					s.put("new/a", Chunks(2, "a"))
					allow := s.deny(denied)
					if s.start(p, "agent", quickLooks...); denied == "/vault/" {
						p.AwaitExit(1)
						return
					}
					p.Await(`"postponed".*403`)
					allow()
					p.AwaitCurrent()
				})
			})
		}
	}
}

func TestAFileMayGetItsFirstBytesJustAfterItsHead(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"/vault/", "/vault/a"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, s, data := f.Peers[0], newSite(f, asHTML), Chunks(2, "a")
				s.put("a", nil)
				fill := sync.OnceFunc(func() { s.put("a", data) })
				s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
					if r.Header.Get("Range") != "" {
						fill()
					}
					return false
				})
				p.Start("get", "http://"+VaultHost+url, "--trust-mtime").AwaitExit(0)
				f.Must(EachFile(p.Out, func(name string, got []byte) {
					if string(got) != string(data) {
						f.Errorf("%q has other bytes", name)
					}
				}))
			})
		})
	}
}

func TestAFreshAgentWaitsForAMarkerThatIsDenied(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, s, seal := f.Peers[0], newSite(f, asS3), filepath.Join(f.Dir, "seal")
		s.put("a", Chunks(2, "a"))
		s.put("READY", []byte("1"))
		s.seal(seal, "--from", s.path(""))
		allow := s.deny("/READY")
		s.start(p, "agent", "--every", "2s", "--seal", seal, "--marker", "READY").Await(`"postponed".*lacks its marker`)
		allow()
		p.AwaitCurrent()
	})
}

func TestASealedFileMayBeRedirected(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s, seal, data := newSite(f, asNginx), filepath.Join(f.Dir, "seal"), Chunks(600, "a")
		s.put("a", data)
		s.seal(seal, "--from", s.path(""))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/a" {
				http.Redirect(w, r, "/storage/a", http.StatusFound)
			} else {
				s.serveFile(w, r, data, time.Unix(800_000_000, 0))
			}
			return true
		})
		s.startAll("get", "--seal", seal)
		f.Peers.AwaitDone()
	})
}

func TestAReleaseMayBeSealedAgainWhileAgentsWaitForIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, s, seal := f.Peers[0], newSite(f, asNginx), filepath.Join(f.Dir, "seal")
		var uploaded atomic.Bool
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if uploaded.Load() {
				return false
			}
			http.NotFound(w, r)
			return true
		})
		s.put("a", Chunks(2, "a"))
		s.seal(seal, "--from", s.path(""))
		s.start(p, "agent", "--every", "2s", "--seal", seal).Await("waiting for the upload to end")
		s.put("a", Chunks(2, "a"))
		s.seal(seal, "--from", s.path(""))
		p.Await("nothing has changed")
		uploaded.Store(true)
		p.AwaitCurrent()
	})
}

func TestASealInTheTreeDoesNotNameTheLast(t *testing.T) {
	t.Parallel()
	const url = "http://" + VaultHost + "/vault/"
	for _, how := range []string{"URL", "URL and folder", "path"} {
		t.Run(how, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, s := f.Peers[0], newSite(f, asNginx)
				for night := range 2 {
					s.put("a", Chunks(2, fmt.Sprint(night)))
					s.put("data/ref.seal", Chunks(1, "data"))
					s.seal(s.path("ref.seal"), map[string][]string{"URL": {url}, "URL and folder": {url, "--from", s.path("")}, "path": {s.path("") + "/"}}[how]...)
					written, err := os.ReadFile(s.path("ref.seal"))
					f.Must(err)
					s.put("ref.seal", written)
					s.start(p, "get", "--seal", url+"ref.seal").AwaitExit(0)
				}
				f.Must(os.Remove(s.path("ref.seal")))
				p.AwaitDone()
			})
		})
	}
}

// A connection that was made before the move stands for one to the old server, which never gets the new file.
func TestAnAgentLeavesAServerThatTheNameHasLeft(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, s := f.Peers[0], newSite(f, asNginx)
		var moved atomic.Bool
		type movedKey struct{}
		listener, err := f.Net.Machine("127.0.0.2").Listen("127.0.0.2:80")
		f.Must(err)
		server := &http.Server{
			ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
				return context.WithValue(ctx, movedKey{}, moved.Load())
			},
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Context().Value(movedKey{}) == false && r.URL.Path == "/vault/" {
					w.Header().Set("Content-Type", "application/json")
					fmt.Fprint(w, `[{"name":"old","type":"directory"}]`)
				} else {
					s.serve(w, r, nil)
				}
			})}
		go server.Serve(listener)
		defer server.Close()
		s.put("old/a", Chunks(2, "a"))
		p.Start("agent", "http://127.0.0.2/vault/", quickLooks...)
		p.AwaitCurrent()
		first := f.Vault.Sum()
		s.put("b", Chunks(2, "b"))
		moved.Store(true)
		p.AwaitCurrent(first)
	})
}

func TestANameThatIsNotUTF8IsRefusedOnlyIfSelected(t *testing.T) {
	t.Parallel()
	for _, d := range []dialect{asPath, asMeteVault, asHTML} {
		t.Run(string(d), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, s := f.Peers[0], newSite(f, d)
				s.put("a", Chunks(2, "a"))
				want := f.Vault.Sum()
				url := map[dialect]string{asPath: s.path("") + "/", asMeteVault: p.URL(), asHTML: "http://" + VaultHost + "/vault/"}[d]
				if err := os.WriteFile(s.path("caf\xe9.tmp"), []byte("x"), 0o644); err != nil {
					f.Skip(err)
				}
				p.Start("get", url, "--trust-mtime", "--exclude", "*.tmp").AwaitExit(0)
				p.Start("get", url, "--trust-mtime")
				refuses(p, "not UTF-8; rename it", want)
			})
		})
	}
}
