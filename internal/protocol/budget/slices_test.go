package budget_test

import (
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// ask returns a piece's open ranks, once the gate has had so many ticks to work them out. No tick may do much.
func ask(t *testing.T, p *Peer, piece, ticks int) int {
	t.Helper()
	for range ticks {
		before := p.Core.Work()
		p.Do(func() {
			p.Budget.Review()
			p.Budget.Ranks(piece)
			p.Budget.Tick()
		})
		if work := p.Core.Work() - before; work > int64(40*p.Job.Peers) {
			t.Fatalf("one tick looked at %d readers and votes", work)
		}
	}
	return p.Budget.Ranks(piece)
}

// All but f have voted, and a quorum needs one more. Few owe anything, so every order must be walked to its end.
func TestTheGateOfALargeJobIsWorkedOutOverManyTicks(t *testing.T) {
	p := broke(NewStage(Config(job.Quorum, 15, 7, 200)))
	p.State.SetSlice(100)
	for i := range p.Disk {
		for voter := 1; voter <= 7; voter++ {
			p.Vouch(voter, i, True)
		}
	}
	if ranks := ask(t, p, 0, 200); ranks < 15 {
		t.Errorf("%d ranks are open", ranks)
	}
}

func TestAGateThatTakesManyTicksIsTheSame(t *testing.T) {
	for seed := range uint64(100) {
		p, lacking, _ := draw(job.Crash, seed)
		p.State.SetSlice(1)
		if got, want := ask(t, p, lacking[0], 10), ranksByDefinition(p, lacking, func(int, int) bool { return false }); got != want {
			t.Fatalf("seed %d: %d ranks are open, not %d", seed, got, want)
		}
	}
}

// Its last answer stands while it is worked out again, but not for more pieces than that was about.
func TestASlowGateClosesAtOnceWhenPiecesAreLost(t *testing.T) {
	p := broke(NewStage(Config(job.Crash, 32, 15, 64)))
	p.State.SetSlice(1)
	for i := 2; i < len(p.Disk); i++ {
		c := p.Copy(i, True)
		p.Do(func() { p.State.Read(step.PieceRead{Piece: i, Root: c.Root(), Data: c.Data()}) })
	}
	wide := ask(t, p, 0, 10)
	if p.Budget.Review(); wide < 4 || p.Budget.Ranks(0) != wide {
		t.Fatalf("%d ranks were open, and then %d", wide, p.Budget.Ranks(0))
	}
	for i := 2; i < len(p.Disk); i++ {
		p.Rot(i)
	}
	if p.Budget.Review(); p.Budget.Ranks(0) != 1 {
		t.Errorf("%d ranks are open, though every piece is lacking", p.Budget.Ranks(0))
	}
}
