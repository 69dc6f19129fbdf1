package fleettest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/node"
)

// The list gives "stable" the hash of "next" before the vault has promoted that. Four members take it from their own copies, and two read the vault.
func TestAnEarlyListConvictsNoReader(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		next, more := Chunks(30, "next"), Chunks(30, "more")
		listed := map[string][]byte{"next": next, "stable": next, "more": more}
		listing := func(names ...string) []string {
			var sums []byte
			for _, name := range names {
				sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(listed[name]), name)
			}
			return []string{"--faults", "byzantine", "--beta", "0.34", "--linger", "1h", "--checksums", f.WriteFile("SUMS", sums)}
		}
		f.Vault.Put("next", next)
		old, reader, late := f.Peers[:4], f.Peers[4], f.Peers[5]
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
		late.Get(early...)
		f.Peers.Await(DoneEvent)
		time.Sleep(5 * time.Second) // of the fleet's own time
		var filed error
		for _, p := range f.Peers {
			dossiers, _ := os.ReadDir(node.EvidenceDir(p.Out))
			if convicts := p.Events(event.Convicted); len(convicts) > 0 || len(dossiers) > 0 && slices.Contains(old, p) {
				f.Errorf("%s has %d convictions and %d dossiers", p.Name, len(convicts), len(dossiers))
			} else if len(dossiers) > 0 {
				filed = fmt.Errorf("%s has filed a dossier", p.Name)
			}
		}
		knownbug.Expect(f.T, "early-list-convicts-honest-reader", filed)
	})
}
