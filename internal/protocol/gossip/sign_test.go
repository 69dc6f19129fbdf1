package gossip_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/gossip"
	"mete/internal/protocol/step"
)

type idleLinks struct{ gossip.Links }

func (idleLinks) SecondsToPull() float64 { return 0 }

// Once a signer has used its batches nobody takes its claims, and the fleet reads on credit in its place.
func TestBatchesLastThroughALongNight(t *testing.T) {
	const peers, pieces = 8, 2000
	const part, pace = 3 * pieces / peers, 2 * time.Minute // a day's reading
	stage := coretest.NewStage(coretest.Config(job.Quorum, peers, 2, pieces))
	for night, reads := range map[string][]int{"steady": {pieces - 1}, "stop and go": nil} {
		p := stage.NewPeer(0).Start()
		g := gossip.New(gossip.Config{View: &p.State.View, Notary: p.State, Links: idleLinks{}, Out: new(step.Out),
			Rand: rand.New(rand.NewPCG(1, 1)), Patience: 8 * time.Second, Reads: func() []int { return reads }})
		ledger, now := p.State.Ledger, time.Duration(0)
		wait := func(d time.Duration) {
			for end := now + d; now < end; now += 10 * time.Second {
				g.SetTime(now)
				p.Do(g.Tick)
			}
		}
		for i := range part {
			c := p.Copy(i, coretest.True)
			p.Do(func() { p.State.Read(step.PieceRead{Piece: i, Root: c.Root(), Data: c.Data()}) })
			g.Claim(i)
			wait(pace)
			if unsigned := i + 1 - ledger.Claims(0); unsigned > ledger.LeastBatch(0) {
				t.Fatalf("%s: after %v, %d claims wait to be signed", night, now, unsigned)
			}
		}
		reads = nil
		if wait(now / 4); ledger.Claims(0) != part || ledger.Batches(0) >= 256 {
			t.Errorf("%s: %d of %d claims were signed, in %d batches", night, ledger.Claims(0), part, ledger.Batches(0))
		}
	}
}
