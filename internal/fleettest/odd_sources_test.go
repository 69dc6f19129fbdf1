package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAThrottledSealIsWaitedFor(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, began := newSite(f, asNginx), time.Now()
		s.put("a", Chunks(2, "a"))
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			throttled := strings.HasSuffix(r.URL.Path, ".seal") && time.Since(began) < 15*time.Minute
			if throttled {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return throttled
		})
		run := s.start(f.Peers[0], "get", "--trust-mtime")
		time.Sleep(15 * time.Minute) // of the virtual clock
		run.AwaitExit(0)
	})
}

func TestAStraySpaceLeavesNoSelectedFileUnchecked(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(2, "a"))
		f.Vault.Put("b", Chunks(2, "b"))
		list := f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n%[1]x  b \n", sha256.Sum256(Chunks(2, "a"))))
		for _, whole := range []string{"false", "true"} {
			f.Peers[0].Get("--include", "/{a,b}", "--checksums", list, "--files-from-checksums="+whole).AwaitExit(1)
			f.Peers[0].Await("lacks 1 of the files in --checksums")
		}
	})
}

func TestAServerThatBothOffersAndDeniesRangesIsTried(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asNginx)
		s.put("a", Chunks(2, "a"))
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) { s.serve(deniesRanges{w}, r, vault) })
		s.start(f.Peers[0], "get", "--trust-mtime").AwaitExit(0)
	})
}

// deniesRanges puts its own Accept-Ranges before the server's, as a proxy may.
type deniesRanges struct{ http.ResponseWriter }

func (w deniesRanges) WriteHeader(status int) {
	w.Header()["Accept-Ranges"] = []string{"none", "bytes"}
	w.ResponseWriter.WriteHeader(status)
}

func TestAHostWithNoPathIsCalledAFolder(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		newSite(f, asNginx).put("a", Chunks(2, "a"))
		f.Peers[0].Start("get", "http://"+VaultHost).Await("this is a folder")
	})
}

func TestAnAccountWithNoAnonymousReadersIsNoOutage(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asAzure)
		s.put("a", Chunks(2, "a"))
		s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("X-Ms-Error-Code", "PublicAccessNotPermitted")
			w.WriteHeader(http.StatusConflict)
			return true
		})
		s.start(f.Peers[0], "get")
		f.Peers[0].AwaitFailure("no anonymous readers")
	})
}

func TestATreeThatIsRedirectedWithItsIndexIsNoMirror(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, data := newSite(f, asHTML), Chunks(2, "a")
		s.put("a", data)
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if name, ok := strings.CutPrefix(r.URL.Path, "/latest/"); ok {
				http.Redirect(w, r, "/vault/"+name, http.StatusFound)
			} else if r.URL.Path == "/vault/a" {
				s.serveFile(w, r, data, time.Unix(800_000_000, 0)) // which fits no zone
			} else {
				return false
			}
			return true
		})
		f.Peers[0].Start("get", "http://"+VaultHost+"/latest/", "--trust-mtime").AwaitExit(0)
	})
}

func TestALinkToTheLatestTreeHidesNoLaggingMirror(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const host = "127.0.0.9"
		s := newSite(f, asHTML)
		s.put("a", Chunks(2, "new"))
		listener, err := f.Net.Machine(host).Listen(host + ":80")
		f.Must(err)
		mirror := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			s.serveFile(w, r, Chunks(2, "old"), time.Unix(800_000_000, 0))
		})}
		go mirror.Serve(listener)
		defer mirror.Close()
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			to := map[string]string{"/latest/": "/vault/", "/latest/a": "http://" + host + "/vault/a"}[r.URL.Path]
			if to != "" {
				http.Redirect(w, r, to, http.StatusFound)
			}
			return to != ""
		})
		f.Peers[0].Start("get", "http://"+VaultHost+"/latest/", "--trust-mtime")
		f.Peers[0].AwaitFailure("redirected to a mirror")
	})
}

func TestAFolderThatIsRedirectedWithItsIndexIsNoMirror(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const host = "127.0.0.9"
		s, data := newSite(f, asHTML), Chunks(2, "a")
		s.put("sub/a", data)
		listener, err := f.Net.Machine(host).Listen(host + ":80")
		f.Must(err)
		other := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/vault/sub/a" {
				s.serveFile(w, r, data, time.Unix(800_000_000, 0)) // which fits no zone
			} else {
				s.serve(w, r, nil)
			}
		})}
		go other.Serve(listener)
		defer other.Close()
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			moved := strings.HasPrefix(r.URL.Path, "/vault/sub/")
			if moved {
				http.Redirect(w, r, "http://"+host+r.URL.Path, http.StatusFound)
			}
			return moved
		})
		s.start(f.Peers[0], "get", "--trust-mtime").AwaitExit(0)
	})
}
