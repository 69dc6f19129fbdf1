package fleettest

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

// The tree changes with every listing.
func TestALongUploadIsListedLessAndLess(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", []byte{1})
		var walks atomic.Int64
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.URL.Path == "/" {
				f.Vault.Put(fmt.Sprint("part", walks.Add(1)), []byte{1})
			}
			vault.ServeHTTP(w, r)
		})
		p := f.Peers[0]
		p.Agent("--every", "100ms", "--settle", "50ms").Await(`(?s)for=50ms.*for=100ms.*for=200ms.*for=400ms.*for=800ms.*for=800ms`)
		f.Vault.Intercept(nil)
		p.AwaitCurrent()
		if waits := p.Count("waiting for it to settle"); walks.Load() > 2*int64(waits) {
			f.Errorf("%d walks for %d waits", walks.Load(), waits)
		}
	})
}
