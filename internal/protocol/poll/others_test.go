package poll_test

import (
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Seven members call again and again, each time with a complaint. The last of them is right.
func TestVisitorsTogetherCauseFewReadsOfTheDisk(t *testing.T) {
	p := fleet(job.Crash, 8, 3, 8)[0]
	for i := range p.Disk {
		p.Offer(i, True)
	}
	p.Disk[7].Version = Forged
	loads, link := watch[step.Load](p), step.LinkID(0)
	for p.Now < 2*time.Second {
		for n := range 70 {
			link++
			p.Step(step.LinkUp{Link: link, Peer: 1 + n%7, Visit: true})
			p.Step(step.Received{Link: link, Message: &wire.Bad{Piece: 1 + n%7}})
		}
		p.Tick(step.TickEvery)
	}
	if len(*loads) > 40 {
		t.Errorf("%d pieces were read back in two seconds", len(*loads))
	}
	if p.Disk[7].Version == Forged {
		t.Error("the true complaint was crowded out")
	}
}

// Its neighbours are all liars. They drip from the first second, and never say that they are done.
func TestAPeerThatIsFedADripLooksElsewhereThoughNoNeighbourIsDone(t *testing.T) {
	all := fleet(job.Crash, 4, 1, 1000)
	p, visits := all[0], watch[step.Visit](all[0])
	for i := range p.Disk {
		all[1].Offer(i, True)
	}
	for i := 0; p.Now < 12*time.Minute; i++ {
		if p.Now < 9*time.Minute && len(*visits) > 0 {
			t.Fatalf("it visits after %v of what may be a sound night", p.Now)
		}
		p.Offer(i, True)
		run(p, 5*time.Second, all)
	}
	if held := p.State.Progress().Held; held < len(p.Disk) {
		t.Errorf("it holds %d of %d pieces", held, len(p.Disk))
	}
}
