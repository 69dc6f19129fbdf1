package facts

import (
	"cmp"
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
)

// Two jobs can have saved other bytes for one version, as when a seal has mended a damaged read. Hashes of different kinds
// do not show that. So before facts become Final, this file holds those that may disagree to the bytes that were published.

// A ReadFunc fills buf from an offset in one of a job's published files.
type ReadFunc func(file int, offset int64, buf []byte) error

// unsure returns the numbers of a file's extents whose facts may not all name the same bytes. The facts of one job agree
// unless their roots differ, and so do all that are Final. Two such groups agree if each has the same root.
func (j *Judge) unsure(file int, facts []Fact) (extents []int64) {
	if len(facts) < 2 {
		return nil
	}
	type claim struct {
		extent int64
		group  ID
		root   dataset.Hash // zero if the fact has another kind of hash
	}
	size, claims := int64(j.job.Layout.PieceSize()), make([]claim, 0, len(facts))
	for _, f := range facts {
		if f.Why.Partial || !j.Same(file, f) { // a part never becomes Final, and so can be Overruled
			continue
		}
		var c claim
		if !f.Why.Final {
			c.group = f.Why.Job | 1
		}
		if IsRoot(j.job, file, f) {
			c.root = f.Hash
		}
		for c.extent = f.Off / size; c.extent*size < f.End(); c.extent++ {
			claims = append(claims, c)
		}
	}
	if first, end := j.job.Layout.FilePieces(file); end-first > 1 { // most extents have one claim, which spares sorting them
		seen, again := bitset.New(end-first), bitset.New(end-first)
		for _, c := range claims {
			again.Put(int(c.extent), seen.Has(int(c.extent)))
			seen.Add(int(c.extent))
		}
		claims = slices.DeleteFunc(claims, func(c claim) bool { return !again.Has(int(c.extent)) })
	}
	// Each group begins with a root, if it has one.
	slices.SortFunc(claims, func(a, b claim) int {
		if a.extent != b.extent {
			return cmp.Compare(a.extent, b.extent)
		}
		return cmp.Or(cmp.Compare(a.group, b.group), slices.Compare(b.root[:], a.root[:]))
	})
	var first claim
	for n, c := range claims {
		if n == 0 || c.extent != first.extent {
			first = c
			continue
		}
		rooted := c.root != dataset.Hash{}
		if (rooted && c.root != first.root || !rooted && c.group != claims[n-1].group) && !slices.Contains(extents[max(len(extents)-1, 0):], c.extent) {
			extents = append(extents, c.extent)
		}
	}
	return extents
}

// displace returns a file's facts without those that the published bytes belie in some extents, and with the roots that those bytes bear out.
// It also returns retractions at a time, which take the same facts out of older copies' logs. None of facts is void.
func (j *Judge) displace(file int, facts []Fact, extents []int64, read ReadFunc, at int64) (_ []Fact, retractions []Retraction) {
	if len(extents) == 0 {
		return facts, nil
	}
	is, size := Key(j.job.Files.At(file)), int64(j.job.Layout.PieceSize())
	around := map[int64][]int{}
	for n, f := range facts {
		for extent := f.Off / size; extent*size < f.End() && j.Same(file, f); extent++ {
			around[extent] = append(around[extent], n)
		}
	}
	belied, renewed := map[int]bool{}, map[int]bool{}
	for _, extent := range extents {
		whole := Fact{File: is, Off: extent * size, Len: min(size, is.Size-extent*size), Hasher: j.job.HasherOf(file)}
		from, to := whole.Off, whole.End()
		for _, n := range around[extent] {
			from, to = min(from, facts[n].Off), max(to, facts[n].End())
		}
		data := make([]byte, to-from)
		if read(file, from, data) != nil {
			continue
		}
		whole.Hash = whole.Hasher.Sum(is.Size, whole.Off, data[whole.Off-from:][:whole.Len])
		var named []Fact
		var others []int
		for _, n := range around[extent] {
			if f := facts[n]; f.Names(data[f.Off-from:][:f.Len]) {
				named = append(named, f)
			} else {
				others = append(others, n)
			}
		}
		if len(named) == 0 { // the bytes have been changed since
			continue
		}
		had := len(facts)
		facts = append(facts, j.Derive(whole, named)...)
		for _, n := range others {
			belied[n] = true
		}
		// A restated read counts only beside a proof of its bytes, and it is the proof that a retraction must take back.
		if !slices.ContainsFunc(others, func(n int) bool { return !IsRestated(facts[n]) }) {
			continue
		}
		retractions = appendRetraction(retractions, Retraction{Why: Displaced, At: at, File: is, Off: whole.Off, Len: whole.Len})
		for _, n := range around[extent] {
			renewed[n] = true
		}
		for n := had; n < len(facts); n++ {
			renewed[n] = true
		}
	}
	kept := facts[:0]
	for n, f := range facts {
		if belied[n] || renewed[n] && !j.Unchallenged(f) {
			continue
		} else if renewed[n] {
			why := *f.Why
			why.At, f.Why = at+1, &why
		}
		kept = append(kept, f)
	}
	return kept, retractions
}
