package verify_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A trial is one real peer of 800, of which 300 may lie. Its liars are placed without regard to the orders.
// The victims are honest, and have signed what a damaged read gave them.
type trial struct {
	*Peer
	t     *testing.T
	liars []int
	roots map[int]map[dataset.Hash][]int
}

const trialPieces, target = 64, 63

// inTrials plays an attack by default, and under --exact-reads. Each goes past the declaration, so there only the half quorum stops it.
func inTrials(t *testing.T, liars int, play func(*trial)) {
	for name, exactReads := range map[string]bool{"default": false, "exact-reads": true} {
		t.Run(name, func(t *testing.T) { play(newTrial(t, liars, exactReads)) })
	}
}

func newTrial(t *testing.T, liars int, exactReads bool) *trial {
	c := Config(job.Quorum, 800, 300, 4*trialPieces)
	c.PieceChunks, c.Declaration.ExactReads = 4, exactReads
	stage := NewStage(c)
	r := &trial{t: t, roots: map[int]map[dataset.Hash][]int{}}
	for _, peer := range rand.New(rand.NewPCG(1, 2)).Perm(800) {
		if peer != 1 && len(r.liars) < liars {
			r.liars = append(r.liars, peer)
		}
	}
	r.Peer = stage.NewPeer(1)
	r.Slow = true
	r.Start()
	return r
}

func (r *trial) honest(peer int) bool {
	return peer != r.Config.Self && !slices.Contains(r.liars, peer)
}

// team returns the honest peers in the team of a piece.
func (r *trial) team(piece int) (team []int) {
	for rank, peer := range r.State.Order.Readers(piece) {
		if rank < r.State.Ledger.Table.Quiet() && r.honest(peer) {
			team = append(team, peer)
		}
	}
	return team
}

func (r *trial) stores() {
	for _, task := range slices.Clone(r.Tasks) {
		if task.Kind == Store {
			r.Finish(task)
		}
	}
}

// settle gives the peer a true quorum for a piece, and its true bytes.
func (r *trial) settle(piece int, victims []int) {
	for _, peer := range r.State.Order.Readers(piece) {
		if !r.State.Sure(piece) && r.honest(peer) && !slices.Contains(victims, peer) {
			r.Vouch(peer, piece, True)
		}
	}
	r.Offer(piece, True)
	if r.stores(); !r.State.Good().Has(piece) {
		r.t.Fatalf("piece %d did not settle", piece)
	}
}

func (r *trial) sign(victim, piece int, data []byte) *wire.Claims {
	root := r.Job.Root(piece, data)
	if r.roots[piece] == nil {
		r.roots[piece] = map[dataset.Hash][]int{}
	}
	r.roots[piece][root] = append(r.roots[piece][root], victim)
	return r.Notary(victim).SignClaims(0, []wire.Claim{{Piece: piece, Root: root}})
}

// accuse has a liar pass on a victim's claim, as evidence about one chunk, with its own word that the chunk has some leaf.
func (r *trial) accuse(victim, piece, at int, data []byte, leaf dataset.Hash) {
	chunk, leaves := r.Job.Layout.Piece(piece).FirstChunk+int64(at), r.Job.Leaves(piece, data)
	if !r.Note(r.liars[0], &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{*r.sign(victim, piece, data)},
		Leaf: leaves[at], Proof: r.Job.Prove(chunk, leaves), Truth: r.Notary(r.liars[0]).Testify(chunk, leaf)}) {
		r.t.Fatal("the evidence is unsound")
	}
}

func (r *trial) truth(piece int) []byte          { return slices.Clone(r.Copy(piece, True).Data()) }
func (r *trial) leaf(piece, at int) dataset.Hash { return r.Job.Leaves(piece, r.truth(piece))[at] }

// forge has the liars vouch for bytes of their own choice, in a piece that nobody misread. The peer must not take them.
// Nor may the liars have been able to win by an echo, or the trial would show nothing new.
func (r *trial) forge(victims int) {
	for piece, roots := range r.roots {
		for root, signers := range roots {
			other := r.NewPeer(r.Config.Self)
			other.Slow = true
			other.Start().Do(func() {
				for _, peer := range slices.Concat(signers, r.liars) {
					other.State.Vouch(peer, wire.Holding{Piece: piece, Root: root, Sure: true})
				}
			})
			if other.State.Sure(piece) && root != r.Root(piece, True) {
				r.t.Fatal("an echo wins this night under any rule")
			}
		}
	}
	for range 50 {
		r.Tick(step.TickEvery)
	}
	if got := r.State.Ledger.Convicts(); got < victims {
		r.t.Fatalf("only %d of %d victims are convicted", got, victims)
	}
	for _, liar := range r.liars {
		r.Vouch(liar, target, Forged)
	}
	if !r.Offer(target, Forged) {
		return
	}
	r.stores()
	for piece := range target {
		if !r.State.Good().Has(piece) {
			r.settle(piece, nil)
		}
	}
	r.Tick(step.TickEvery)
	r.t.Errorf("%d liars and %d victims: the peer saved bytes of the liars' choice; complete: %t, failure: %q", len(r.liars), victims, r.State.Complete(), r.Err)
}

