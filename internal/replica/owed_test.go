package replica

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFileThatWasSavedWithNoSumOwesItsFirstOne(t *testing.T) {
	t.Parallel()
	small := func(s *job.Spec) { byCrashRule(s); s.PieceChunks = 1000 }
	summed := func(peers int) *job.Job {
		return newJob(t, func(s *job.Spec) {
			small(s)
			s.Peers, s.Files[0].Checksum = peers, dataset.NewChecksum(dataset.CRC32C, "").WithPresumed(true)
		})
	}
	for name, fleets := range map[string][]int{"the same job": {10}, "another": {11}, "one after that": {10, 11}} {
		was := newJob(t, small)
		out := save(t, was, was.Layout.Pieces(), true)
		if guest := summed(12); depot.StoredAs(out, guest) != guest {
			t.Errorf("%s: a job is served in place, under a record that owes nothing", name)
		}
		for _, peers := range fleets {
			_, err := Import(t.Context(), out, summed(peers), depot.Policy{}, nil)
			check(t, err)
		}
		if owed := open(t, out).untried; len(owed) != 1 || !owed[0] {
			t.Errorf("%s: it owes the sums of %v, want that of file 0", name, owed)
		}
	}
}
