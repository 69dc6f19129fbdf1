package facts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

func TestTheRetractionsOfARangeAreFoundWithoutLookingAtTheRest(t *testing.T) {
	r, j := rand.New(rand.NewPCG(1, 0)), jobOf(t, job.Crash, dataset.Checksum{})
	f := about(dataset.Checksum{}, Evidence{Kind: Told})
	var all []Retraction
	for range 500 {
		all = append(all, Retraction{Why: Displaced, File: f.File, Off: r.Int64N(10_000), Len: 1 + r.Int64N(1<<r.IntN(12))})
	}
	judge := NewJudge(j, Terms{}, all)
	for range 500 {
		f.Off, f.Len = r.Int64N(12_000), 1+r.Int64N(50)
		want := slices.DeleteFunc(slices.Clone(all), func(r Retraction) bool { return !r.overlaps(f) })
		got := slices.Collect(judge.around(&f, nil))
		if len(got) != len(want) || slices.ContainsFunc(got, func(r *Retraction) bool { return !r.overlaps(f) }) {
			t.Fatalf("%d retractions are found for %d bytes at %d, of %d", len(got), f.Len, f.Off, len(want))
		}
	}
}

func TestALogsNeighbouringRetractionsAreReadAsOne(t *testing.T) {
	l, file := newLog(t), about(dataset.Checksum{}, Evidence{}).File
	for _, r := range []Retraction{{Off: 0}, {Off: 10}, {Off: 20}, {Off: 40}, {Off: 50, At: 1}} {
		r.Why, r.File, r.Len = Displaced, file, 10
		l.Retract(r)
	}
	check(t, l.Sync())
	if _, s := scanAll(t, l); len(s.Retractions) != 3 || s.Retractions[0].Len != 30 {
		t.Errorf("the log has %+v", s.Retractions)
	}
}

func TestAGuessThatProvesWrongLeavesNoRetraction(t *testing.T) {
	j := jobOf(t, job.Crash, dataset.Checksum{})
	data := make([]byte, min(int64(j.Layout.PieceSize()), j.Files.Size(0)))
	told := Fact{File: Key(j.Files.At(0)), Len: int64(len(data)), Hasher: j.HasherOf(0), Why: &Evidence{Kind: Told}}
	told.Hash = told.Hasher.Sum(told.File.Size, 0, data)
	read := told
	read.Hash, read.Why = dataset.Hash{1}, &Evidence{Kind: Read, Job: 2}
	for guessed, f := range map[bool]Fact{false: read, true: Restated(j, 0, read)} {
		kept, retractions := NewJudge(j, Terms{}, nil).conclude(0, []Fact{f, told}, func(int, int64, []byte) error { return nil }, 0)
		if len(kept) != 1 || (len(retractions) == 0) != guessed {
			t.Errorf("guessed is %t: %d facts are kept, with %d retractions", guessed, len(kept), len(retractions))
		}
	}
}
