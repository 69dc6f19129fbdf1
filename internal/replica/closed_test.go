package replica

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/state"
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
