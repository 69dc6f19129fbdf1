package dataset

import "sort"

// Gaps map the places in a part of a sequence to those in the whole, and back. With none, the part is the whole.
type Gaps []Gap

// A Gap is a run of the whole that the part leaves out.
type Gap struct {
	Before  int // the place in the part that follows the run
	Skipped int // the length of this run and of all earlier ones
}

// Add leaves out n more places before one of the part. Calls come in order of place.
func (g Gaps) Add(before, n int) Gaps {
	gap := Gap{before, g.Total() + n}
	if n == 0 {
		return g
	} else if len(g) > 0 && g[len(g)-1].Before == before {
		g = g[:len(g)-1]
	}
	return append(g, gap)
}

// Total is how many places are left out.
func (g Gaps) Total() int {
	if len(g) == 0 {
		return 0
	}
	return g[len(g)-1].Skipped
}

// InWhole returns where the whole has a place of the part.
func (g Gaps) InWhole(place int) int {
	return place + g[:sort.Search(len(g), func(i int) bool { return g[i].Before > place })].Total()
}

// InPart returns where the part has a place of the whole, unless it leaves that out.
func (g Gaps) InPart(place int) (int, bool) {
	passed := sort.Search(len(g), func(i int) bool { return g[i].Before+g[i].Skipped > place })
	place -= g[:passed].Total()
	return place, passed == len(g) || place < g[passed].Before
}
