// Package runs says which bytes of a release were already in an earlier one, and where.
//
// The publisher keeps fingerprints of each release (prints.go), and matches the next release's bytes against them (match.go).
// The result is a Map, which the seal carries. A peer copies the runs from its old files and buys only the gaps (package draft).
//
// A run is only a hint. Nothing here proves a byte: the seal's hash of each piece does that.
package runs

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A File is one version of a file.
type File struct {
	Name string
	Size int64
}

// A Run says that Size bytes, at offset To of a new file, were at offset From of an old one.
type Run struct {
	To, From, Size int64
	Source         *File
}

func (r Run) end() int64 { return r.To + r.Size }

// cut narrows a run to the new file's bytes from one offset up to another. Its Size may then be zero or less.
func (r Run) cut(from, to int64) Run {
	from, to = max(from, r.To), min(to, r.end())
	return Run{from, r.From + from - r.To, to - from, r.Source}
}

// A Map has the runs of each file that has changed, in order and apart. A file with no runs has nothing of the earlier release.
type Map map[File][]Run

// Within yields what a file's runs say about its bytes from one offset up to another.
func Within(runs []Run, from, to int64) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		first := sort.Search(len(runs), func(i int) bool { return runs[i].end() > from })
		for _, r := range runs[first:] {
			if r.To >= to || !yield(r.cut(from, to)) {
				return
			}
		}
	}
}

// Join sorts a file's runs in place, cuts away their overlaps, and makes one of any that continue each other. Their order does not affect the result.
func Join(runs []Run) []Run {
	slices.SortFunc(runs, func(a, b Run) int {
		if a.To != b.To {
			return cmp.Compare(a.To, b.To)
		}
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.From, b.From), cmp.Compare(a.Source.Name, b.Source.Name))
	})
	joined := runs[:0]
	for _, r := range runs {
		if n := len(joined) - 1; n >= 0 {
			last := &joined[n]
			if r = r.cut(last.end(), r.end()); r.Size <= 0 {
				continue
			} else if r.To == last.end() && r.From == last.From+last.Size && *r.Source == *last.Source {
				last.Size += r.Size
				continue
			}
		}
		joined = append(joined, r)
	}
	return joined
}

// WholeChunks returns as much of a file's runs as lies in chunks that have no gap. The vault bills the other chunks in full anyway.
func WholeChunks(runs []Run, fileSize, chunkSize int64) (whole []Run) {
	for from, to := range Stretches(runs) {
		if from = (from + chunkSize - 1) / chunkSize * chunkSize; to < fileSize {
			to -= to % chunkSize
		}
		if from < to {
			whole = slices.AppendSeq(whole, Within(runs, from, to))
		}
	}
	return whole
}

// Stretches yields where each series of runs with no gap in it begins and ends.
func Stretches(runs []Run) iter.Seq2[int64, int64] {
	return func(yield func(from, to int64) bool) {
		for first, n := 0, 0; n < len(runs); n++ {
			if n+1 == len(runs) || runs[n+1].To > runs[n].end() {
				if !yield(runs[first].To, runs[n].end()) {
					return
				}
				first = n + 1
			}
		}
	}
}

// maxRuns bounds a Map, and so a peer's memory. A run takes 32 bytes.
const maxRuns = 1 << 20

// Through returns the Map for a peer that has missed a release. m leads back to that release, and earlier to the one before it.
// If the result would have more than maxRuns runs, some files get fewer than they could.
func (m Map) Through(earlier Map) Map {
	all, room := make(Map, len(m)), maxRuns
	for file, runs := range m {
		var traced []Run
		for _, r := range runs {
			before, changed := earlier[*r.Source]
			if !changed {
				before = []Run{{Size: r.Source.Size, Source: r.Source}}
			}
			for b := range Within(before, r.From, r.From+r.Size) {
				if len(traced) >= room {
					break
				}
				b.To += r.To - r.From
				traced = append(traced, b)
			}
		}
		all[file], room = Join(traced), room-len(traced)
	}
	for file, runs := range earlier {
		if _, changed := m[file]; !changed && len(runs) < room {
			all[file], room = runs, room-len(runs)-1
		}
	}
	return all
}
