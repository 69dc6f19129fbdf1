package verify_test

import (
	"slices"
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A peer's stale read convicts an honest member. With an overdraft it even lets that read stand, and upholds the conviction.
func TestOnlyAQuorumAgainstAConvictStrikesIt(t *testing.T) {
	const convict = 1
	for _, read := range []Version{Forged, True} {
		c := Config(job.Quorum, 21, 10, 2)
		c.Declaration.ExactReads = true
		p, signed := NewStage(c).NewPeer(0).Start(), True+Forged-read
		own := p.Copy(0, read)
		p.Do(func() { p.State.Read(step.PieceRead{Piece: 0, Root: own.Root(), Data: own.Data()}) })
		claims := p.Notary(convict).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, signed)}})
		p.Note(convict, &wire.Opening{Piece: 0, Leaves: p.Job.Leaves(0, p.Copy(0, signed).Data()), Claims: []wire.Claims{*claims}})
		p.Do(p.State.AcceptUnopposed)
		if p.Tick(step.TickEvery); !p.State.Ledger.Convicted(convict) || p.State.Ledger.Struck(convict) {
			t.Fatalf("after a %v read, convicted: %t, and struck: %t", read, p.State.Ledger.Convicted(convict), p.State.Ledger.Struck(convict))
		}
		for peer := 2; peer <= 12; peer++ {
			p.Note(peer, p.Notary(peer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}}))
			if p.Tick(step.TickEvery); read == Forged && p.State.Ledger.Struck(convict) {
				t.Fatal("a quorum that agrees with the convict has struck it")
			}
		}
		if read == True && !p.State.Ledger.Struck(convict) {
			t.Error("a quorum against the convict has not struck it")
		}
	}
}

// The vault picks its victims once the orders are drawn: the first honest readers of the piece that the liars want.
// Liars and victims together are just as many as were declared, so they must lose, while the quorums do fall.
func TestVictimsThatTheVaultPicksWinTheLiarsNothing(t *testing.T) {
	for _, liars := range []int{2, 100, 292} {
		r := newTrial(t, liars, true)
		var victims []int
		for _, peer := range r.State.Order.Readers(target) {
			if r.honest(peer) && len(victims) < r.Job.Liars-liars {
				victims = append(victims, peer)
			}
		}
		r.settle(0, victims)
		for _, victim := range victims {
			r.accuse(victim, 0, 0, make([]byte, len(r.truth(0))), r.leaf(0, 0))
		}
		clear(r.roots) // so many victims could be echoed in piece 0, which is another matter
		if r.forge(len(victims)); slices.ContainsFunc(victims, func(peer int) bool { return !r.State.Ledger.Struck(peer) }) {
			t.Fatalf("with %d liars, some victim is not struck", liars)
		}
		voters := 0
		for _, peer := range r.State.Order.Readers(1) {
			if !r.State.Sure(1) && peer != r.Config.Self && !slices.Contains(victims, peer) {
				r.Vouch(peer, 1, True)
				voters++
			}
		}
		if liars == 2 && voters > 16 {
			t.Errorf("two liars are left, but it took %d voters to settle a piece", voters)
		}
	}
}

// Strikes complete a quorum with no new vote, and the sweep that would notice comes a tick later.
func TestAnOwnReadIsHeldAgainstAQuorumThatStrikesHaveJustCompleted(t *testing.T) {
	c := Config(job.Quorum, 21, 10, 2)
	c.Declaration.ExactReads = true
	p := NewStage(c).NewPeer(0).Start()
	for peer := 1; peer <= 20; peer++ {
		sign := func(v Version) wire.Claims {
			return *p.Notary(peer).SignClaims(0, []wire.Claim{{Piece: 1, Root: p.Root(1, v)}})
		}
		if peer <= 10 {
			p.Vouch(peer, 0, True)
		} else {
			p.Note(1, &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{sign(Forged), sign(Other)}})
		}
	}
	if p.Do(p.State.Tick); p.State.Sure(0) || !p.State.Ledger.Struck(20) {
		t.Fatal("the strikes should be made, and the sweep should be yet to come")
	}
	own := p.Copy(0, Forged)
	p.Do(func() { p.State.Read(step.PieceRead{Piece: 0, Root: own.Root(), Data: own.Data()}) })
	if p.State.Own(0) || p.State.Truth(0) != p.Root(0, True) {
		t.Error("the peer counts a read that the quorum contradicts as its own")
	}
}
