package facts

import (
	"cmp"
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
)

// Prune returns a file's facts without those that are void, and those whose bytes have a later or handier fact of the same strength.
// The handiest come last.
func (j *Judge) Prune(file int, facts []Fact) []Fact {
	if facts = slices.DeleteFunc(facts, j.void); len(facts) < 2 {
		return facts
	}
	ranks := make([]rank, len(facts))
	for n, f := range facts {
		ranks[n] = rank{f.Off, j.handiness(file, f), int32(n)}
	}
	byOffset, dropped := slices.Clone(ranks), make([]bool, len(facts))
	slices.SortFunc(byOffset, func(a, b rank) int { return cmp.Compare(a.off, b.off) })
	for n := 0; len(byOffset) > 0; byOffset = byOffset[n:] {
		n = 1
		for end := facts[byOffset[0].nth].End(); n < len(byOffset) && byOffset[n].off < end; n++ {
			end = max(end, facts[byOffset[n].nth].End())
		}
		if n > 1 {
			j.pruneOverlapping(file, facts, byOffset[:n], dropped)
		}
	}
	if slices.ContainsFunc(ranks, func(r rank) bool { return r.handiness != ranks[0].handiness }) {
		slices.SortStableFunc(ranks, func(a, b rank) int { return cmp.Compare(a.handiness, b.handiness) })
		arrange(facts, ranks)
	}
	kept := facts[:0]
	for n, r := range ranks {
		if !dropped[r.nth] {
			kept = append(kept, facts[n])
		}
	}
	return kept
}

// arrange puts facts in the order of their ranks, in place.
func arrange(facts []Fact, ranks []rank) {
	placed := bitset.New(len(facts))
	for start := range facts {
		for n, first := start, facts[start]; !placed.Has(n); n = int(ranks[n].nth) {
			if placed.Add(n); int(ranks[n].nth) == start {
				facts[n] = first
			} else {
				facts[n] = facts[ranks[n].nth]
			}
		}
	}
}

// A rank stands for one of a list of facts, which has the oldest first.
type rank struct {
	off            int64
	handiness, nth int32
}

func (j *Judge) handiness(file int, f Fact) (n int32) {
	for _, good := range [...]bool{j.Unchallenged(f), !f.Why.Partial, f.Why.Twice, IsRoot(j.job, file, f)} {
		if n *= 2; good {
			n++
		}
	}
	return n
}

// pruneOverlapping marks the needless ones among some facts, which overlap no others. Taking each
// such group by itself keeps the time for a file of a million pieces from growing with their square.
func (j *Judge) pruneOverlapping(file int, facts []Fact, group []rank, dropped []bool) {
	slices.SortFunc(group, func(a, b rank) int { return cmp.Compare(b.nth, a.nth) })
	type extent struct {
		off, len int64
		hasher   job.Hasher
	}
	proved := map[extent]dataset.Hash{}
	for _, r := range slices.Backward(group) {
		if f := facts[r.nth]; (f.Why.Kind == Sealed || f.Why.Kind == Summed) && j.Same(file, f) {
			proved[extent{f.Off, f.Len, f.Hasher}] = f.Hash
		}
	}
	slices.SortStableFunc(group, func(a, b rank) int { return cmp.Compare(b.handiness, a.handiness) })
	type class struct {
		file dataset.File
		why  Evidence
		runs Runs
	}
	classes := make([]class, 0, 4)
	for _, r := range group {
		f := facts[r.nth]
		if hash, ok := proved[extent{f.Off, f.Len, f.Hasher}]; ok && hash != f.Hash && f.Why.Guessed {
			dropped[r.nth] = true
			continue
		}
		c := class{file: *f.File, why: *f.Why}
		c.file.ModTime, c.why.At, c.why.Job, c.why.Seal, c.why.Origin = 0, 0, 0, 0, Origin{}
		c.why.Partial, c.why.Twice, c.why.Final = false, false, false
		at := slices.IndexFunc(classes, func(other class) bool { return other.why == c.why && other.file == c.file })
		if at < 0 {
			at, classes = len(classes), append(classes, c)
		}
		if dropped[r.nth] = classes[at].runs.Cover(f.Off, f.End()); !dropped[r.nth] {
			classes[at].runs.Add(f.Off, f.End())
		}
	}
}
