package fleettest_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleettest"
)

// These tests copy one file from web servers that fall short of a sound vault.

var mirrored = fleettest.Chunks(90, "monday")

// mirrorFile serves the vault's one file with whatever headers stamp sets, and the time that it returns. It returns the flags that give its hash.
func mirrorFile(f *fleettest.Fleet, stamp func(http.Header) (data []byte, modified time.Time)) []string {
	f.Vault.Put("", mirrored)
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.URL.Path != "/"+fleettest.DataName {
			http.NotFound(w, r)
			return
		}
		data, modified := stamp(w.Header())
		http.ServeContent(w, r, "", modified, bytes.NewReader(data))
	})
	return hashOf(mirrored)
}

func hashOf(data []byte) []string {
	return []string{"--sha256", fmt.Sprintf("%x", sha256.Sum256(data))}
}

var lastYear = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)

func TestAServerWithNoETagsNeedsAHash(t *testing.T) {
	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
		hash := mirrorFile(f, func(http.Header) ([]byte, time.Time) { return mirrored, lastYear })
		f.Peers.Get()
		f.Peers.AwaitFailure("--trust-mtime.*--sha256")
		f.Peers.Get(append(hash, "--faults", "byzantine")...)
		f.Peers.AwaitDone()
	})
}

func TestAServerWithNoETagsIsHeldToItsTime(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		var asked atomic.Int64
		mirrorFile(f, func(http.Header) ([]byte, time.Time) {
			if asked.Add(1) > 2 {
				return fleettest.Chunks(90, "friday"), lastYear.Add(time.Hour)
			}
			return mirrored, lastYear
		})
		f.Peers.Get("--trust-mtime")
		f.Peers.AwaitFailure("changed in the vault")
	})
}

func TestBalancedServersWithTheirOwnETags(t *testing.T) {
	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
		var asked atomic.Int64
		var data atomic.Pointer[[]byte]
		data.Store(&mirrored)
		hash := mirrorFile(f, func(h http.Header) ([]byte, time.Time) {
			n := asked.Add(1)
			h.Set("ETag", fmt.Sprintf(`"server%d"`, n))
			return *data.Load(), lastYear.Add(time.Duration(n) * time.Second)
		})
		f.Peers[:1].Get(hash...)
		f.Peers[:1].AwaitFailure("add --ignore-etags")
		f.Peers.Get("--ignore-etags", "--trust-mtime")
		f.Peers.AwaitFailure("--sha256")
		f.Peers.Get(append(hash, "--ignore-etags", "--faults", "byzantine")...)
		f.Peers.AwaitFailure("give --seal")
		f.Peers.Get(append(hash, "--ignore-etags")...)
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)

		friday := fleettest.Chunks(90, "friday")
		f.Vault.Put("", friday)
		data.Store(&friday)
		f.Peers.Get(append(hashOf(friday), "--ignore-etags")...)
		f.Peers.AwaitDone()
	})
}

func TestARedirectWhoseQueryVariesNeedsAHash(t *testing.T) {
	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
		var asked atomic.Int64
		f.Vault.Put("", mirrored)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.FormValue("opaque") == "" {
				http.Redirect(w, r, fmt.Sprint(r.URL.Path, "?opaque=", asked.Add(1)), http.StatusFound)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Peers.Get()
		f.Peers.AwaitFailure("--canonical")
		f.Peers.Get(hashOf(mirrored)...)
		f.Peers.AwaitDone()
	})
}

func TestAFileThatRefusesHEADIsCopiedAndEveryByteCounted(t *testing.T) {
	for name, modified := range map[string]string{"an object": "", "a plain file": lastYear.Format(http.TimeFormat)} {
		t.Run(name, func(t *testing.T) {
			fleettest.Run(t, 3, func(f *fleettest.Fleet) {
				f.Vault.Put("", mirrored)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if r.Method == http.MethodHead {
						w.WriteHeader(http.StatusForbidden)
						return
					}
					w.Header().Set("Last-Modified", modified)
					w.Header().Set("Content-MD5", "AAECAwQFBgcICQoLDA0ODw==") // of the range
					vault.ServeHTTP(w, r)
				})
				f.Peers.Get("--trust-mtime")
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
				bill := f.Vault.TakeBill()
				for _, p := range f.Peers {
					if counted := p.Events(event.Done)[0].Reads; int(counted) != bill.ByReader[p.Name] {
						f.Errorf("%s counted %d chunks, and was billed %d", p.Name, counted, bill.ByReader[p.Name])
					}
				}
			})
		})
	}
}

func TestAServerWithNoRangesIsReadOnce(t *testing.T) {
	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
		f.Vault.Put("", mirrored)
		var gets atomic.Int64
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.Header.Del("Range"); r.Method == http.MethodGet && !strings.HasSuffix(r.URL.Path, "/") {
				gets.Add(1)
			}
			vault.ServeHTTP(w, r)
		})
		f.Peers[:1].Get()
		f.Peers[:1].AwaitFailure("--chunk-size=90000")
		gets.Store(0)
		f.Peers.Get("--chunk-size=90000")
		if f.Peers.AwaitDone(); gets.Load() != 1 {
			f.Errorf("the fleet read the file %d times", gets.Load())
		}
	})
}

func TestWhatAnIndexHidesBecauseItIsDeniedStaysInTheCopy(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		f.Vault.Put("a", mirrored)
		f.Vault.Put("sub/b", mirrored)
		var refusal atomic.Int64 // of sub/, which Apache then leaves out
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			links, inSub := `<a href="a">a</a>`, strings.Contains(r.URL.Path, "/sub/")
			switch status := int(refusal.Load()); {
			case inSub && status != 0:
				w.WriteHeader(status)
				return
			case !strings.HasSuffix(r.URL.Path, "/"):
				vault.ServeHTTP(w, r)
				return
			case inSub:
				links = `<a href="b">b</a>`
			case status == 0:
				links += `<a href="sub/">sub/</a>`
			}
			fmt.Fprintf(w, "<html><title>Index of %s</title><pre>%s</pre></html>", r.URL.Path, links)
		})
		p := f.Peers[0]
		for _, status := range []int64{0, http.StatusForbidden, http.StatusForbidden, http.StatusNotFound} {
			refusal.Store(status)
			if p.Get(); status == http.StatusForbidden {
				p.AwaitExit(1)
				p.Await(`sub/b.*--allow deletions`)
			} else {
				p.AwaitExit(0)
			}
			if _, err := os.Stat(p.Out + "/sub/b"); (err == nil) != (status != http.StatusNotFound) {
				f.Fatalf("after a status of %d: %v", status, err)
			}
		}
	})
}
