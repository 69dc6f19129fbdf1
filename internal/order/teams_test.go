package order

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"mete/internal/dataset"
)

func TestTeamsShareThePiecesEvenly(t *testing.T) {
	for _, c := range []struct{ peers, team, pieces int }{{800, 25, 3334}, {53, 10, 1003}, {7, 3, 1}, {9, 5, 20}} {
		o, count := New(seed, c.peers).InTeams(c.team), c.peers/c.team
		heads, load, firsts := map[string]bool{}, make([]int, c.peers), make([]int, c.peers)
		for piece := range c.pieces {
			readers := first(o, piece, c.team)
			firsts[readers[0]]++
			for _, peer := range readers {
				load[peer]++
			}
			heads[fmt.Sprint(slices.Sorted(slices.Values(readers)))] = true
			if piece < 20 && !isPermutation(first(o, piece, -1), c.peers) {
				t.Fatalf("%+v: piece %d has the readers %v", c, piece, first(o, piece, -1))
			}
		}
		if len(heads) != min(count, c.pieces) {
			t.Errorf("%+v: the orders begin with %d different teams", c, len(heads))
		}
		for peer, pieces := range load {
			if part := pieces + o.Spared(peer, c.pieces); part < c.pieces/count || part > (c.pieces+count-1)/count || firsts[peer] > pieces/c.team+1 {
				t.Fatalf("%+v: peer %d reads %d pieces, and %d of them first", c, peer, pieces, firsts[peer])
			}
		}
	}
}

func TestEveryOrderIsEquallyLikelyWithTeams(t *testing.T) {
	const peers, orders, trials = 5, 120, 12000
	walks := map[string]int{}
	for n := range trials {
		walks[fmt.Sprint(first(New(dataset.Hash{byte(n), byte(n >> 8)}, peers).InTeams(2), 3, -1))]++
	}
	checkUniform(t, walks, orders, trials)
}

func TestTheWorkOfASilentMemberScatters(t *testing.T) {
	const peers, team, pieces = 200, 20, 20000
	o, load := New(seed, peers).InTeams(team), make([]int, peers)
	for piece := range pieces {
		if readers := first(o, piece, team+1); slices.Contains(readers[:team], 0) {
			load[readers[team]]++
		}
	}
	if slices.Max(load) > 30 { // of its team's 2,000
		t.Errorf("one peer is next for %d of its pieces, where 11 is the mean", slices.Max(load))
	}
}

// In a tree whose files are alike, the large pieces come at a fixed stride.
func TestNoStrideFallsToOneTeam(t *testing.T) {
	const peers, team = 200, 20
	o := New(seed, peers).InTeams(team)
	for _, stride := range []int{2, 5, 10, 20} {
		load := make([]int, peers)
		for n := range 1000 {
			for _, peer := range first(o, n*stride, team) {
				load[peer]++
			}
		}
		if slices.Max(load) > 160 {
			t.Errorf("one team has %d of 1,000 pieces that are %d apart", slices.Max(load), stride)
		}
	}
}

// If this fails, peers of the old and new builds disagree: change the protocol's version.
func TestTeamsNeverChange(t *testing.T) {
	text := fmt.Sprint(first(New(seed, 1000).InTeams(26), 4321, -1))
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))), "54ab1ce2d23ddd9c"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
