package fleettest

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
	"mete/internal/store"
)

// A program that is at work in the unfinished copy follows that folder when another job takes its place.
func TestAFileThatIsAddedToAnEarlierJobIsSetAside(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		begin := func(night string) (resume func()) {
			f.Vault.Put("sub/a", Chunks(300, night))
			resume = f.Vault.HoldAfter(3)
			p.Get()
			p.Await(`"event":"saved"`)
			return resume
		}
		resume := begin("monday")
		stage, err := os.OpenRoot(state.StagePath(p.Out))
		f.Must(err)
		defer stage.Close()
		p.Stop()
		resume()

		resume = begin("tuesday")
		f.Must(stage.WriteFile("sub/notes", []byte("mine"), 0o644))
		resume()
		p.AwaitDone()
		aside := p.Out + store.AsideInfix + "1"
		if kept, _ := filepath.Glob(aside + "/*/*"); len(kept) != 1 || kept[0] != aside+"/sub/notes" {
			f.Errorf("it has set aside %q", kept)
		}
	})
}
