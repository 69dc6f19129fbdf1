package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

// lapse acts as a machine that loses its claim with a write under way to each file in the state folder that is written in place.
// The function that it returns lets those writes arrive.
func (at site) lapse() (arrive func()) {
	var open []disk.File
	for _, top := range []state.Name{state.Stage, state.Journal, state.SealTable} {
		must(at.t, disk.Walk(at.fs, at.state(string(top)), func(name string, info disk.Info) error {
			if info.Type != 0 {
				return nil
			}
			f, err := at.fs.OpenFile(filepath.Join(at.state(string(top)), name), os.O_RDWR)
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

func TestALateWriteMissesTheNextHoldersCopy(t *testing.T) {
	t.Parallel()
	for _, j := range []*job{oneFile("1"), tree("1")} {
		onBothDisks(t, func(t *testing.T, at site) {
			at.begin(j)
			arrive := at.lapse()
			equal(t, "fetched", at.finish(j), 0)
			arrive()
			equal(t, "the output is right", at.shows(j), true)
			equal(t, "fetched by a rerun", at.finish(j), 0)
		})
	}
}

func TestALateWriteMissesAFileThatTwoJobsShare(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		at.begin(oneFile("1"))
		s, _ := at.open(oneFile("2"))
		earlier := state.StagePath(filepath.Join(at.state(string(state.Archive)), "n000000001"))
		_, err := s.Adopt(0, earlier, false)
		must(t, errors.Join(err, s.Close()))
		arrive := at.lapse()
		at.begin(oneFile("2"))
		info, err := at.fs.Stat(earlier)
		must(t, err)
		equal(t, "its names", info.Links, 2)
		at.finish(oneFile("2"))
		arrive()
		equal(t, "the output is right", at.shows(oneFile("2")), true)
	})
}

// A publish that was cut short may have made the stage's folders read-only.
func TestAFileThatMayNotBeReplacedStopsNoTakeover(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.begin(tree("1"))
	at.lapse()
	failOn(mem, "rename", "", syscall.EACCES)
	_, recovered := at.open(tree("1"))
	equal(t, "pieces", len(recovered.Pieces), tree("1").layout.Pieces())
}

func TestACrashWhileALapsedMachineIsShutOutLosesNothing(t *testing.T) {
	t.Parallel()
	for ops, crashed := 0, true; crashed; ops++ {
		at, mem := inMemory(trial{t, ops, 0})
		at.begin(tree("1"))
		at.lapse()
		mem.CrashAfter(ops)
		_, _, _ = at.tryOpen(tree("1"))
		crashed = mem.Stopped()
		mem.Crash(rand.New(rand.NewPCG(uint64(ops), 0)))
		equal(at.t, "fetched", at.finish(tree("1")), 0)
	}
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

func TestALateWriteMissesAFileThatThereIsNoRoomToCopy(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.begin(oneFile("1"))
	arrive := at.lapse()
	failOn(mem, "reserve", disk.TempSuffix, syscall.ENOSPC)
	equal(t, "fetched", at.finish(oneFile("1")), 0)
	var broken error
	if arrive(); !at.shows(oneFile("1")) {
		broken = errors.New("the write has spoilt the finished copy")
	}
	knownbug.Expect(t, "late-call-outlasts-claim", broken)
}

func TestALateRemovalCostsTheNextHolderNothing(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.begin(oneFile("1"))
	at.lapse()
	at.begin(oneFile("2"))
	_ = mem.Remove(state.StagePath(at.out)) // as the first machine does before it takes a file from an older copy
	var broken error
	if fetched := at.finish(oneFile("2")); fetched > 0 {
		broken = fmt.Errorf("%d saved pieces were fetched again", fetched)
	}
	knownbug.Expect(t, "late-call-outlasts-claim", broken)
}
