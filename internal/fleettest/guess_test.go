package fleettest

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"
	"time"
)

// One peer takes part of an older file for the new one, on the strength of a hash that is then left out.
func TestAGuessThatNoHashHasJudgedReachesNoCopy(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		stopped := func(peers Peers, requests int64, flags ...string) {
			resume := f.Vault.HoldAfter(requests)
			peers.Get(append(flags, "--read-twice", "never")...)
			peers.Await(`"event":"start"`)
			time.Sleep(10 * time.Second)
			for _, p := range peers {
				p.Stop()
			}
			resume()
			f.Vault.Intercept(nil)
		}
		seal := filepath.Join(f.Dir, "seal")
		f.Vault.Put("a", Chunks(400, "monday"))
		f.Mete("seal", "--from", filepath.Join(f.Dir, DataName), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(24*ChunkSize))
		stopped(f.Peers[:1], 4, "--seal", seal)
		tuesday := Chunks(400, "tuesday")
		f.Vault.Put("a", tuesday)
		stopped(f.Peers, 0, "--checksums", f.WriteFile("sums", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(tuesday))))
		f.Peers.Get("--read-twice", "never")
		f.Peers.AwaitDone()
	})
}
