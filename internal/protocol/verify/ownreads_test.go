package verify_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// hasRead hands a peer a read of its own, whatever its budget says.
func hasRead(p *coretest.Peer, piece int, v coretest.Version) {
	c := p.Copy(piece, v)
	p.Do(func() { p.State.Read(step.PieceRead{Piece: piece, Root: c.Root(), Data: c.Data()}) })
}

func TestOwnReadsAreRecordedWhereNoMemberLies(t *testing.T) {
	c := coretest.Config(job.Quorum, 4, 1, 2)
	c.Declaration.Liars = 0
	p := coretest.NewStage(c).NewPeer(0).Start()
	if hasRead(p, 1, coretest.True); verify.Testify(p.Job, p.Config.Records).Read[1] != p.Root(1, coretest.True) {
		t.Error("a stricter job would not know the read for this peer's own")
	}
}

// Such a release recorded the read, but not whether it had a quorum.
func TestAnEarlierReleasesReadWaitsForItsQuorum(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Quorum, 4, 1, 1)).NewPeer(0)
	p.Disk[0], p.Config.Records = coretest.Slot{Version: coretest.True, Saved: true}, [][]byte{verify.OwnRead(0, p.Root(0, coretest.True))}
	if p.Start().State.Complete() {
		t.Fatal("the copy is complete on one read")
	}
	if p.Vouch(1, 0, coretest.True); !p.State.Complete() {
		t.Error("a quorum does not end the wait")
	}
}

func TestAnOutvotedPeerTakesBackAllThatRestsOnItsReads(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Quorum, 4, 1, 2)).NewPeer(0).Start()
	hasRead(p, 0, coretest.Forged)
	p.Do(p.State.AcceptUnopposed)
	p.Note(1, p.Notary(1).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, coretest.True)}}))
	for peer := 1; peer < 4; peer++ {
		p.Vouch(peer, 1, coretest.True)
		hasRead(p, 1, coretest.Forged)
	}
	hasRead(p, 1, coretest.Forged)
	p.Vouch(3, 1, coretest.True)
	if p.Tick(0); !p.State.Misled() {
		t.Fatal("the peer still trusts its reads")
	}
	if p.State.Ledger.Exposed(1) {
		t.Error("it keeps a verdict")
	}
	if p.State.Sure(0) {
		t.Error("it is still sure of its other read")
	}
	if !verify.Testify(p.Job, p.Config.Records).Unproven[0] {
		t.Error("its other read passes for confirmed")
	}
}

// The liar knows what the follower's cache holds, since that is last night's data.
func TestAFollowersReadIsNoVote(t *testing.T) {
	p := coretest.NewStage(coretest.Config(job.Quorum, 4, 1, 1)).NewPeer(0)
	p.Config.Self = step.Follower
	hasRead(p.Start(), 0, coretest.Forged)
	if p.Vouch(1, 0, coretest.Forged); p.State.Complete() {
		t.Error("one liar has confirmed a stale read")
	}
}

func TestAPeerThatMayGoAloneRepeatsAnOpposedRead(t *testing.T) {
	for own, other := range map[coretest.Version]coretest.Version{coretest.Forged: coretest.True, coretest.True: coretest.Forged} {
		p := coretest.NewStage(coretest.Config(job.Quorum, 3, 1, 1)).NewPeer(0).Start()
		hasRead(p, 0, own)
		p.Vouch(1, 0, other)
		for range 2 {
			p.Do(func() { p.State.Standstill(true) })
			p.Tick(0)
		}
		if !p.State.Complete() || p.Disk[0].Version != coretest.True {
			t.Errorf("after a %v read it holds the %v piece, and is complete: %t", own, p.Disk[0].Version, p.State.Complete())
		}
	}
}
