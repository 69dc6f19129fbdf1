package ledger

import (
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
	"mete/internal/wire"
)

// Roots begin alike, and the truth changes with each pardon.
func TestTheIndexAgreesWithAPlainListOfVotes(t *testing.T) {
	const peers = 40
	for seed := range uint64(200) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newLedger(t, peers)
		draw := func() dataset.Hash { return dataset.Hash{byte(random.IntN(3)), 9: byte(random.IntN(3))} }
		votes, truth := map[int]dataset.Hash{}, draw()
		for _, peer := range random.Perm(peers) {
			votes[peer] = draw()
			l.Add(unsigned(peer, 0, votes[peer]))
			if random.IntN(8) == 0 {
				l.Pardon()
				truth = draw()
			}
			l.Judge(0, truth)
			for other := range peers {
				root, voted := votes[other]
				if got := l.ClaimBy(0, other); got != l.VoteOf(0, other) || (got != nil) != voted || voted && got != l.Tally(0, root) {
					t.Fatalf("seed %d: peer %d's claim is found as %v", seed, other, got)
				}
				if l.Exposed(other) != (voted && root != truth) {
					t.Fatalf("seed %d: peer %d is exposed: %t", seed, other, l.Exposed(other))
				}
				if voted && l.Expanded(l.Batch(other, 0, func(int) bool { return true })).Claims[0].Root != root {
					t.Fatalf("seed %d: peer %d's root is cut short, and not found again", seed, other)
				}
			}
		}
	}
}

func TestJunkRootsDoNotSlowTheHonestClaims(t *testing.T) {
	l, truth := newLedger(t, 800), dataset.Hash{1}
	for liar := range 300 {
		l.Add(unsigned(liar, 0, dataset.Hash{2, byte(liar), byte(liar >> 8)}))
	}
	before := l.order.Work()
	for peer := 300; peer < 800; peer++ {
		c := unsigned(peer, 0, truth)
		l.Incriminates(c)
		l.Add(c)
		l.Judge(0, truth)
	}
	if each := (l.order.Work() - before) / 500; each > 10 {
		t.Errorf("each claim looked at %d votes", each)
	}
}

func TestTheQuickestReaderDoesNotPayForAllRoots(t *testing.T) {
	j := newJob(t, 16, 1e-9, "")
	layout, err := dataset.NewLayout([]dataset.File{{Size: 1600 * pieceChunks * chunkSize}}, chunkSize, pieceChunks)
	if err != nil {
		t.Fatal(err)
	}
	j.Layout = layout
	l := New(j, order.New(j.ID, j.Peers))
	for from := 0; from < 700; from += 10 {
		for peer := range 6 { // one too few for a quorum, so no root is refunded
			c := &wire.Claims{Signer: peer}
			for i := from; i < from+10; i++ {
				c.Claims = append(c.Claims, wire.Claim{Piece: i, Root: dataset.Hash{1}})
			}
			if l.Add(c); !l.HasRoom(peer) {
				t.Fatalf("peer %d has no room after %d claims", peer, l.Claims(peer))
			}
		}
	}
}
