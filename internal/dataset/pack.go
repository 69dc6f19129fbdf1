package dataset

import (
	"github.com/zeebo/xxh3"

	"mete/internal/bitset"
)

// A PackClass says which files may share a pack: those of one class, unless it is Alone.
type PackClass int

// Alone is the class of a file that shares no piece.
const Alone PackClass = 0

// MaxPackFiles bounds the requests and open files that one piece takes, however small the chunks are.
const MaxPackFiles = 256

// packing returns the files that join the pack of the file before them. Entries with no bytes play no part.
//
// A run of small files is split at the name with the highest hash, and so are both halves, until each fits in a piece.
// Whether a pack starts at a file thus depends only on the files within one piece's length of it. So a file that
// is changed, added or removed leaves all packs as they were but its own, and sometimes a neighbour.
// This is part of the wire and disk format; journal/packs.md has the alternatives.
func (l *Layout) packing(packChunks int, class func(file int) PackClass) bitset.Set {
	// A split is a place where the run may be cut, and that no later name has outranked yet.
	type split struct {
		file   int
		rank   uint64
		nth    int // among the files that have bytes
		before int // how many of those come before start
		start  int // the first file of the stretch that it would cut in two
	}
	joins := bitset.New(l.Files.Len())
	seen := 0
	var open []split // in falling order of rank
	// closeBelow ends, at a file, the stretches of the splits up to a rank. A stretch that fits in a piece is not cut.
	closeBelow := func(rank uint64, end int) {
		for ; len(open) > 0 && open[len(open)-1].rank <= rank; open = open[:len(open)-1] {
			if s := open[len(open)-1]; l.chunksIn(s.start, end) <= int64(packChunks) && seen-s.before <= MaxPackFiles {
				joins.Add(s.file)
			}
		}
	}
	const highest = ^uint64(0)
	runStart, runClass := split{}, Alone
	for file := range l.Files.Len() {
		kind := Alone
		if pieces := l.countPieces(file); pieces == 0 {
			continue
		} else if pieces == 1 {
			kind = class(file)
		}
		s := split{file: file, nth: seen}
		if kind == Alone || kind != runClass {
			closeBelow(highest, file)
			runStart, runClass = s, kind
		} else {
			s.rank = xxh3.HashString(l.Files.At(file).Name)
			closeBelow(s.rank, file)
			left := runStart
			if len(open) > 0 {
				left = open[len(open)-1]
			}
			s.start, s.before = left.file, left.nth
			open = append(open, s)
		}
		seen++
	}
	closeBelow(highest, l.Files.Len())
	return joins
}
