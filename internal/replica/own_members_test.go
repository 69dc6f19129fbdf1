package replica

import (
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAnOwnReadOutlastsASealedNightThatChangesItsPack(t *testing.T) {
	t.Parallel()
	out, policy := filepath.Join(t.TempDir(), "out"), depot.Policy{Host: "vault"}
	night := func(version string, rule func(*job.Spec), do func(*job.Job, *depot.Depot)) {
		j := newJob(t, func(s *job.Spec) {
			s.Files = dataset.ListOf([]dataset.File{{Name: "a", Size: 10, Version: "1"}, {Name: "b", Size: 10, Version: version}})
			s.Packed, s.PackChunks = true, 10
			rule(s)
		})
		imported, err := takeUp(t.Context(), out, j, policy, nil)
		check(t, err)
		workUnder(t, out, j, policy, func(d *depot.Depot) { d.FindIn(imported.Earlier); do(j, d) })
	}
	finish := func(j *job.Job, d *depot.Depot) {
		write(t, d, j, 0, j.Layout.Pieces())
		publish(t, d, j)
	}
	night("1", byDirectRule, finish)
	night("2", func(s *job.Spec) {
		s.Rule, s.SealPages = job.Seal, []dataset.Hash{{1}}
		s.Files = dataset.ListOf(append(s.Files.Slice(), dataset.File{Name: "seal", Size: 64, Seal: true}))
	}, finish)
	night("2", byDirectRule, func(_ *job.Job, d *depot.Depot) {
		if kept := d.Salvaged(0); len(kept) != 1 || kept[0] == nil {
			t.Errorf("it keeps %v, where it had itself read the first file alone", kept)
		}
	})
}

func TestOwnChunksOfAMixedPieceOutlastAJobUnderTheCrashRule(t *testing.T) {
	t.Parallel()
	c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	first := newJob(t, func(s *job.Spec) { s.PieceChunks = 5 })
	work(t, c.out, first, func(d *depot.Depot) { c.read(d, first, 0); write(t, d, first, 1, first.Layout.Pieces()) })
	for _, j := range []*job.Job{newJob(t, nil), newJob(t, byCrashRule)} {
		inherit(t, c.out, j)
		work(t, c.out, j, func(d *depot.Depot) { publish(t, d, j) })
	}
	strict := newJob(t, moreLiars)
	inherit(t, c.out, strict)
	work(t, c.out, strict, func(d *depot.Depot) {
		if served := c.read(d, strict, 0); !slices.Equal(served, []int64{5, 6, 7, 8, 9}) {
			t.Errorf("it reads chunks %v, where only 5 to 9 came from another peer", served)
		}
	})
}
