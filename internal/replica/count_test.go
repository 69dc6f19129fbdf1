package replica

import (
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

func TestDataThatComesBackDoesNotBringItsOldCount(t *testing.T) {
	t.Parallel()
	j := newJob(t, nil)
	monday := save(t, j, j.Layout.Pieces(), true)
	work(t, monday, j, func(d *depot.Depot) { d.Charge(77, 0) })
	tuesday := save(t, newJob(t, func(s *job.Spec) { s.Files.Slice()[0].Version = "2" }), j.Layout.Pieces(), true)
	out := filepath.Join(t.TempDir(), "out")
	if inherit(t, out, j, tuesday, monday); open(t, out).reads != 0 {
		t.Errorf("the count begins at %d", open(t, out).reads)
	}
}
