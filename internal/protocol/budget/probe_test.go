package budget_test

import (
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

func TestOnePieceShowsWhetherTheVaultIsBehindItsSeal(t *testing.T) {
	const early = 6
	p := NewStage(Config(job.Seal, 2, 0, 24)).NewPeer(0)
	p.Config.BlamesSealAtOnce, p.Flips = true, 1000
	reads := 0
	p.Watch = func(e step.Effect) {
		if _, read := e.(step.Read); read {
			reads++
		}
	}
	p.Start()
	for i := range early {
		p.Read(i)
	}
	for page, end := p.Job.Pages(); page < end; page++ {
		p.Offer(page, True)
	}
	p.Slow = true
	for try := range 3 {
		reads = 0
		for p.Tick(step.TickEvery); len(p.Tasks) > 0 && p.Err == ""; p.Finish(p.Tasks[0]) {
			p.Read(early)
		}
		if reads > min(try+1, 2) || p.Err == "" {
			t.Fatalf("try %d made %d reads, and ended with %q", try, reads, p.Err)
		}
		p.Start()
	}
	p.Slow, p.Flips = false, 0
	p.Tick(step.TickEvery)
	p.Tick(step.TickEvery)
	if good := p.State.Good().Count(0, early); good != early || !p.Read(early) {
		t.Errorf("the vault has caught up, but only %d pieces of %d are mended, or no new one is read", good, early)
	}
}
