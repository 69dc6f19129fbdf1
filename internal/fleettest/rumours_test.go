package fleettest

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
)

var oneLiarOfEight = []string{"--faults", "byzantine", "--liars", "0.125"}

// strandFollower cuts a follower off once it has every piece. It may not read the vault, and the vault puts off the members' samples until then, so nobody has endorsed the copy.
// The misinformed members are sent false digests, and so spread false rumours as liars would.
func strandFollower(f *Fleet, published map[string][]byte, misinformed ...string) *Peer {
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
			} else if slices.Contains(misinformed, reader) {
				data = nil
			}
			sum := sha256.Sum256(data)
			w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
		}
		vault.ServeHTTP(w, r)
	})
	f.Peers.Get(oneLiarOfEight...)
	follower.Get(oneLiarOfEight...)
	if !Until(denied.Load) { // it asks only once it has every piece
		f.Fatalf("the follower does not ask for a digest")
	}
	f.Net.Partition(followers.Names(), f.Peers.Names())
	cut.Store(true)
	return follower
}

func TestAFollowerWithEveryPieceFinishesThoughItMissesTheFarewells(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		follower := strandFollower(f, publishWithDigests(f))
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
		follower.AwaitDone()
	})
}

func TestAFollowerThatWaitsOverAFalseRumourFinishesOnceTheMembersLinger(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		follower, sound := strandFollower(f, publishWithDigests(f), f.Peers[0].Name), f.Peers[1:]
		sound.AwaitDone()
		follower.Await(`does not match.*run them again with --linger`)
		for _, p := range f.Peers {
			p.Stop()
		}
		f.Net.Heal()
		sound.Get(append(oneLiarOfEight, "--linger", "10m")...)
		follower.AwaitDone()
	})
}

func TestAFollowerThatMissesTheFarewellsPublishesNoFileThatFailsItsRumour(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		published := publishWithDigests(f)
		published["file7"] = Chunks(3, "sound")
		follower := strandFollower(f, published)
		for range 2 { // and a second run has not forgotten
			if follower.Await(DoneEvent + `|a digest which file7 does not match`); follower.Count(DoneEvent) > 0 {
				f.Fatalf("the follower has published the damaged file")
			}
			follower.Stop()
			follower.Get(oneLiarOfEight...)
		}
	})
}
