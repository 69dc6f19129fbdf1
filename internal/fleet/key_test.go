package fleet

import (
	"crypto/ed25519"
	"path/filepath"
	"sync"
	"testing"
)

// Two Slurm jobs may be a user's first on a node.
func TestKeygensThatRaceAgreeOnOneKey(t *testing.T) {
	for range 20 {
		path := filepath.Join(t.TempDir(), "peer.key")
		keys, errs := make([]ed25519.PublicKey, 8), make([]error, 8)
		var racers sync.WaitGroup
		for n := range keys {
			racers.Go(func() { keys[n], errs[n] = Keygen(path) })
		}
		racers.Wait()
		for n, key := range keys {
			if errs[n] != nil || !key.Equal(keys[0]) {
				t.Fatalf("one got another key, or %v", errs[n])
			}
		}
	}
}
