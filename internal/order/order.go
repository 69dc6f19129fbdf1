// Package order derives, from a job's seed, who reads each piece and in which
// order. Every peer computes the same orders, and stores next to none of them.
//
// A piece that one reader settles has an Order of its own. Pieces that need a quorum share
// theirs, in Lanes (lanes.go).
//
// Pieces come in stripes of as many pieces as there are peers. A draw deals
// the pieces of a stripe out to the peers, one each, and a piece's own order is
// the peers that it is dealt to, draw after draw, less the repeats. So:
//
//   - Each piece's order is a uniformly random permutation of the fleet.
//   - Load is exactly even at rank 0, and nearly even over any prefix.
//   - The pieces of one dead peer fall to many different successors.
//
// All of this is protocol: peers that derive different orders cannot agree.
package order

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"

	"mete/internal/dataset"
)

// An Order gives the readers of every piece. It is not safe for concurrent use.
type Order struct {
	seed  dataset.Hash
	peers int
	deck  deck
	draws [][]draw   // per stripe, as many as any walk has needed
	spare [][]uint64 // cleared sets of peers, left by finished walks
}

// New returns the orders of a fleet of 1 to 65,535 peers.
func New(seed dataset.Hash, peers int) *Order {
	if peers < 1 || peers > math.MaxUint16 {
		panic("order: no fleet has that many peers")
	}
	return &Order{seed: seed, peers: peers, deck: newDeck(seed, peers)}
}

// Readers yields (rank, peer) for every peer, from the piece's first reader to
// its last. Walks may nest. Steps get dearer as repeats get likelier: walking
// to the very end takes about peers × ln(peers) draws.
func (o *Order) Readers(piece int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		stripe, place := piece/o.peers, uint32(piece%o.peers)
		seen := o.borrow()
		var draws []draw
		for rank, next := 0, 0; rank < o.peers; next++ {
			if next == len(draws) {
				draws = o.drawsPast(stripe, next)
			}
			peer := o.deck.deal(&draws[next], place)
			word, bit := peer/64, uint64(1)<<(peer%64)
			if seen[word]&bit != 0 {
				continue
			}
			seen[word] |= bit
			if !yield(rank, int(peer)) {
				break
			}
			rank++
		}
		clear(seen)
		o.spare = append(o.spare, seen)
	}
}

func (o *Order) borrow() []uint64 {
	last := len(o.spare) - 1
	if last < 0 {
		return make([]uint64, (o.peers+63)/64)
	}
	seen := o.spare[last]
	o.spare = o.spare[:last]
	return seen
}

// drawsPast returns more than n of a stripe's draws. It replays the key stream
// from its start, because a generator kept per stripe would outweigh the keys.
func (o *Order) drawsPast(stripe, n int) []draw {
	if missing := stripe + 1 - len(o.draws); missing > 0 {
		o.draws = append(o.draws, make([][]draw, missing)...)
	}
	if len(o.draws[stripe]) <= n {
		keys := stripeKeys(o.seed, stripe)
		draws := make([]draw, max(4, n+n/2))
		for i := range draws {
			draws[i] = newDraw(keys, o.peers)
		}
		o.draws[stripe] = draws
	}
	return o.draws[stripe]
}

func stripeKeys(seed dataset.Hash, stripe int) *rand.ChaCha8 {
	return stream(seed, binary.BigEndian.AppendUint64([]byte("stripe "), uint64(stripe)))
}

// Shuffle returns a permutation of 0..n-1 that depends only on its arguments.
func Shuffle(seed dataset.Hash, label string, n int) []int {
	return permutation[int](stream(seed, []byte("shuffle "+label)), n)
}

func permutation[T int | uint16](keys *rand.ChaCha8, n int) []T {
	perm := make([]T, n)
	for i := range perm {
		j := below(keys, i+1)
		perm[i] = perm[j]
		perm[j] = T(i)
	}
	return perm
}

// stream opens the key stream for one purpose. ChaCha8's output is fixed by a
// specification (c2sp.org/chacha8rand); what rand.Rand makes of it is not.
func stream(seed dataset.Hash, purpose []byte) *rand.ChaCha8 {
	name := append([]byte("mete order "), seed[:]...)
	return rand.NewChaCha8(sha256.Sum256(append(name, purpose...)))
}

// below returns an exactly uniform number in [0, n).
func below(keys *rand.ChaCha8, n int) int {
	for {
		hi, lo := bits.Mul64(keys.Uint64(), uint64(n))
		if lo >= uint64(n) || lo >= -uint64(n)%uint64(n) {
			return int(hi)
		}
	}
}
