package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// lapse acts as a machine that loses its claim with a write under way to each file in the state folder that is written in place.
// The function that it returns lets those writes arrive.
func (at site) lapse() (arrive func()) {
	var open []disk.File
	for _, top := range []state.Name{state.Stage, state.Journal, state.SealTable} {
		must(at.t, disk.Walk(at.fs, top.In(state.Dir(at.out)), func(name string, info disk.Info) error {
			if info.Type != 0 {
				return nil
			}
			f, err := at.fs.OpenFile(filepath.Join(top.In(state.Dir(at.out)), name), os.O_RDWR)
			open = append(open, f)
			return err
		}))
	}
	must(at.t, disk.WriteFile(at.fs, at.state(string(state.Lapsed)), nil))
	return func() {
		for _, f := range open {
			_, err := f.WriteAt(make([]byte, 1<<14), 0)
			must(at.t, errors.Join(err, f.Close()))
		}
	}
}

// begin saves every piece of a job, and publishes nothing.
func (at site) begin(j *job) {
	s, _ := at.open(j)
	at.writeAll(s, j)
	at.sync(s)
	must(at.t, s.Close())
}

func TestAPauseInsideAPruningTakesNoCopyAway(t *testing.T) {
	t.Parallel()
	for renames, stalled := 0, true; stalled; renames++ {
		at, mem := inMemory(trial{t, renames, 0})
		at.finish(tree("1"))
		stood := false
		stalled = false
		_ = store.DiscardAsIfClaimed(&stallingDisk{mem, renames, func() {
			must(at.t, store.FinishPublish(mem, at.out, store.Policy{}))
			stalled, stood = true, at.shows(tree("1"))
		}}, at.out)
		equal(at.t, "the copy stands", at.shows(tree("1")), stood)
	}
}

func TestALateWriteMissesTheNextHoldersCopy(t *testing.T) {
	t.Parallel()
	for _, j := range []*job{oneFile("1"), tree("1")} {
		at := onDisk(t)
		at.begin(j)
		arrive := at.lapse()
		equal(t, "fetched", at.finish(j), 0)
		arrive()
		equal(t, "the output is right", at.shows(j), true)
		equal(t, "fetched by a rerun", at.finish(j), 0)
	}
}

func TestALateWriteMissesAFileThatTwoJobsShare(t *testing.T) {
	t.Parallel()
	at := onDisk(t)
	at.begin(oneFile("1"))
	s, _ := at.open(oneFile("2"))
	earlier := func() string {
		return state.StagePath(filepath.Join(state.Archive.In(state.Dir(at.out)), "n000000001"))
	}
	_, err := s.Adopt(0, earlier(), false)
	must(t, errors.Join(err, s.Close()))
	arrive := at.lapse()
	at.begin(oneFile("2"))
	info, err := at.fs.Stat(earlier())
	must(t, err)
	equal(t, "its names", info.Links, 2)
	at.finish(oneFile("2"))
	arrive()
	equal(t, "the output is right", at.shows(oneFile("2")), true)
}

// A publish that was cut short may have made the stage's folders read-only.
func TestAReadOnlyStageStopsNoTakeover(t *testing.T) {
	t.Parallel()
	at := onDisk(t)
	at.begin(tree("1"))
	at.lapse()
	must(t, os.Chmod(state.StagePath(at.out), 0o555))
	equal(t, "fetched", at.finish(tree("1")), 0)
}

func TestALateRemovalCostsTheNextHolderNothing(t *testing.T) {
	t.Parallel()
	for _, j := range []func(string) *job{oneFile, tree} {
		at := onDisk(t)
		for lapses := range 3 {
			next := j(fmt.Sprint(lapses))
			at.begin(j("first"))
			dir := state.Dir(at.out)
			named := []string{state.Stage.In(dir), state.Journal.In(dir), state.Job.In(dir), state.Published.In(dir)}
			at.lapse()
			at.begin(next)
			for _, path := range named { // as the first machine had begun to do
				must(t, os.RemoveAll(path))
			}
			equal(t, "fetched", at.finish(next), 0)
			equal(t, "the output is right", at.shows(next), true)
		}
	}
}
