package node

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

func TestAHeardSumHoldsForItsVersionOfTheFileInAnyJob(t *testing.T) {
	l := newLoner(t)
	j, sum := l.cfg.Job, dataset.Checksum{Algorithm: dataset.CRC32, Sum: "01020304"}
	st, _, err := OpenStore(l.cfg.Out, j, l.cfg.Policy)
	l.must(err)
	l.must(st.Close())
	l.must(noteSums(j, l.cfg.Out, map[int]dataset.Checksum{0: sum}))
	for name, c := range map[string]struct {
		change func(*job.Spec)
		want   dataset.Checksum
	}{
		"the same job":  {func(*job.Spec) {}, sum},
		"a new seed":    {func(s *job.Spec) { s.Seed = "2" }, sum},
		"a new version": {func(s *job.Spec) { s.Files[0].Version = "2" }, dataset.Checksum{}},
	} {
		spec := j.Spec
		spec.Files = slices.Clone(spec.Files)
		c.change(&spec)
		next, err := job.New(spec)
		l.must(err)
		got, err := withHeardSums(next, l.cfg.Out)
		if l.must(err); got.ID != next.ID || got.Files[0].Checksum != c.want {
			t.Errorf("%s: it has %+v, or another name", name, got.Files[0].Checksum)
		}
	}
}