// One region's proxy gives zeros for a moment, while each team reads a piece. No wrong root has more than 13 or so signers.
func TestVictimsOnDifferentPiecesDoNotAddUp(t *testing.T) {
	inTrials(t, 100, func(r *trial) {
		victims := 0
		for piece := range 32 {
			region := slices.DeleteFunc(r.team(piece), func(peer int) bool { return peer%3 != 0 })
			r.settle(piece, region)
			for _, victim := range region {
				r.accuse(victim, piece, 0, make([]byte, len(r.truth(piece))), r.leaf(piece, 0))
				victims++
			}
		}
		r.forge(victims)
	})
}

// A cache has one stale chunk. Liars ask its readers about it, and each testifies to what it read. None votes for a wrong root.
func TestTestimonyAboutOneStaleChunkIsNoVote(t *testing.T) {
	inTrials(t, 2, func(r *trial) {
		victims := 0
		r.settle(0, nil)
		stale := r.Job.Leaves(0, r.Copy(0, Other).Data())[0]
		for peer := 0; victims < r.Job.Liars; peer++ {
			if r.honest(peer) {
				r.Note(r.liars[0], &wire.Evidence{Offence: wire.Perjury, Lie: r.Notary(peer).Testify(0, stale), Truth: r.Notary(r.liars[0]).Testify(0, r.leaf(0, 0))})
				victims++
			}
		}
		r.forge(victims)
	})
}

// Each read of one piece is zeros from another offset on. All roots differ, but the liars name the last chunk.
func TestVictimsWhoseRootsAllDifferDoNotAddUp(t *testing.T) {
	inTrials(t, 292, func(r *trial) {
		victims := r.team(0)
		r.settle(0, victims)
		for n, victim := range victims {
			data := r.truth(0)
			clear(data[5*n:])
			r.accuse(victim, 0, 3, data, r.leaf(0, 3))
		}
		r.forge(len(victims))
	})
}

// No two honest peers get the same wrong chunk. The judge's read of one chunk is among the damaged ones, so it
// convicts each victim for a chunk that the victim had right, and that is the same for all of them.
func TestAJudgesBadReadDoesNotMakeVictimsAlike(t *testing.T) {
	inTrials(t, 292, func(r *trial) {
		victims := r.team(0)
		for n, victim := range victims {
			data := r.truth(0)
			binary.BigEndian.PutUint64(data, uint64(n))
			if r.accuse(victim, 0, 3, data, dataset.Hash{1}); n == 0 {
				if !slices.Contains(r.State.Questions(), 3) {
					r.t.Fatal("the peer does not ask the vault")
				}
				misread := r.truth(0)[3*r.Job.ChunkSize:]
				misread[0] ^= 1
				r.Step(step.ChunkRead{Chunk: 3, Data: misread})
			}
		}
		for _, peer := range r.State.Order.Readers(0) {
			if !r.State.Sure(0) && r.honest(peer) && !slices.Contains(victims, peer) {
				r.Vouch(peer, 0, True)
			}
		}
		if r.Offer(0, True) || !r.State.Rereads().Has(0) {
			r.t.Fatal("the peer does not doubt its read")
		}
		r.Do(func() { r.State.Read(step.PieceRead{Piece: 0, Root: r.Root(0, True), Data: r.truth(0)}) })
		r.stores()
		r.forge(len(victims))
	})
}

// No two honest peers get the same wrong chunk. Each signs its read, loses it in a crash, and then signs the truth.
func TestVictimsThatCorrectThemselvesDoNotAddUp(t *testing.T) {
	inTrials(t, 292, func(r *trial) {
		victims := r.team(0)
		for n, victim := range victims {
			data := r.truth(0)
			binary.BigEndian.PutUint64(data, uint64(n))
			r.Note(r.liars[0], &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{*r.sign(victim, 0, data), *r.sign(victim, 0, r.truth(0))}})
		}
		r.forge(len(victims))
	})
}
