package verify_test

import (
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
		c.Declaration.Risk = 0.3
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
