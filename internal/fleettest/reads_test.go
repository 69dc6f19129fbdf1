package fleettest

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"
)

// Each node reads the seal's listing for itself, and here that is longer than its credit.
func TestReadingTheListingUsesNoCredit(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"in one run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", []byte("abc"))
				for n := range 300 {
					f.Vault.Put(fmt.Sprintf("%.60x", Chunks(1, fmt.Sprint(n))), nil)
				}
				repository := filepath.Join(f.Dir, "repository") + "/"
				f.Mete("publish", filepath.Join(f.Dir, DataName), repository, "--as", "r1").AwaitExit(0)
				nodes := f.Joiners(6)
				start := func(p *Peer) { p.Start("get", repository, "--release", "current", "--members", fmt.Sprint(len(nodes))) }
				if restarts {
					for _, p := range nodes {
						f.Net.Pause(p.Name) // so that it reads no data yet
						start(p)
						p.Await(`"event":"start"`)
						p.Stop()
					}
					f.Net.Heal()
				}
				began := time.Now()
				for _, p := range nodes {
					start(p)
				}
				if nodes.AwaitDone(); time.Since(began) > 25*time.Second {
					f.Errorf("three bytes took %v", time.Since(began))
				}
			})
		})
	}
}
