package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
)

func exactLedger(t *testing.T, peers int, risk float64, seed string) (l *Ledger, readers []int) {
	j := newJob(t, peers, risk, seed)
	j.Declaration.ExactReads = true
	orders := order.New(j.ID, j.Peers)
	for _, peer := range orders.Readers(0) {
		readers = append(readers, peer)
	}
	return New(j, orders), readers
}

// Votes, convictions, strikes and pardons come in any order, and the ledger must settle neither sooner nor later than the rule says.
func TestStrikesSettleAsTheRuleSays(t *testing.T) {
	root, lowered := dataset.Hash{1}, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, readers := exactLedger(t, 3+random.IntN(120), []float64{1e-9, 1e-3, 0.3}[seed%3], fmt.Sprint(seed))
		k, liars := l.job.Peers, l.job.Liars
		voted, struck, suspects := make([]bool, k), make([]bool, k), random.Perm(k)[:min(liars+2*int(seed%2), k)]
		for settled, voting := false, 1+random.IntN(12); !settled; {
			switch peer, draw := suspects[random.IntN(len(suspects))], random.IntN(400); {
			case draw == 0:
				l.Pardon()
				clear(struck)
			case draw < 20*voting && random.IntN(4) == 0:
				peer = random.IntN(k)
				l.Admit(0, peer, root)
				voted[peer] = true
			case draw < 20*voting:
				peer = readers[random.IntN(1+random.IntN(k))]
				l.Add(unsigned(peer, 0, root))
				voted[peer] = true
			case draw%8 == 0:
				l.Convict(against(peer))
			default:
				if draw%8 > 1 {
					l.Convict(against(peer))
				}
				l.Strike(peer)
				struck[peer] = struck[peer] || l.Convicted(peer) && draw%8 > 0
			}
			others, known, leads := 0, 0, false
			for rank, peer := range readers {
				if struck[peer] {
					known++
				} else if voted[peer] {
					others++
					leads = leads || 2*others > rank+1-known && 2*others >= l.Table.Need(min(2*(rank+1-known), k))
				}
			}
			usual, outnumbers := mustBeHonest(l, readers, voted), leads && others >= 2 && known <= liars && others+known > liars
			if _, settled = l.Settled(0); settled != (usual || outnumbers) {
				t.Fatalf("seed %d: settled is %t, but the rule says %t", seed, settled, !settled)
			} else if settled && !usual {
				lowered++
			}
		}
	}
	if lowered < 500 {
		t.Errorf("strikes settled only %d pieces", lowered)
	}
}

// The faulty stand at the head of the order, as the victims of a vault can. Any of them vote, and any are struck.
func TestTheDeclaredLiarsSettleNothingHoweverManyAreStruck(t *testing.T) {
	for _, peers := range []int{16, 200} {
		_, readers := exactLedger(t, peers, 0, "")
		liars := peers * 3 / 8
		for struck := range liars + 1 {
			for _, firstVoter := range []int{0, struck / 2, struck} {
				l, _ := exactLedger(t, peers, 0, "")
				for rank, peer := range readers[:liars] {
					if rank >= firstVoter {
						l.Add(unsigned(peer, 0, dataset.Hash{1}))
					}
					if l.Convict(against(peer)); rank < struck {
						l.Strike(peer)
						l.Strike(peer)
					}
				}
				if _, settled := l.Settled(0); settled {
					t.Fatalf("%d liars, of whom %d are struck, settled a root", liars, struck)
				}
			}
		}
	}
}

func TestNobodyIsStruckByDefault(t *testing.T) {
	l := newLedger(t, 16)
	if l.Convict(against(1)); l.Strike(1) || l.Struck(1) {
		t.Error("a convict is struck without --exact-reads")
	}
}
