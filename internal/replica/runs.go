package replica

import "slices"

// runs are ranges of bytes, in the order of their starts.
type runs [][2]int

func (rs runs) with(from, to int) runs {
	at, _ := slices.BinarySearchFunc(rs, from, func(r [2]int, from int) int { return r[0] - from })
	return slices.Insert(slices.Clone(rs), at, [2]int{from, to})
}

func (rs runs) cover(from, to int) bool {
	for _, r := range rs {
		if r[0] <= from {
			from = max(from, r[1])
		}
	}
	return from >= to
}
