package gossip_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/gossip"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// An idleNotary takes any note, and learns nothing from it.
type idleNotary struct{ gossip.Notary }

func (idleNotary) Note(int, wire.Message) bool { return true }

// Openings are long, and one from each link at once would keep a thin downlink full.
func TestAnOpeningThatQueuedHoldsBackTheNextQuestion(t *testing.T) {
	for took, want := range map[time.Duration]int{time.Second: 2, 10 * time.Second: 1} {
		p := coretest.NewStage(coretest.Config(job.Checksum, 8, 3, 8)).NewPeer(0).Start()
		p.Read(0)
		p.Do(func() { p.State.Sign([]int{0}) })
		p.Note(1, p.Notary(1).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, coretest.Forged)}}))
		out := new(step.Out)
		g := gossip.New(gossip.Config{View: &p.State.View, Notary: idleNotary{p.State}, Links: roomyLinks{}, Out: out, Rand: rand.New(rand.NewPCG(1, 1))})
		g.Changed(0)
		g.Up(1, 1)
		g.SetTime(time.Second)
		g.Tick()
		g.SetTime(time.Second + took)
		g.Receive(1, &wire.Opening{Leaves: make([]dataset.Hash, 1)})
		g.SetTime(2*time.Second + took)
		g.Tick()
		questions := 0
		for _, e := range out.Effects {
			if send, ok := e.(step.Send); ok {
				if _, ok := send.Message.(*wire.Compare); ok {
					questions++
				}
			}
		}
		if questions != want {
			t.Errorf("a second after an answer that took %v, %d questions have been put", took, questions)
		}
	}
}
