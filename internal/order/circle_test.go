package order

import (
	"slices"
	"testing"
)

func TestEachPassGivesEachPeerTheSameLoad(t *testing.T) {
	const peers, pieces = 13, 13 * 8
	o, readers := New(seed, peers).InRuns(4, pieces), make([][]int, pieces)
	for pass := range peers {
		load, checks := make([]int, peers), map[[2]int]bool{}
		for piece := range pieces {
			peer := o.PassReader(piece, pass)
			if load[peer]++; o.PassOf(piece, peer) != pass {
				t.Fatalf("pass %d over piece %d is not that of its reader", pass, piece)
			}
			readers[piece], checks[[2]int{peer, o.First(piece)}] = append(readers[piece], peer), true
		}
		if slices.Min(load) != slices.Max(load) || len(checks) != peers {
			t.Errorf("in pass %d the peers read %v pieces, of %d first readers between them", pass, load, len(checks))
		}
	}
	for piece, all := range readers {
		if all[0] != o.First(piece) || !isPermutation(all, peers) {
			t.Errorf("piece %d is read by %v", piece, all)
		}
	}
}
