package node

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAHeardSumHoldsForItsVersionOfTheFileInAnyJob(t *testing.T) {
	l := newLoner(t)
	j, sum := l.cfg.Job, dataset.NewChecksum(dataset.CRC32, "01020304")
	st, _, err := depot.OpenStore(l.cfg.Out, j, l.cfg.Policy)
	l.must(err)
	l.must(st.Close())
	l.must(depot.NoteSums(j, l.cfg.Out, map[int]dataset.Checksum{0: sum}))
	for name, c := range map[string]struct {
		change func(*job.Spec)
		want   dataset.Checksum
	}{
		"the same job":  {func(*job.Spec) {}, sum},
		"a new seed":    {func(s *job.Spec) { s.Seed = "2" }, sum},
		"a new version": {func(s *job.Spec) { s.Files.Slice()[0].Version = "2" }, dataset.Checksum{}},
	} {
		spec := j.Spec
		spec.Files = dataset.ListOf(spec.Files.Clone())
		c.change(&spec)
		next, err := job.New(spec)
		l.must(err)
		got, err := depot.WithHeardSums(next, l.cfg.Out)
		if l.must(err); got.ID != next.ID || got.Files.At(0).Checksum != c.want {
			t.Errorf("%s: it has %+v, or another name", name, got.Files.At(0).Checksum)
		}
	}
}

func TestAPathOrETagThatIsNotUTF8OutlastsTheRecords(t *testing.T) {
	l := newLoner(t)
	spec, sum := l.cfg.Job.Spec, dataset.NewChecksum(dataset.CRC32, "01020304")
	spec.Files = dataset.ListOf(spec.Files.Clone())
	spec.Files.Slice()[0].Object, spec.Files.Slice()[0].Version = "/caf\xe9", "\"\xff\""
	j, err := job.New(spec)
	l.must(err)
	st, _, err := depot.OpenStore(l.cfg.Out, j, l.cfg.Policy)
	l.must(err)
	l.must(st.Close())
	past, err := depot.ReadPast(l.cfg.Out)
	if l.must(err); past.Job.ID != j.ID || !past.Job.Files.At(0).Same(j.Files.At(0)) {
		t.Errorf("the record is of another file: %+v", past.Job.Files.At(0))
	}
	l.must(depot.NoteSums(j, l.cfg.Out, map[int]dataset.Checksum{0: sum}))
	got, err := depot.WithHeardSums(j, l.cfg.Out)
	if l.must(err); got.Files.At(0).Checksum != sum {
		t.Error("its sum is forgotten")
	}
}
