package adversary

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/merkle"
	"mete/internal/order"
	"mete/internal/wire"
)

// knowledge is what all the liars know. They lack only the honest peers' keys.
type knowledge struct {
	job       *job.Job
	pieces    int
	truth     func(piece int) []byte
	farewells []*wire.Farewell

	allies  int
	victims []int // the honest peers that liars call on
	quorum  int   // readers that settle a piece when all answer

	turns   map[int][]turn // by liar, its places near the head of the orders
	weakest []int          // the pieces, those with the longest run of liars at the head first
	run     []int          // by piece, that run's length

	roots, forgedRoots map[int]dataset.Hash
}

// A turn is a liar's place in the order of a piece.
type turn struct{ piece, rank int }

// deepRanks is how far into the orders the liars look, at the least.
const deepRanks = 24

func learn(cfg Config) knowledge {
	j := cfg.Job
	k := knowledge{
		job: j, pieces: j.Layout.Pieces(), truth: cfg.Piece, farewells: cfg.Farewells, allies: len(cfg.Liars),
		quorum: j.QuorumTable().Quiet(), turns: map[int][]turn{}, roots: map[int]dataset.Hash{}, forgedRoots: map[int]dataset.Hash{},
	}
	lies := make([]bool, j.Peers)
	for _, l := range cfg.Liars {
		lies[l.Peer] = true
	}
	for peer := range j.Peers {
		if !lies[peer] {
			k.victims = append(k.victims, peer)
		}
	}
	if cfg.Victims > 0 {
		k.victims = k.victims[:min(cfg.Victims, len(k.victims))]
	}
	orders := order.New(j.ID, j.Peers)
	k.run = make([]int, k.pieces)
	for i := range k.pieces {
		k.weakest = append(k.weakest, i)
		for rank, peer := range orders.Readers(i) {
			if rank >= max(deepRanks, 2*k.quorum) {
				break
			}
			if lies[peer] {
				k.turns[peer] = append(k.turns[peer], turn{i, rank})
			}
			if lies[peer] && k.run[i] == rank {
				k.run[i]++
			}
		}
	}
	slices.SortStableFunc(k.weakest, func(a, b int) int { return k.run[b] - k.run[a] })
	return k
}

// stream returns random numbers that depend only on the job and a purpose.
func (k *knowledge) stream(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%x %v", k.job.ID, purpose))))
}

// ranked returns the pieces in whose orders the liar stands before a rank.
func (l *liar) ranked(before int) (pieces []int) {
	for _, t := range l.turns[l.self] {
		if t.rank < before {
			pieces = append(pieces, t.piece)
		}
	}
	return pieces
}

// part returns the pieces that the liar should read on a quiet night.
func (l *liar) part() []int {
	if l.job.Rule == job.Quorum {
		return l.ranked(l.quorum)
	}
	return l.ranked(1)
}

func (k *knowledge) root(piece int) dataset.Hash {
	if _, ok := k.roots[piece]; !ok {
		k.roots[piece] = k.job.Root(piece, k.truth(piece))
	}
	return k.roots[piece]
}

// forgery is the allies' common version of a piece. It differs by one bit, which a sample seldom finds.
func (k *knowledge) forgery(piece int) []byte {
	data := slices.Clone(k.truth(piece))
	data[(piece*7919+int(k.job.ID[0]))%len(data)] ^= 1
	return data
}

func (k *knowledge) forgedRoot(piece int) dataset.Hash {
	if _, ok := k.forgedRoots[piece]; !ok {
		k.forgedRoots[piece] = k.job.Root(piece, k.forgery(piece))
	}
	return k.forgedRoots[piece]
}

// junk is a root of the liar's own with nothing under it. Nobody can open it, so nobody can prove it false.
func (l *liar) junk(piece int) dataset.Hash {
	return sha256.Sum256([]byte{byte(l.self >> 8), byte(l.self), byte(piece >> 16), byte(piece >> 8), byte(piece)})
}

func (k *knowledge) leaves(piece int, data []byte) []dataset.Hash {
	return merkle.Leaves(k.job.Layout.Piece(piece).FirstChunk, k.job.ChunkSize, data)
}
