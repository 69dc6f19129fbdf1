package fleettest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/event"
	"mete/internal/state"
)

// The file "lapsed" is what the next holder of a shared output leaves when it ends a silent machine's claim.
func TestAMachineThatTakesOverASharedOutputKeepsWhatWasSaved(t *testing.T) {
	t.Parallel()
	for command, locked := range map[string]string{"get": "", "agent": "versions"} {
		t.Run(command, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p := f.Peers[0]
				f.Vault.Put("same", Chunks(100, "same"))
				for night := range 3 {
					f.Vault.Put("sub/changing", Chunks(300, fmt.Sprint(night)))
					resume := f.Vault.HoldAfter(6)
					p.Start(command, p.URL())
					p.Await(`"event":"saved"`)
					p.Stop()
					resume()
					unsaved := 400
					for _, e := range p.Events(event.Saved) {
						for _, r := range e.Ranges {
							unsaved -= int(r[1] - r[0])
						}
					}
					f.Must(os.WriteFile(state.Lapsed.In(state.Dir(filepath.Join(p.Out, locked))), nil, 0o600))

					f.Vault.TakeBill()
					p.Start(command, p.URL())
					if command == "get" {
						p.AwaitDone()
					} else {
						p.Await(`"event":"switched"`)
						p.AwaitCurrent()
						p.Stop()
					}
					if bill := f.Vault.TakeBill(); bill.Total > unsaved || night > 0 && bill.ByFile["same"] > 0 {
						t.Errorf("in sync %d only %d chunks were not saved, but it read %v", night, unsaved, bill.ByFile)
					}
					if _, err := os.Stat(state.Lapsed.In(state.Dir(filepath.Join(p.Out, locked)))); err == nil {
						t.Error("the other machine was not shut out")
					}
					f.Mete("verify", p.Out)
				}
			})
		})
	}
}
