package facts

import (
	"slices"
	"sort"
)

// Runs are ranges of bytes, in order. No two touch.
type Runs [][2]int64

// Add joins a range to the runs.
func (rs *Runs) Add(from, to int64) {
	first := sort.Search(len(*rs), func(i int) bool { return (*rs)[i][1] >= from })
	end := first
	for ; end < len(*rs) && (*rs)[end][0] <= to; end++ {
		from, to = min(from, (*rs)[end][0]), max(to, (*rs)[end][1])
	}
	*rs = slices.Replace(*rs, first, end, [2]int64{from, to})
}

// Cover reports whether one run has all of a range.
func (rs Runs) Cover(from, to int64) bool {
	at := sort.Search(len(rs), func(i int) bool { return rs[i][1] >= to })
	return at < len(rs) && rs[at][0] <= from
}
