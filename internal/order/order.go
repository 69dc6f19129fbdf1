// Package order derives, from a job's seed, who reads each piece and in which
// order. Every peer computes the same orders, and stores next to none of them.
//
// Pieces come in stripes of as many pieces as there are peers. A draw deals
// the pieces of a stripe out to the peers, one each, and a piece's order is
// the peers that it is dealt to, draw after draw, less the repeats. So:
//
//   - Each piece's order is a uniformly random permutation of the fleet, which
//     is all that the safety of quorums rests on.
//   - Load is exactly even at rank 0, and nearly even over any prefix.
//   - The pieces of one dead peer fall to many different successors.
//
// In a large job, runs of neighbouring pieces share their first draw (see InRuns), so that their
// first reader can ask the vault for them together. All three properties still hold.
// So they do where a team of peers comes before the draws (see InTeams).
//
// Where no vote rests on the orders, the first draw goes by names instead, so that it outlasts the job (see ByName).
// The load at rank 0 is then as even, and the rest of each order is still uniformly random.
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

	run, inRuns int      // the pieces before inRuns come in runs of this length
	leaders     []uint16 // by piece; see Led
	teams
	circle

	heads [][]uint16 // by piece, as far as a long walk has gone
	kept  int        // the readers in all of them

	work int64
}

// A quorum's prefix is walked again for many of its claims, so it is worth
// keeping. Short walks are cheap, and a large job must not fill memory.
const (
	longWalk = 16
	maxKept  = 1 << 20
)

// New returns the orders of a fleet of 1 to 65,535 peers.
func New(seed dataset.Hash, peers int) *Order {
	if peers < 1 || peers > math.MaxUint16 {
		panic("order: no fleet has that many peers")
	}
	return &Order{seed: seed, peers: peers, deck: newDeck(seed, peers), run: 1}
}

// InRuns gives each run of so many pieces one first reader, among the job's first pieces. It does so only for whole rounds,
// in which each peer gets one run, so the load stays exactly even. It must come before any walk, and returns o.
func (o *Order) InRuns(run, pieces int) *Order {
	o.run = run
	o.inRuns = pieces - pieces%o.Round()
	return o
}

// Round is how many pieces it takes, from the start, for every peer to have been first equally often.
// Under Led that holds only on average.
func (o *Order) Round() int { return o.run * o.peers }

// Readers yields (rank, peer) for every peer, from the piece's first reader to
// its last. Walks may nest. Steps get dearer as repeats get likelier: walking
// to the very end takes about peers × ln(peers) draws.
func (o *Order) Readers(piece int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		head := o.head(piece)
		for rank, peer := range head {
			if o.work++; !yield(rank, int(peer)) {
				return
			}
		}
		if len(head) == o.peers {
			return
		}
		if walked := o.walk(piece, len(head), yield); walked >= longWalk {
			o.keep(piece, min(walked*3/2, o.peers))
		}
	}
}

// Work is how many readers all walks have dealt or recalled, plus what has been charged.
func (o *Order) Work() int64 { return o.work }

// Charge adds the votes that a ledger has looked at, so that a peer has one measure of both.
func (o *Order) Charge(votes int) { o.work += int64(votes) }

// First returns the reader of a piece at rank 0.
func (o *Order) First(piece int) (first int) {
	for _, first = range o.Readers(piece) {
		break
	}
	return first
}

func (o *Order) head(piece int) []uint16 {
	if piece < len(o.heads) {
		return o.heads[piece]
	}
	return nil
}

// keep stores the first n readers of a piece, if there is room.
func (o *Order) keep(piece, n int) {
	more := n - len(o.head(piece))
	if more <= 0 || o.kept+more > maxKept {
		return
	}
	head := make([]uint16, 0, n)
	o.walk(piece, 0, func(_, peer int) bool {
		head = append(head, uint16(peer))
		return len(head) < n
	})
	if missing := piece + 1 - len(o.heads); missing > 0 {
		o.heads = append(o.heads, make([][]uint16, missing)...)
	}
	o.heads[piece], o.kept = head, o.kept+more
}

// walk derives an order, yields it from one rank on, and returns the rank at which it stopped.
func (o *Order) walk(piece, from int, yield func(rank, peer int) bool) (rank int) {
	stripe, place := piece/o.peers, uint32(piece%o.peers)
	seen := o.borrow()
	team, first := o.teamOf(piece)
	var draws []draw
	for next := -len(team); rank < o.peers; next++ {
		if next == len(draws) {
			draws = o.drawsPast(stripe, next)
		}
		o.work++
		var peer uint32
		switch {
		case next < 0:
			peer = uint32(team[wrap(uint32(first+rank), uint32(len(team)))])
		case next == 0 && piece < len(o.leaders):
			peer = uint32(o.leaders[piece])
		case next == 0 && piece < o.inRuns: // the round's first stripe deals out its runs
			peer = o.deck.deal(&o.drawsPast(stripe-stripe%o.run, 0)[0], uint32(piece%o.Round()/o.run))
		default:
			peer = o.deck.deal(&draws[next], place)
		}
		word, bit := peer/64, uint64(1)<<(peer%64)
		if seen[word]&bit != 0 {
			continue
		}
		seen[word] |= bit
		if rank >= from && !yield(rank, int(peer)) {
			break
		}
		rank++
	}
	clear(seen)
	o.spare = append(o.spare, seen)
	return rank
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
		keys := stream(o.seed, binary.BigEndian.AppendUint64([]byte("stripe "), uint64(stripe)))
		draws := make([]draw, max(4, n+n/2))
		for i := range draws {
			draws[i] = newDraw(keys, o.peers)
		}
		o.draws[stripe] = draws
	}
	return o.draws[stripe]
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
