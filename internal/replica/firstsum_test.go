package replica

import (
	"crypto/md5"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFileThatWasSavedWithNoSumIsHeldToItsFirstOne(t *testing.T) {
	t.Parallel()
	small := func(s *job.Spec) { s.PieceChunks = 1000 }
	was := newJob(t, small)
	sumOf := func(data []byte) dataset.Checksum {
		return dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data)))
	}
	for _, seed := range []string{"", "another"} {
		j := newJob(t, func(s *job.Spec) {
			small(s)
			s.Seed, s.Files.Slice()[0].Checksum = seed, dataset.NewChecksum(dataset.VaultMD5, "").WithPresumed(true)
		})
		for actual, kept := range map[dataset.Checksum]bool{sumOf(content(j.Files.At(0))): true, {}: true, sumOf(nil): false} {
			out := save(t, was, was.Layout.Pieces(), true)
			policy := depot.Policy{ConfirmSum: func(dataset.File) (dataset.Checksum, error) { return actual, nil }}
			_, err := takeUp(t.Context(), out, j, policy, nil)
			check(t, err)
			if r := open(t, out); r.holds(0) != kept || !r.hasSettled(1) {
				t.Errorf("seed %q, sum %q: it holds the file: %t, and the other: %t", seed, actual.Sum(), r.holds(0), r.hasSettled(1))
			}
		}
	}
}
