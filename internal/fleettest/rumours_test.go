package fleettest

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// The vault puts off the members' samples, so that nobody endorses the copy before the follower has all of it and is cut off.
func TestAFollowerWithEveryPieceFinishesThoughItMissesTheFarewells(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		published := publishWithDigests(f)
		followers := f.Followers(1)
		follower := followers[0]
		var denied, cut atomic.Bool
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if data, ok := published[path.Base(r.URL.Path)]; ok && r.Method == http.MethodGet {
				var from, to int
				n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to)
				sample := n == 2 && from == to
				if reader, _, _ := r.BasicAuth(); reader == follower.Name {
					denied.CompareAndSwap(false, sample)
					w.WriteHeader(http.StatusForbidden)
					return
				} else if sample && !cut.Load() {
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				sum := sha256.Sum256(data)
				w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
			}
			vault.ServeHTTP(w, r)
		})
		flags := []string{"--faults", "byzantine", "--liars", "0.125"}
		f.Peers.Get(flags...)
		follower.Get(flags...)
		if !Until(denied.Load) { // it asks only once it has every piece
			f.Fatalf("the follower does not ask for a digest")
		}
		f.Net.Partition(followers.Names(), f.Peers.Names())
		cut.Store(true)
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
		f.Net.Heal()

		time.Sleep(5 * time.Minute)
		var broken error
		if follower.Count(DoneEvent) == 0 {
			broken = errors.New("the follower has every piece, and waits for members that have left")
		}
		knownbug.Expect(f.T, "full-follower-awaits-gone-members", broken)

		f.Peers.Get(append(flags, "--linger", "10m")...)
		follower.AwaitDone()
	})
}
