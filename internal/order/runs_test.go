package order

import (
	"fmt"
	"slices"
	"testing"
)

func TestRunsShareOnlyTheirFirstReaderAndLeaveTheLoadEven(t *testing.T) {
	t.Parallel()
	const peers, run, pieces = 4, 8, 4*8*3000 + 4*5
	o := New(seed, peers).InRuns(run, pieces)
	load, orders, sameSecond := make([]int, peers), map[string]int{}, 0
	for piece := range pieces {
		readers := first(o, piece, -1)
		if load[readers[0]]++; piece >= pieces-4*5 {
			continue
		}
		leader := first(o, piece-piece%run, 2)
		if readers[0] != leader[0] || !isPermutation(readers, peers) {
			t.Fatalf("piece %d has the readers %v, and its run's first piece %v", piece, readers, leader)
		}
		if piece%run == 5 {
			if orders[fmt.Sprint(readers)]++; readers[1] == leader[1] {
				sameSecond++
			}
		}
	}
	if slices.Min(load) != slices.Max(load) {
		t.Errorf("the peers are first for %v pieces", load)
	}
	for order, n := range orders { // 500 each, with a deviation of 22
		if n < 400 || n > 600 {
			t.Errorf("the order %s came %d times in 12,000", order, n)
		}
	}
	if sameSecond > 4300 { // a third, by chance
		t.Errorf("%d pieces of 12,000 have the second reader of their run's first", sameSecond)
	}
}
