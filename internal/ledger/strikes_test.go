package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
)

// Any of the liars may be struck, and so may one honest peer whose read was bad. That must win the others no quorum that they did not hold.
func TestStrikesWinTheLiarsNoQuorum(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		j := newJob(t, 8+random.IntN(40), 0.9, fmt.Sprint(seed))
		orders := order.New(j.ID, j.Peers)
		l, lies := New(j, orders), make([]bool, j.Peers)
		for _, peer := range random.Perm(j.Peers)[:j.Liars] {
			lies[peer] = true
		}
		var readers []int
		misled := false
		for _, peer := range orders.Readers(0) {
			if readers = append(readers, peer); lies[peer] && random.IntN(3) > 0 {
				l.Add(unsigned(peer, 0, dataset.Hash{1}))
			}
			if lies[peer] && random.IntN(2) == 0 || !lies[peer] && !misled {
				misled = misled || !lies[peer]
				l.Convict(against(peer))
				l.Strike(peer)
			}
		}
		if _, settled := l.Settled(0); settled && !mustBeHonest(l, readers, lies) {
			t.Fatalf("seed %d: the liars have settled a root", seed)
		}
	}
}

func TestStrikesLowerOnlyAQuorumThatRestsOnChance(t *testing.T) {
	for _, oldSeed := range []bool{false, true} {
		j := newJob(t, 100, 1e-3, "")
		orders := order.New(j.ID, j.Peers)
		l, votes := New(j, orders), 0
		if oldSeed {
			l.DistrustOrders()
		}
		for rank, peer := range orders.Readers(0) {
			if rank%3 == 0 {
				l.Convict(against(peer))
				l.Strike(peer)
			} else if votes < l.Table.Quiet()+3 {
				votes++
				l.Add(unsigned(peer, 0, dataset.Hash{1}))
			}
			l.Settled(0)
		}
		if _, settled := l.Settled(0); settled == oldSeed {
			t.Errorf("with an old seed: %t, settled is %t", oldSeed, settled)
		}
		if need := l.Need(j.Peers, j.Liars); need != j.Liars+1 {
			t.Errorf("the whole fleet's quorum is %d", need)
		}
	}
}
