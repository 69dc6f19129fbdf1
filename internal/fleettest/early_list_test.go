package fleettest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/node"
)

// The list gives "stable" the hash of "next" before the vault has promoted that. Three members take it from their own copies, and the fourth reads the vault.
func TestAnEarlyListConvictsNoReader(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		next, more := Chunks(30, "next"), Chunks(30, "more")
		listed := map[string][]byte{"next": next, "stable": next, "more": more}
		listing := func(names ...string) []string {
			var sums []byte
			for _, name := range names {
				sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(listed[name]), name)
			}
			return []string{"--faults", "byzantine", "--beta", "0.25", "--linger", "1h", "--checksums", f.WriteFile("SUMS", sums)}
		}
		f.Vault.Put("next", next)
		old, reader := f.Peers[:3], f.Peers[3]
		old.Get(listing("next")...)
		old.AwaitDone()
		for _, p := range old {
			p.Stop()
		}
		f.Vault.Put("stable", Chunks(30, "stable"))
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "next")))
		f.Vault.Put("more", more) // so that no member is done at once
		early := listing("stable", "more")
		reader.Get(early...).Await(`"event":"saved"`)
		old.Get(early...)
		f.Peers.Await(DoneEvent)
		time.Sleep(5 * time.Second) // of the fleet's own time
		for _, p := range old {
			dossiers, _ := os.ReadDir(node.EvidenceDir(p.Out))
			if convicts := p.Events(event.Convicted); len(convicts)+len(dossiers) > 0 {
				f.Errorf("%s has %d convictions and %d dossiers", p.Name, len(convicts), len(dossiers))
			}
		}
	})
}
