package facts

import (
	"cmp"
	"iter"
	"slices"
)

// This file keeps the time for a fact's verdict from growing with the number of retractions.

// appendRetraction adds a retraction to a list, or lengthens the last one if that says the same of the range before.
func appendRetraction(list []Retraction, r Retraction) []Retraction {
	if n := len(list) - 1; n >= 0 && r.Len > 0 && list[n].Len > 0 && list[n].Off+list[n].Len == r.Off && *list[n].File == *r.File {
		next := r
		if next.File, next.Off, next.Len = list[n].File, list[n].Off, list[n].Len; next == list[n] {
			list[n].Len += r.Len
			return list
		}
	}
	return append(list, r)
}

// named has the retractions that name one file.
type named struct {
	whole []Retraction
	// ranges is in order of offset. It is searched as a binary tree, and reach has the furthest end in each subtree, at the place of its root.
	ranges []Retraction
	reach  []int64
}

func (n *named) add(r Retraction) {
	if r.Len == 0 {
		n.whole = append(n.whole, r)
	} else {
		n.ranges = append(n.ranges, r)
	}
}

// index follows the last add.
func (n *named) index() {
	slices.SortFunc(n.ranges, func(a, b Retraction) int { return cmp.Compare(a.Off, b.Off) })
	n.reach = make([]int64, len(n.ranges))
	n.measure(0, len(n.ranges))
}

func (n *named) measure(from, to int) int64 {
	if from == to {
		return 0
	}
	root := (from + to) / 2
	n.reach[root] = max(n.measure(from, root), n.ranges[root].Off+n.ranges[root].Len, n.measure(root+1, to))
	return n.reach[root]
}

// search yields those of some ranges that overlap a fact's, and reports whether yield wants more.
func (n *named) search(from, to int, f *Fact, yield func(*Retraction) bool) bool {
	root := (from + to) / 2
	if from == to || n.reach[root] <= f.Off {
		return true
	} else if !n.search(from, root, f, yield) {
		return false
	}
	r := &n.ranges[root]
	return r.Off >= f.End() || (r.Off+r.Len <= f.Off || yield(r)) && n.search(root+1, to, f, yield)
}

// around yields some retractions, and then those that name a fact's file and may overlap its range.
func (j *Judge) around(f *Fact, first []Retraction) iter.Seq[*Retraction] {
	return func(yield func(*Retraction) bool) {
		for i := range first {
			if !yield(&first[i]) {
				return
			}
		}
		n := j.byName[f.File.Name]
		if n == nil {
			return
		}
		for i := range n.whole {
			if !yield(&n.whole[i]) {
				return
			}
		}
		n.search(0, len(n.ranges), f, yield)
	}
}
