package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func files(count, pieces int) (spans []Span) {
	for _, name := range numbered("file", count) {
		spans = append(spans, Span{name, pieces})
	}
	return spans
}

func mostOf(readers []uint16, peers int) int {
	load := make([]int, peers)
	for _, peer := range readers {
		load[peer]++
	}
	return slices.Max(load)
}

// The ceiling on reads rests on this, whatever the names are.
func TestNoMemberIsFirstForMoreThanItsPart(t *testing.T) {
	t.Parallel()
	for trial := range uint64(400) {
		random := rand.New(rand.NewPCG(trial, 0))
		members, run := numbered("", 1+random.IntN(1<<random.IntN(10))), 1<<random.IntN(5)
		spans := files(random.IntN(40), 0)
		for n := range spans {
			if spans[n].Pieces = 1 + random.IntN(1<<random.IntN(12)); trial%3 == 0 {
				spans[n].Name = "" // so that all runs want the same members
			}
		}
		if trial == 1 {
			members, spans = []string{"twin", "twin", "other"}, files(7, 1)
		}
		k, readers := len(members), ByName(members, spans, run, nil)
		if most := mostOf(readers, k); most > (len(readers)+k-1)/k {
			t.Fatalf("trial %d: one of %d members is first for %d of %d pieces", trial, k, most, len(readers))
		}
		o := New(seed, k).Led(readers, run)
		for piece := range min(len(readers), 3) {
			if order := first(o, piece, -1); order[0] != int(readers[piece]) || !isPermutation(order, k) {
				t.Fatalf("trial %d: piece %d has the order %v, and the first reader %d", trial, piece, order, readers[piece])
			}
		}
	}
}

func TestASmallChangeMovesFewReaders(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		peers, files, pieces, run int
		byFile, byMember          float64 // the most that may move
	}{{20, 4, 160, 1, 0.05, 0.2}, {48, 40, 40, 1, 0.05, 0.15}, {100, 3200, 1, 1, 0.05, 0.08}, {800, 1, 40000, 1, 0.03, 0.02}, {12, 3, 4000, 16, 0.05, 0.25}} {
		members, spans := numbered("node", c.peers), files(c.files, c.pieces)
		before := ByName(members, spans, c.run, nil)
		moved := func(others []string, added []Span, addedPieces int) (part float64) {
			for piece, peer := range ByName(others, append(added, spans...), c.run, nil)[addedPieces:] {
				if others[peer] != members[before[piece]] {
					part += 1 / float64(len(before))
				}
			}
			return part
		}
		byFile := moved(members, []Span{{"added", len(before) / 100}}, len(before)/100)
		joined, left := moved(append([]string{"added"}, members...), nil, 0), moved(members[1:], nil, 0)
		if byFile > c.byFile || max(joined, left) > c.byMember {
			t.Errorf("%+v: a new file moves %.3f of the pieces, a new member %.3f, and one that leaves %.3f", c, byFile, joined, left)
		}
	}
}

func TestALongFileIsSharedEvenlyFromItsStartAndInRuns(t *testing.T) {
	t.Parallel()
	const peers, run, pieces = 12, 8, 12 * 8 * 100
	readers := ByName(numbered("node", peers), files(3, pieces), run, nil)[pieces : 2*pieces]
	for end := pieces / 10; end <= pieces; end += pieces / 10 {
		if most := mostOf(readers[:end], peers); most > end/peers*5/4+2*run {
			t.Errorf("one member is first for %d of the file's first %d pieces", most, end)
		}
	}
	if ranges := len(slices.Compact(readers)); ranges > pieces/run+peers {
		t.Errorf("%d pieces make %d ranges", pieces, ranges)
	}
}

func TestNamesAlwaysGiveTheSameReaders(t *testing.T) {
	t.Parallel()
	if got := fmt.Sprint(ByName(numbered("node", 5), []Span{{"a", 13}, {"b", 1}, {"c", 3}}, 2, nil)); got != "[4 4 4 4 1 1 0 2 3 3 2 2 0 0 3 3 1]" {
		t.Errorf("the readers are %s; peers of one protocol must agree on them", got)
	}
}
