package nightly

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/repo"
)

func TestAnAgentWarnsOfAnotherReleaseOnlyIfThatHoldsItUp(t *testing.T) {
	const warning = "a peer disagrees"
	runReleases(t, 5, nil, func(r releaser) {
		first := r.Peers[0]
		var cached atomic.Pointer[[]byte] // the pointer that all the others get
		r.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
			reader, _, _ := req.BasicAuth()
			if old := cached.Load(); old != nil && reader != first.Name && strings.HasSuffix(req.URL.Path, repo.PointerName) {
				w.Write(*old)
			} else {
				vault.ServeHTTP(w, req)
			}
		})
		publishToFirst := func(name string) {
			old := r.pointer()
			cached.Store(&old)
			r.publish(name, name)
		}
		met := first.Count(`"event":"mismatch"`)
		publishToFirst("B")
		first.AwaitCount(`"event":"mismatch"`, met+1)
		cached.Store(nil)
		r.reach("B", r.Peers...)
		time.Sleep(70 * time.Second)
		for _, p := range r.Peers {
			if p.Count(warning) > 0 {
				p.Fatalf("has warned of an ordinary release")
			}
		}
		publishToFirst("C")
		first.Await(warning)
	})
}
