package flow

import (
	"math"
	"testing"
	"time"

	"mete/internal/protocol/step"
)

type sender struct {
	yields, waiting bool
	turns           int
}

func (s *sender) Yields() bool { return s.yields }
func (s *sender) Proceed()     { s.waiting, s.turns = false, s.turns+1 }

func (s *sender) ask(p *Pacer, now time.Duration, bytes int) {
	if s.waiting = true; p.Ask(now, bytes, s) {
		s.Proceed()
	}
}

// One link sends pieces that do not yield, as fast as it is asked for them. Twenty others always have pieces that do.
func TestPiecesThatYieldGetWhatTheOthersLeave(t *testing.T) {
	const rate, seconds, size = 1e6, 20, 10_000
	for _, c := range []struct {
		name               string
		strict             bool
		asked, first, rest float64 // parts of the rate
	}{
		{"little is asked", false, 0.25, 0.25, 0.75},
		{"little is asked of a strict pace", true, 0.25, 0.25, 0.75},
		{"all is asked", false, 1, 1, leastShare},
		{"more is asked", false, 2, 2, leastShare},
		{"more is asked of a strict pace", true, 2, 1 - leastShare, leastShare},
	} {
		p, first, rest := Pacer{Pace: step.Pace{Rate: rate, Strict: c.strict}}, sender{}, make([]sender, 20)
		for now := time.Duration(0); now < seconds*time.Second; now += time.Millisecond {
			if !first.waiting && float64(first.turns*size) <= c.asked*rate*now.Seconds() {
				first.ask(&p, now, size)
			}
			for n := range rest {
				if rest[n].yields = true; !rest[n].waiting {
					rest[n].ask(&p, now, size)
				}
			}
			p.Release(now)
		}
		const turn = size / rate / seconds
		for n, s := range rest {
			if got := float64(len(rest)*s.turns) * turn; math.Abs(got-c.rest) > 0.02 || s.turns == 0 {
				t.Errorf("%s: link %d got a twentieth of %.3f of the rate, want %.2f", c.name, n, got, c.rest)
			}
		}
		if got := float64(first.turns) * turn; math.Abs(got-c.first) > 0.02 {
			t.Errorf("%s: the first link got %.3f of the rate, want %.2f", c.name, got, c.first)
		}
	}
}

func TestALinkThatStopsYieldingGoesNext(t *testing.T) {
	p, links := Pacer{Pace: step.Pace{Rate: 1e6, Strict: true}}, make([]sender, 10)
	for n := range links {
		links[n].yields = true
		links[n].ask(&p, 0, 100_000)
	}
	after, _ := p.Release(0)
	links[9].yields = false
	for now := after; links[9].waiting; now += after {
		after, _ = p.Release(now)
	}
	if links[3].turns > 0 {
		t.Error("it waited behind the links that yield")
	}
}

func TestARateThatIsFarTooLowHoldsNoLinkOnceItRises(t *testing.T) {
	p, links := Pacer{Pace: step.Pace{Rate: 1, Strict: true}}, make([]sender, 100)
	for n := range links {
		links[n].yields = n%2 == 0
		links[n].ask(&p, 0, 1<<20)
	}
	if after, again := p.Release(0); !again || after > longestTurn {
		t.Fatalf("the next piece waits %v", after)
	}
	p.Rate = 0
	if _, again := p.Release(0); again || links[98].turns+links[99].turns != 2 {
		t.Error("some links still wait, with no limit")
	}
}
