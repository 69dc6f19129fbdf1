package order

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"

	"mete/internal/dataset"
)

var seed = dataset.Hash{1, 2, 3}

func first(o *Order, piece, n int) (readers []int) {
	for rank, peer := range o.Readers(piece) {
		if rank != len(readers) {
			panic("ranks must count up from 0")
		}
		if readers = append(readers, peer); len(readers) == n {
			break
		}
	}
	return readers
}

func isPermutation(s []int, n int) bool {
	for i, v := range slices.Sorted(slices.Values(s)) {
		if i != v {
			return false
		}
	}
	return len(s) == n
}

// naive derives an order with no cache and no reused set.
func naive(peers, piece int) (readers []int) {
	keys := stream(seed, append([]byte("stripe \x00\x00\x00\x00\x00\x00\x00"), byte(piece/peers)))
	deck := newDeck(seed, peers)
	for len(readers) < peers {
		peer := piece
		for _, shuffle := range deck {
			peer = int(shuffle[(peer+below(keys, peers))%peers])
		}
		if peer = (peer + below(keys, peers)) % peers; !slices.Contains(readers, peer) {
			readers = append(readers, peer)
		}
	}
	return readers
}

func TestOrdersMatchTheNaiveTwinWhateverWasAskedBefore(t *testing.T) {
	for _, peers := range []int{1, 2, 3, 7, 64, 65, 200} {
		o := New(seed, peers)
		for _, piece := range Shuffle(seed, "pieces", 3*peers) {
			first(o, (piece+1)%(3*peers), 1+piece%peers) // an abandoned walk
			got := first(o, piece, -1)
			if want := naive(peers, piece); !slices.Equal(got, want) || !isPermutation(got, peers) {
				t.Fatalf("%d peers, piece %d: got %v, want %v", peers, piece, got, want)
			}
		}
	}
}

func TestWalksNest(t *testing.T) {
	const peers = 30
	o := New(seed, peers)
	var outer []int
	for rank, peer := range o.Readers(5) {
		outer = append(outer, peer)
		if inner := first(o, rank, -1); !slices.Equal(inner, naive(peers, rank)) {
			t.Fatalf("inner walk of piece %d: %v", rank, inner)
		}
	}
	if !slices.Equal(outer, naive(peers, 5)) {
		t.Fatalf("outer walk: %v", outer)
	}
}

func TestRankZeroIsExactlyEven(t *testing.T) {
	for _, peers := range append(Shuffle(seed, "", 130), 800, 1000, 10000, 65535) {
		if peers == 0 {
			continue
		}
		o := New(seed, peers)
		var heads []int
		for piece := peers; piece < 2*peers; piece++ {
			heads = append(heads, first(o, piece, 1)...)
		}
		if !isPermutation(heads, peers) {
			t.Errorf("%d peers: some peer is first for two pieces of a stripe", peers)
		}
	}
}

// checkUniform fails if counts are further from equal than chance explains.
func checkUniform(t *testing.T, counts map[string]int, outcomes, trials int) {
	t.Helper()
	mean := float64(trials) / float64(outcomes)
	chi2 := mean * float64(outcomes-len(counts))
	for _, n := range counts {
		chi2 += (float64(n) - mean) * (float64(n) - mean) / mean
	}
	if limit := float64(outcomes) + 5*math.Sqrt(2*float64(outcomes)); chi2 > limit {
		t.Errorf("χ² is %.0f over %d outcomes, above %.0f", chi2, outcomes, limit)
	}
}

func TestEveryOrderIsEquallyLikely(t *testing.T) {
	const peers, orders, trials = 5, 120, 12000
	o, walks, shuffles := New(seed, peers), map[string]int{}, map[string]int{}
	for stripe := range trials {
		walks[fmt.Sprint(first(o, stripe*peers+2, -1))]++
		shuffles[fmt.Sprint(Shuffle(seed, fmt.Sprint(stripe), peers))]++
	}
	checkUniform(t, walks, orders, trials)
	checkUniform(t, shuffles, orders, trials)
}

// A rotation alone would be uniform too, but would keep the pieces of a stripe
// a fixed distance apart, so that a run of dead peers hit them together.
func TestPiecesOfAStripeAreDealtApart(t *testing.T) {
	const peers, trials = 200, 20000
	o := New(seed, peers)
	for _, apart := range []int{1, 15, 77, 100} {
		gaps := map[string]int{}
		for stripe := range trials {
			a, b := first(o, stripe*peers, 1)[0], first(o, stripe*peers+apart, 1)[0]
			gaps[fmt.Sprint((a-b+peers)%peers)]++
		}
		checkUniform(t, gaps, peers-1, trials)
	}
}

// If this fails, peers of the old and new builds disagree: change the protocol's version.
func TestOrdersNeverChange(t *testing.T) {
	text := fmt.Sprint(first(New(seed, 1000), 4321, -1), first(New(seed, 7), 9, -1), Shuffle(seed, "label", 100))
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))), "fa2d9f15f07e56a7"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestSeedsMatter(t *testing.T) {
	other := dataset.Hash{31: 1}
	if slices.Equal(first(New(seed, 50), 0, -1), first(New(other, 50), 0, -1)) || slices.Equal(Shuffle(seed, "", 50), Shuffle(other, "", 50)) {
		t.Error("two seeds gave one order")
	}
}

func walk(o *Order, piece, ranks int) (sum int) {
	for rank, peer := range o.Readers(piece) {
		if sum += peer; rank == ranks-1 {
			break
		}
	}
	return sum
}

func TestWalkingDoesNotAllocate(t *testing.T) {
	o := New(seed, 800)
	if n := testing.AllocsPerRun(10, func() { walk(o, 1234, 100) }); n != 0 {
		t.Errorf("%v allocations a walk", n)
	}
}

func BenchmarkWalk(b *testing.B) {
	for _, ranks := range []int{1, 30, 200} {
		b.Run(fmt.Sprint(ranks, " ranks"), func(b *testing.B) {
			o := New(seed, 1000)
			for piece := 0; b.Loop(); piece++ {
				walk(o, piece%8000, ranks)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*ranks), "ns/rank")
		})
	}
}
