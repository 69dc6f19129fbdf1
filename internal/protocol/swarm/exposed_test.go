package swarm_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/swarm"
	"mete/internal/wire"
)

func TestARingPassesOverAMemberThatWasSeenToLie(t *testing.T) {
	const peers, liar, next = 20, 1, 2
	p := coretest.NewStage(coretest.Config(job.Quorum, peers, 2, 1)).NewPeer(0).Start()
	p.Note(liar, p.Notary(liar).SignClaims(0, []wire.Claim{{Root: p.Root(0, coretest.Forged)}}))
	p.Do(func() {
		p.State.Read(step.PieceRead{Root: p.Root(0, coretest.True), Data: p.Copy(0, coretest.True).Data()})
	})
	var out step.Out
	s := swarm.New(swarm.Config{View: &p.State.View, Out: &out, Rand: rand.New(rand.NewPCG(1, 1)), Places: make([]place.Place, peers)})
	s.Join(doubter{}, doubter{})
	s.SetTime(time.Second, time.Second, false)
	s.Step(step.LinkUp{Link: 1, Peer: liar, Dialed: true})
	out.Reset()
	if !s.KeepsOnNearRing(liar, liar, next) {
		t.Error("the link was closed before the ring had another")
	}
	if len(out.Effects) != 1 || out.Effects[0] != (step.Dial{Peer: next}) {
		t.Errorf("it did %v, and should have dialled the next member", out.Effects)
	}
}
