package fleettest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

func TestAFileThatIsAddedToAnEarlierJobIsSetAside(t *testing.T) {
	Run(t, 1, func(f *Fleet) { f.Must(addToAnEarlierJob(f, func() {})) })
}

func TestAFileThatIsAddedToAnEarlierJobOutlastsThatJobsRecord(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		knownbug.Expect(f.T, "stray-goes-with-lost-record", addToAnEarlierJob(f, func() {
			jobs, err := store.Archived(f.Peers[0].Out)
			f.Must(err)
			records, err := filepath.Glob(filepath.Join(state.Dir(jobs[0].Out), string(state.Job)+"*"))
			for _, record := range records {
				err = errors.Join(err, os.Remove(record))
			}
			f.Must(err)
		}))
	})
}

// A program that is at work in the unfinished copy follows that folder when another job takes its place.
func addToAnEarlierJob(f *Fleet, meanwhile func()) error {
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
	meanwhile()
	resume()
	p.AwaitDone()
	aside := p.Out + store.AsideInfix + "1"
	if kept, _ := filepath.Glob(aside + "/*/*"); len(kept) != 1 || kept[0] != aside+"/sub/notes" {
		return fmt.Errorf("it has set aside %q", kept)
	}
	return nil
}
