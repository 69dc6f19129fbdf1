package ledger

import (
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
	"mete/internal/wire"
)

func newLedger(t *testing.T, peers int) *Ledger {
	j := newJob(t, peers, 1e-9, "")
	return New(j, order.New(j.ID, j.Peers))
}

// A book is the rules for votes, kept as a plain list. Root 0 is true.
type book struct {
	votes   map[[2]int]byte // by piece and peer
	exposed map[int]bool
	dissent map[int]int
}

// living counts the votes for each root of a piece that has an unexposed voter.
func (b *book) living(piece int) map[byte]int {
	votes, living := map[byte]int{}, map[byte]int{}
	for at, root := range b.votes {
		if at[0] == piece {
			votes[root]++
		}
	}
	for at, root := range b.votes {
		if at[0] == piece && !b.exposed[at[1]] {
			living[root] = votes[root]
		}
	}
	return living
}

// vouch is given whether the ledger still has the root, since it may forget one that is dead.
func (b *book) vouch(piece, peer int, root byte, kept bool) bool {
	if b.exposed[peer] {
		return false
	}
	if before, voted := b.votes[[2]int{piece, peer}]; voted {
		b.exposed[peer] = before != root
		return before != root
	}
	if !kept {
		if on, dissented := b.dissent[peer]; len(b.living(piece)) > 0 {
			if dissented && len(b.living(on)) > 1 {
				return false
			}
			b.dissent[peer] = piece
		}
		for at, other := range b.votes {
			if at[0] == piece && other == root {
				delete(b.votes, at)
			}
		}
	}
	b.votes[[2]int{piece, peer}] = root
	return true
}

func TestVouchesAgreeWithAPlainList(t *testing.T) {
	const peers, pieces = 12, 4
	for seed := range uint64(300) {
		l, random := newLedger(t, peers), rand.New(rand.NewPCG(seed, 0))
		b := book{map[[2]int]byte{}, map[int]bool{}, map[int]int{}}
		for range 60 {
			piece, peer, root := random.IntN(pieces), random.IntN(peers), byte(max(random.IntN(8)-3, 0))
			if random.IntN(20) == 0 {
				l.Judge(piece, dataset.Hash{0})
				for at, root := range b.votes {
					b.exposed[at[1]] = b.exposed[at[1]] || at[0] == piece && root != 0
				}
			} else if want := b.vouch(piece, peer, root, l.Tally(piece, dataset.Hash{root}) != nil); l.Vouch(piece, peer, dataset.Hash{root}) != want {
				t.Fatalf("seed %d: peer %d's vouch for root %d of piece %d should count: %t", seed, peer, root, piece, want)
			}
			for piece := range pieces {
				want, most := b.living(piece), 0
				for root, votes := range want {
					if tally := l.Tally(piece, dataset.Hash{root}); !l.Lives(tally) || tally.Votes() != votes {
						t.Fatalf("seed %d: root %d of piece %d should live, with %d votes: %+v", seed, root, piece, votes, tally)
					}
					most = max(most, votes)
				}
				if leading, living := l.Leading(piece); living != len(want) || living > 0 && leading.Votes() != most {
					t.Fatalf("seed %d: piece %d has %d living roots, led by %+v, not %v", seed, piece, living, leading, want)
				}
			}
			for peer := range peers {
				if l.Exposed(peer) != b.exposed[peer] {
					t.Fatalf("seed %d: peer %d should be exposed: %t", seed, peer, b.exposed[peer])
				}
			}
		}
	}
}

func TestJunkVouchesMakeNoMoreRootsThanPiecesAndPeers(t *testing.T) {
	l, roots := newLedger(t, 40), 0
	for piece := range l.tallies {
		for peer := range 40 {
			l.Vouch(piece, peer, dataset.Hash{byte(peer)})
		}
		roots += len(l.Tallies(piece))
	}
	if roots > len(l.tallies)+40 {
		t.Errorf("%d roots are kept", roots)
	}
}

