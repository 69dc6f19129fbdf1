package fleettest

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// These guards each span several packages, whose own tests pass even if the parts are not connected.

func TestAPublishersPrivateFolderArrivesPrivate(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("private/a", Chunks(1, "a"))
		f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "private"), 0o700))
		f.Peers.Get()
		f.Peers.AwaitDone()
		info, err := os.Stat(filepath.Join(f.Peers[0].Out, "private"))
		if f.Must(err); info.Mode() != fs.ModeDir|0o700 {
			f.Errorf("it arrived as %v", info.Mode())
		}
	})
}

func TestAGetStopsWhenItsReadsAreRedirectedToPlainHTTPElsewhere(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(100, "a"))
		var origin atomic.Pointer[http.Handler]
		listener, err := f.Net.Machine("mirror").Listen("mirror:80")
		f.Must(err)
		mirror := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.SetBasicAuth("mirror", password)
			(*origin.Load()).ServeHTTP(w, r)
		})}
		go mirror.Serve(listener)
		defer mirror.Close()
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if origin.Store(&vault); r.Header.Get("Range") != "" {
				http.Redirect(w, r, "http://mirror"+r.URL.Path, http.StatusTemporaryRedirect)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Peers.Get()
		f.Peers.AwaitFailure("plain HTTP.*--read-twice always")
		f.Peers.Get("--read-twice", "always")
		f.Peers.AwaitDone()
	})
}

func TestAMaintenancePageIsKnownByAnySpellingOfItsType(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"text/html", "TEXT/HTML; charset=utf-8", "application/xhtml+xml"} {
		t.Run(kind, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				f.Vault.Put("a", Chunks(1, "a"))
				for name, status := range map[string]int{"ref.tar": 1, "alps.heightmap": 1, "page.shtml": 0, "page.html": 0, "PAGE.HTM": 0, "page.xhtml": 0} {
					f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
						if r.URL.Path != "/"+name {
							vault.ServeHTTP(w, r)
							return
						}
						w.Header().Set("ETag", `"page"`)
						w.Header().Set("Content-Type", kind)
						http.ServeContent(w, r, "", time.Time{}, strings.NewReader("Back soon."))
					})
					p := f.Peers[0]
					p.Start("get", p.URL()+name).AwaitExit(status)
				}
			})
		})
	}
}
