package fleettest

import (
	"os"
	"testing"

	"mete/internal/state"
)

// One member reads damaged bytes, and another is given a copy of its disk. Two votes are a quorum here.
func TestACopiedDiskGivesNoReadASecondVote(t *testing.T) {
	for name, flags := range map[string][]string{"the same job": nil, "the next job": {"--seed", "another"}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				var damage Flipper
				damage.Set(func(_ string, from, _ int) (int, bool) { return from, true })
				f.Vault.Put("", Chunks(100, "a"))
				f.Vault.Intercept(damage.Serve)
				liars, first := []string{"--faults", "byzantine", "--linger", "1h"}, f.Peers[0]
				first.Get(liars...)
				first.Await(`"event":"saved"`)
				first.Stop()
				f.Vault.Intercept(nil)
				f.Must(os.CopyFS(state.Dir(f.Peers[1].Out), os.DirFS(state.Dir(first.Out))))

				f.Peers[:2].Get(append(liars, flags...)...)
				f.Peers[:2].Await(`"event":"waiting"`)
				f.Peers[2:].Get(append(liars, flags...)...)
				f.Peers.AwaitDone()
			})
		})
	}
}
