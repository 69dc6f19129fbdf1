package flow

import (
	"math"
	"testing"
	"time"

	"mete/internal/protocol/step"
)

// One link sends pieces that do not yield, as fast as it is asked for them. Another always has pieces that do.
func TestPiecesThatYieldGetWhatTheOthersLeave(t *testing.T) {
	const rate, seconds, size = 10e6, 10, 10_000
	for _, c := range []struct {
		name               string
		strict             bool
		asked, first, rest float64 // parts of the rate
	}{
		{"little is asked", false, 0.25, 0.25, 0.75},
		{"all is asked", false, 1, 1, 0},
		{"more is asked", false, 2, 2, 0},
		{"more is asked of a strict pace", true, 2, 1, 0},
	} {
		p := Pacer{Pace: step.Pace{Rate: rate, Strict: c.strict}}
		var due [2]time.Duration
		var sent [2]float64
		for min(due[0], due[1]) < seconds*time.Second {
			link := 0
			if due[1] < due[0] {
				link = 1
			}
			n, wait := p.Book(due[link], size, link == 1, false)
			if sent[link] += float64(n) / rate / seconds; link == 0 {
				wait = max(wait, time.Duration(float64(n)/(c.asked*rate)*float64(time.Second)))
			}
			due[link] += wait
		}
		if math.Abs(sent[0]-c.first) > 0.02 || math.Abs(sent[1]-c.rest) > 0.02 || sent[1] == 0 {
			t.Errorf("%s: they got %.3f and %.3f of the rate, want %.2f and %.2f", c.name, sent[0], sent[1], c.first, c.rest)
		}
	}
}

func TestARateThatIsFarTooLowHoldsNoLinkForLong(t *testing.T) {
	p := Pacer{Pace: step.Pace{Rate: 1, Strict: true}}
	for n := range 100 {
		if _, wait := p.Book(0, 1<<20, n%2 == 0, true); wait > longestTurn {
			t.Fatalf("a piece waits %v", wait)
		}
	}
}
