package fleettest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/state"
	"mete/internal/store"
)

func TestAFileThatIsAddedToAnEarlierJobIsSetAside(t *testing.T) {
	Run(t, 1, func(f *Fleet) { f.Must(addToAnEarlierJob(f, func() {})) })
}

func TestAFileThatIsAddedToAnEarlierJobOutlastsThatJobsRecord(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Must(addToAnEarlierJob(f, func() {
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

func TestAFileThatIsAddedToAnUnfinishedCopyOutlastsItsRecords(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]state.Name{
		"the job's":         {state.Job, state.Journal},
		"and the facts too": {state.Job, state.Journal, state.Facts, state.FactsCopy},
	} {
		for _, command := range []string{"get", "agent"} {
			t.Run(command+"/"+name, func(t *testing.T) {
				Run(t, 1, func(f *Fleet) { addAndLoseRecords(f, command, lost) })
			})
		}
	}
}

func addAndLoseRecords(f *Fleet, command string, lost []state.Name) {
	p := f.Peers[0]
	f.Vault.Put("sub/a", Chunks(300, "monday"))
	resume := f.Vault.HoldAfter(3)
	p.Start(command, p.URL())
	p.Await(`"event":"saved"`)
	p.Stop()
	resume()
	dir := state.Dir(p.Out)
	if command == "agent" {
		versions, _ := filepath.Glob(p.Out + "/versions/.*.mete")
		dir = versions[0]
	}
	f.Must(os.WriteFile(filepath.Join(state.Stage.In(dir), "sub/notes"), []byte("mine"), 0o644))
	for _, name := range lost {
		f.Must(os.Remove(name.In(dir)))
	}
	f.Vault.TakeBill()
	p.Start(command, p.URL())
	p.Await(DoneEvent)
	p.Await(`"event":"set_aside"`)
	var kept []string
	f.Must(filepath.WalkDir(filepath.Dir(p.Out), func(path string, entry fs.DirEntry, err error) error {
		if _, aside, ok := strings.Cut(path, store.AsideInfix); ok && !entry.IsDir() {
			kept = append(kept, aside)
		}
		return nil
	}))
	if knows := !slices.Contains(lost, state.Facts); !slices.Contains(kept, "1/sub/notes") || knows && len(kept) > 1 {
		f.Errorf("it has set aside %q", kept)
	} else if bill := f.Vault.TakeBill(); knows && bill.Total >= 300 {
		f.Errorf("it read %d chunks, though the facts name some that it had", bill.Total)
	}
}
