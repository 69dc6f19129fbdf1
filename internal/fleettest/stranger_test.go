package fleettest

import (
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// A peer on another job, which may be a liar's "sealed" one, calls again and again.
func TestAStrangerCostsFewLooks(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		peer, stranger := f.Peers[0], f.Peers[1]
		var listings, asked atomic.Int32
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == peer.Name && r.URL.Path == "/" {
				listings.Add(1)
			} else if reader == peer.Name && r.URL.Path == "/.mete.seal" {
				asked.Add(1)
			}
			vault.ServeHTTP(w, r)
		})
		peer.Get().Await(`"start"`)
		began, before := time.Now(), listings.Load()
		for n := range 12 { // all before the peer says that it waits; from then on it does check the listing
			stranger.Get("--seed", fmt.Sprint(n)).Await(`"mismatch"`)
			stranger.Stop()
			time.Sleep(time.Until(began.Add(time.Duration(n+1) * time.Second)))
		}
		if asked.Load() <= 1 {
			f.Fatal("it never looked again")
		}
		most := 3 + math.Log2(1+time.Since(began).Seconds()) // the first look, the stranger's, and gaps that double
		if float64(asked.Load()) > most || listings.Load() != before {
			f.Errorf("in %v it asked for the seal %d times, and listed %d times more:\n%s", time.Since(began), asked.Load(), listings.Load()-before, peer.Output())
		}
	})
}
