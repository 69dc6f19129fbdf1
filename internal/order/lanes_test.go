package order

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"mete/internal/dataset"
)

func readersOf(l *Lanes, lane int) (readers []int) {
	for _, peer := range l.Readers(lane) {
		readers = append(readers, peer)
	}
	return readers
}

// eachShape visits small fleets, with every size of team that they can have, and three stripes of pieces.
func eachShape(visit func(l *Lanes, peers, team int, lanes []int)) {
	for peers := 1; peers <= 30; peers++ {
		for team := 1; team == 1 || 2*team <= peers; team++ {
			owners := peers / team * team
			l := NewLanes(seed, peers, team, 3*owners)
			var lanes []int
			for piece := range owners {
				lanes = append(lanes, l.Of(piece))
			}
			visit(l, peers, team, lanes)
		}
	}
}

func TestALanesOrderHasEveryPeerOnceAndRankUndoesIt(t *testing.T) {
	eachShape(func(l *Lanes, peers, team int, lanes []int) {
		for _, lane := range lanes {
			readers := readersOf(l, lane)
			if !isPermutation(readers, peers) || readers[0] != lane {
				t.Fatalf("teams of %d in %d, lane %d: %v", team, peers, lane, readers)
			}
			for rank, peer := range readers {
				if l.Rank(lane, peer) != rank || team == 1 && l.At(peer, rank) != lane {
					t.Fatalf("teams of %d in %d, lane %d: peer %d is not found at rank %d", team, peers, lane, peer, rank)
				}
			}
		}
	})
}

func TestTheLanesOfATeamBeginAlikeAndLoadIsEven(t *testing.T) {
	eachShape(func(l *Lanes, peers, team int, lanes []int) {
		teams, places := map[string]int{}, map[[2]int]int{}
		for _, lane := range lanes {
			readers := readersOf(l, lane)
			teams[fmt.Sprint(slices.Sorted(slices.Values(readers[:team])))]++
			for rank, peer := range readers[:peers-team+1] {
				if places[[2]int{peer, rank}]++; places[[2]int{peer, rank}] > 1 {
					t.Fatalf("teams of %d in %d: peer %d has rank %d twice", team, peers, peer, rank)
				}
			}
			if pieces := slices.Collect(l.Pieces(lane)); len(pieces) != 3 {
				t.Fatalf("teams of %d in %d: lane %d has the pieces %v", team, peers, lane, pieces)
			}
		}
		if len(teams) != peers/team {
			t.Fatalf("teams of %d in %d: the lanes begin with %v", team, peers, teams)
		}
	})
}

func TestTeamsGetAsManyPiecesAsEachOther(t *testing.T) {
	l, pieces := NewLanes(seed, 800, 25, 3334), make([]int, 800)
	for piece := range 3334 {
		for rank := range 25 {
			pieces[l.Reader(l.Of(piece), rank)]++
		}
	}
	if least, most := slices.Min(pieces), slices.Max(pieces); most > least+1 {
		t.Errorf("peers read from %d to %d pieces", least, most)
	}
}

func TestWithoutTeamsALanesOwnerIsFirstInItsPiecesOwnOrders(t *testing.T) {
	l, o := NewLanes(seed, 70, 1, 1000), New(seed, 70)
	for piece := range 1000 {
		if l.Of(piece) != first(o, piece, 1)[0] {
			t.Fatalf("piece %d is in lane %d, but its first reader is %d", piece, l.Of(piece), first(o, piece, 1)[0])
		}
	}
}

func TestEveryOrderOfALaneIsEquallyLikely(t *testing.T) {
	const peers, orders, trials = 5, 120, 12000
	for team := 1; team <= 2; team++ {
		counts := map[string]int{}
		for n := range trials {
			l := NewLanes(dataset.Hash{byte(n), byte(n >> 8)}, peers, team, 1)
			counts[fmt.Sprint(readersOf(l, l.Of(0)))]++
		}
		checkUniform(t, counts, orders, trials)
	}
}

func TestWavesAreRunsOfWholeStripes(t *testing.T) {
	for pieces, waves := range map[int]int{1: 1, 20: 1, 21: 2, 160: 8, 20 * mostWaves: mostWaves, 5000: mostWaves} {
		l := NewLanes(seed, 23, 5, pieces)
		for piece := 1; piece < pieces; piece++ {
			if step := l.Wave(piece) - l.Wave(piece-1); step != 0 && (step != 1 || piece%20 != 0) {
				t.Fatalf("of %d pieces, number %d is in wave %d, after one in %d", pieces, piece, l.Wave(piece), l.Wave(piece-1))
			}
		}
		if l.Wave(0) != 0 || l.Wave(pieces-1) != waves-1 {
			t.Errorf("%d pieces are in waves %d to %d, want %d", pieces, l.Wave(0), l.Wave(pieces-1), waves)
		}
	}
}

// If this fails, peers of the old and new builds disagree: change the protocol's version.
func TestLanesNeverChange(t *testing.T) {
	l := NewLanes(seed, 1000, 26, 8000)
	text := fmt.Sprint(readersOf(l, l.Of(4321)), slices.Collect(l.Pieces(l.Of(7))))
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))), "22ff770aa70ec3ca"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestHuddledLanesShareTheirFirstReaders(t *testing.T) {
	const peers = 40
	l := NewLanes(dataset.Hash{1}, peers, 1, peers)
	l.Huddle(4)
	for lane := range peers {
		for rank, peer := range l.Readers(lane) {
			if l.Rank(lane, peer) != rank {
				t.Fatalf("peer %d is at rank %d of lane %d, but is said to be at %d", peer, rank, lane, l.Rank(lane, peer))
			}
			if next := l.Reader(lane, 1); rank > 0 && rank <= 4 && l.Reader(next, rank-1) != peer {
				t.Errorf("lanes %d and %d part at rank %d", lane, next, rank)
			}
		}
	}
}
