package fleettest

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A peer reads a whole file through a stale cache before its fleet is up. Its next job needs nothing but that file.
func TestAStaleReadStillNeedsItsQuorumInTheNextJob(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(400, "a"))
		f.Vault.Put("b", Chunks(400, "b"))
		var cache Flipper
		cache.Always("/a", 0)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/b") && strings.HasSuffix(r.Header.Get("Range"), "-399999") {
				<-r.Context().Done()
				return
			}
			cache.Serve(w, r, vault)
		})
		liars, first := []string{"--faults", "byzantine", "--linger", "1h"}, f.Peers[0]
		first.Get(slices.Concat(liars, []string{"--beta", "0.5"})...)
		first.Await("the vault is slow to answer")
		first.Stop()

		f.Vault.Intercept(nil)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "b")))
		first.Get(liars...)
		first.Await(DoneEvent + "|too few others have confirmed")
		f.Peers[1:].Get(liars...)
		f.Peers.AwaitDone()
	})
}