func TestADissentIsFreeAgainOnceItsDisputeEnds(t *testing.T) {
	l, truth := newLedger(t, 16), dataset.Hash{1}
	l.Vouch(0, 14, dataset.Hash{8})
	l.Vouch(1, 15, dataset.Hash{9})
	if !l.Vouch(0, 1, truth) || l.Vouch(1, 1, truth) {
		t.Fatal("a key should have one dissent at a time")
	}
	if !l.Vouch(0, 2, truth) || !l.Vouch(1, 2, truth) {
		t.Fatal("joining a dissent should cost nothing")
	}
	l.Vouch(2, 15, dataset.Hash{9})
	if l.Judge(0, truth); !l.Vouch(2, 1, truth) {
		t.Error("its dissent was upheld, and it has no other")
	}
}

func TestAVouchAndAClaimAreOneVote(t *testing.T) {
	l, root := newLedger(t, 16), dataset.Hash{1}
	for peer := range l.job.Liars {
		l.Vouch(0, peer, root)
		l.Add(unsigned(peer, 0, root))
		l.Add(unsigned(peer, 1, root))
		l.Vouch(1, peer, root)
	}
	for piece := range 2 {
		if _, settled := l.Settled(piece); settled || l.Tally(piece, root).Votes() != l.job.Liars {
			t.Fatalf("the liars alone have %d votes on piece %d", l.Tally(piece, root).Votes(), piece)
		}
		l.Vouch(piece, 15, root)
		if _, settled := l.Settled(piece); !settled {
			t.Errorf("one more does not settle piece %d", piece)
		}
	}
	if _, signed := l.Signer(l.Tally(0, root)); !signed || l.ClaimBy(0, 15) != nil {
		t.Error("only a claim can be passed on")
	}
}

// Exposure is this peer's private knowledge, so peers would disagree about quorums if it counted.
func TestExposureIsNoVote(t *testing.T) {
	l, root := newLedger(t, 16), dataset.Hash{1}
	for peer := range l.job.Liars {
		l.Expose(peer)
	}
	l.Vouch(0, 15, root)
	if _, settled := l.Settled(0); settled || l.Vouch(0, 0, root) {
		t.Error("the exposed should neither vote nor lower the quorum")
	}
}

func TestNewRootsUseUpAQuotaAndTrueOnesAreRefunded(t *testing.T) {
	j := newJob(t, 16, 1e-9, "")
	layout, err := dataset.NewLayout([]dataset.File{{Size: 1600 * pieceChunks * chunkSize}}, chunkSize, pieceChunks)
	if err != nil {
		t.Fatal(err)
	}
	j.Layout = layout
	l, junk, truth := New(j, order.New(j.ID, j.Peers)), dataset.Hash{9}, dataset.Hash{1}
	// sign claims ten pieces at a time, until the ledger has no room, and returns how many that made.
	sign := func(peer int, root dataset.Hash, judged bool) (piece int) {
		for ; l.HasRoom(peer) && piece < 1000; piece += 10 {
			c := &wire.Claims{Signer: peer}
			for n := range 10 {
				c.Claims = append(c.Claims, wire.Claim{Piece: piece + n, Root: root})
			}
			l.Add(c)
			for n := 0; n < 10 && judged; n++ {
				l.Judge(piece+n, truth)
			}
		}
		return piece
	}
	if honest, liar := sign(0, truth, true), sign(1, junk, true); honest != 1000 || liar > 4*101+64+10 {
		t.Errorf("an honest peer made %d claims, and a liar %d", honest, liar)
	}
	if !l.HasRoom(2) || !l.Vouch(1500, 2, truth) {
		t.Error("one key's junk took another's room")
	}
}

func TestConvictionsSettleNothingAndAPardonUndoesThem(t *testing.T) {
	l, root := newLedger(t, 16), dataset.Hash{1}
	for peer := range l.job.Liars {
		l.Convict(against(peer))
	}
	l.Expose(14)
	l.Add(unsigned(15, 0, root))
	l.Vouch(0, 13, root)
	l.Tally(0, root).Refutation = against(15)
	if _, settled := l.Settled(0); settled {
		t.Fatal("convictions have lowered the quorum")
	}
	l.Pardon()
	if _, settled := l.Settled(0); settled || l.Liars()+l.Convicts() > 0 || l.Exposed(14) || l.Convicted(0) || l.Evidence(0) != nil {
		t.Errorf("settled: %t, with %d exposed and %d convicted", settled, l.Liars(), l.Convicts())
	}
	if l.Incriminates(unsigned(12, 0, root)) != nil || l.Tally(0, root).Votes() != 2 || !l.Vouch(0, 0, root) {
		t.Error("the votes should stand, and the pardoned should vote again")
	}
}
