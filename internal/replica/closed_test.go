package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

func TestArchivedJobsKeepNoListsInMemory(t *testing.T) {
	t.Parallel()
	const archived = 5
	out := filepath.Join(t.TempDir(), "out")
	for n := range archived + 1 {
		j := newJob(t, versioned(n))
		work(t, out, j, func(d *depot.Depot) { write(t, d, j, 0, 1) })
	}
	bases, err := before(out)
	check(t, err)
	lists := 0
	for _, base := range bases {
		if base.Job != nil {
			lists++
		}
	}
	if len(bases) != archived || lists != 0 {
		t.Errorf("%d jobs are kept, and %d have their lists in memory", len(bases), lists)
	}
}

func TestACopyIsVerifiedWhileItsRecordIsBeingArchived(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	syncTree(t, out, treeWith(0o644, "1")...)
	dir := state.Dir(out)
	check(t, os.Mkdir(state.Archiving.In(dir), 0o700))
	for _, name := range []state.Name{state.Job, state.Journal} {
		check(t, os.Rename(name.In(dir), name.In(state.Archiving.In(dir))))
		r := Last(out)
		if r == nil || !r.Published() {
			t.Fatalf("once its %s has moved, the copy is not found", name)
		}
		if flaws, _, err := r.Verify(t.Context()); err != nil || flaws != nil {
			t.Errorf("once its %s has moved: %v, %v", name, flaws, err)
		}
	}
}

// Each release changes one file, and none finishes. The first has saved all of the file that stays, and the second a piece of the one that changes.
func TestUnfinishedJobsThatHoldNothingMoreDoNotPileUp(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	release := func(n int) *job.Job {
		return newJob(t, func(s *job.Spec) { s.Files.Slice()[1].Version = fmt.Sprint("release ", n) })
	}
	stray := func() string { return filepath.Join(state.StagePath(out), "notes") }
	for n := range 9 {
		j := release(n)
		inherit(t, out, j)
		if first, end := j.Layout.FilePieces(0); n == 0 {
			work(t, out, j, func(d *depot.Depot) { write(t, d, j, first, end) })
			check(t, os.WriteFile(stray(), []byte("the user's"), 0o600))
		} else if n == 1 {
			work(t, out, j, func(d *depot.Depot) { write(t, d, j, end, end+1) })
		}
	}
	if bases, err := before(out); err != nil || len(bases) != keptUnfinished+1 {
		t.Errorf("%d jobs are kept (%v), where only the latest and the second have anything to give", len(bases), err)
	}
	if intact := inherit(t, out, release(1)); intact != 1000+100 {
		t.Errorf("the second release finds %d of its 1,100 saved bytes", intact)
	}
	if aside, _ := filepath.Glob(out + store.AsideInfix + "*/notes"); len(aside) != 1 {
		t.Errorf("the user's file is at %q", aside)
	}
}

// Two jobs have saved other bytes under one version. The later ones take those of the second.
func TestAnUnfinishedJobWithOtherBytesUnderTheSameVersionStays(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	for n := range 7 {
		j := newJob(t, func(s *job.Spec) { s.Files.Slice()[1].Version = fmt.Sprint("release ", n) })
		first, end := j.Layout.FilePieces(0)
		if n > 1 {
			inherit(t, out, j)
			continue
		}
		work(t, out, j, func(d *depot.Depot) {
			if write(t, d, j, first, end); n == 0 {
				settle(t, d, j, first, make([]byte, j.Layout.Piece(first).Size))
			}
		})
	}
	if bases, err := before(out); err != nil || len(bases) != keptUnfinished+1 {
		t.Errorf("%d jobs are kept (%v), and not just the latest and the first", len(bases), err)
	}
}
