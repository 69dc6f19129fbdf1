package verify_test

import (
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// Two members of seven have read old bytes, and one may lie. The follower then waits 30 s for its other piece.
func TestAFollowerOutlivesMoreMisledMembersThanMayLie(t *testing.T) {
	p := NewStage(Config(job.Checksum, 7, 1, 2)).NewPeer(0)
	p.Config.Self = step.Follower
	p.Start()
	for signer, v := range []Version{True, True, Forged, Forged} {
		p.Note(signer, p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, v)}}))
	}
	p.Do(func() { p.State.Standstill(false) })
	p.Offer(0, True)
	if p.Offer(1, True); !p.State.Complete() {
		t.Errorf("it is not complete: %s", p.Err)
	}
}

// Two peers lie where one may. The peer is killed before it can fail.
func TestAPeerThatDistrustsItsReadsRecordsThatQuorumsMayBeFalse(t *testing.T) {
	p := NewStage(Config(job.Checksum, 4, 1, 2)).NewPeer(0).Start()
	p.Read(0)
	for signer := 1; signer <= 2; signer++ {
		p.Note(signer, p.Notary(signer).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, Forged)}}))
	}
	p.Tick(step.TickEvery)
	p.Tick(step.TickEvery)
	p.Offer(0, Forged)
	if !verify.Testify(p.Job, p.Config.Records).Refuted {
		t.Errorf("a quorum has contradicted two reads, and no record says so; the disk has %+v; failure %q", p.Disk[0], p.Err)
	}
}
