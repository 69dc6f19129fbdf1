package verify_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestAFollowersBytesNeedAMembersSignature(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{0, 2} {
		c := coretest.Config(job.Checksum, 6, 2, 4)
		c.Declaration.Liars *= float64(liars) / 2
		p := coretest.NewStage(c).NewPeer(0)
		p.Slow = true // so no spot check is answered
		p.Start()
		offer := func(v coretest.Version) (taken bool) {
			p.Do(func() { taken = p.State.Offer(p.Copy(0, v).FromFollower()) })
			return taken
		}
		if offer(coretest.Forged) || offer(coretest.True) {
			t.Fatalf("with %d liars, it took a follower's bytes that nobody has signed", liars)
		}
		p.Note(step.Follower, p.Notary(1).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, coretest.True)}}))
		if offer(coretest.Forged) || !offer(coretest.True) {
			t.Errorf("with %d liars, it did not take exactly the bytes that a member has signed", liars)
		}
	}
}

func TestAFollowersWordCountsForNothing(t *testing.T) {
	t.Parallel()
	p := coretest.NewStage(coretest.Config(job.Quorum, 6, 2, 4)).NewPeer(0)
	p.Slow = true
	p.Start()
	claim := func(v coretest.Version) wire.Claims {
		return *p.Notary(1).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, v)}})
	}
	evidence := &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{claim(coretest.True), claim(coretest.Forged)}}
	p.Do(func() { p.State.Report(step.Follower, 1) })
	if p.Vouch(step.Follower, 0, coretest.True) || p.Note(step.Follower, evidence) || p.State.Alarmed() || p.State.Reports() > 0 {
		t.Error("it heeded a follower's vouch, evidence or report")
	}
	if !p.Note(2, evidence) || !p.State.Alarmed() {
		t.Error("it did not heed the same evidence from a member")
	}
}

func TestAFollowerNeitherReadsNorSigns(t *testing.T) {
	t.Parallel()
	p := coretest.NewStage(coretest.Config(job.Quorum, 6, 2, 4)).NewPeer(0)
	p.Config.Self, p.Config.Key = step.Follower, nil
	p.Start()
	p.Vouch(1, 0, coretest.True)
	p.Vouch(2, 0, coretest.Forged)
	if !p.State.Disputed(0) || p.Read(0) || p.Expose(0) || p.Budget.Spent() > 0 {
		t.Errorf("a follower read the vault, or saw no dispute: %d chunks", p.Budget.Spent())
	}
	p.Vouch(3, 0, coretest.True)
	p.Vouch(4, 0, coretest.True)
	p.Do(func() { p.State.Sign([]int{0}) }) // which would panic for want of a key
	if !p.Offer(0, coretest.True) {
		t.Error("three members' vouches did not make the piece sure")
	}
}
