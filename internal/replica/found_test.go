package replica

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// A guess at the second file makes the pack whole, so it is held until the seal has other bytes for that file.
func TestTheSoundFilesOfARefutedPackCountAsReused(t *testing.T) {
	t.Parallel()
	sealed := func(page byte, first, second string) *job.Job {
		return newJob(t, func(s *job.Spec) {
			s.Rule, s.SealPages, s.Packed, s.PackChunks = job.Seal, []dataset.Hash{{page}}, true, 10
			s.Files = dataset.ListOf([]dataset.File{{Name: "a", Size: 30, Version: first}, {Name: "b", Size: 10, Version: second}, {Name: "seal", Size: 64, Seal: true}})
		})
	}
	for name, version := range map[string]string{"listed as it was": "1", "a guess too": "seal:1"} {
		was, is := sealed(1, "1", "1"), sealed(2, version, "seal:2")
		out := save(t, was, 1, true)
		_, data := truth(was, 0)
		for run := range 2 {
			imported, err := takeUp(t.Context(), out, is, depot.Policy{}, nil)
			check(t, err)
			if _, provisional := open(t, out).provisional[0]; !provisional {
				t.Fatalf("if the first file is %s, the pack does not wait for the seal", name)
			}
			imported.Earlier.Has(0, []dataset.Hash{is.ExtentRoots(0, data)[0], {9}})
			if reused := max(imported.Present[0], imported.Found(0)); reused != 30 {
				t.Errorf("if the first file is %s, run %d counts %d bytes as reused, and not 30", name, run, reused)
			}
		}
	}
}
