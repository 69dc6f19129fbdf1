package cli

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// rateWindow is how far back the rate is taken, so that the time left follows a change of pace.
const rateWindow = 15 * time.Second

// A progress turns counts of the bytes held into a rate and the time left. What was held at the first count adds nothing to the rate.
type progress struct {
	total   int64
	samples []sample // oldest first, and never empty once note has been called
}

type sample struct {
	at   time.Time
	held int64
}

func (p *progress) note(now time.Time, held, total int64) {
	p.total, p.samples = total, append(p.samples, sample{now, max(min(held, total), 0)})
	for len(p.samples) > 2 && now.Sub(p.samples[1].at) >= rateWindow {
		p.samples = p.samples[1:]
	}
}

func (p *progress) last() sample { return p.samples[len(p.samples)-1] }

func (p *progress) part() float64 { return float64(p.last().held) / float64(max(p.total, 1)) }

// pace returns the rate and the time left. The time is unknown at a standstill, and during the last check of a full copy.
func (p *progress) pace() (rate, left string) {
	const longest = 1e7 // seconds; a longer estimate is not worth showing
	first, last := p.samples[0], p.last()
	perSecond := float64(max(last.held-first.held, 0)) / max(last.at.Sub(first.at).Seconds(), 0.001)
	left = "unknown"
	if seconds := float64(p.total-last.held) / perSecond; seconds > 0 && seconds < longest {
		left = (time.Duration(math.Ceil(seconds)) * time.Second).String()
	}
	return size(int64(perSecond)) + "/s", left
}

// bar is the form for a terminal.
func (p *progress) bar() string {
	const width = 12
	filled := int(p.part() * width)
	rate, left := p.pace()
	return fmt.Sprintf("[%s%s] %3.0f%%  %s of %s  %s  ETA %s", strings.Repeat("#", filled), strings.Repeat(".", width-filled),
		math.Floor(100*p.part()), size(p.last().held), size(p.total), rate, left)
}

// attrs is the form for a log.
func (p *progress) attrs(more ...any) []any {
	rate, left := p.pace()
	return append([]any{"percent", math.Floor(1000*p.part()) / 10, "held", size(p.last().held), "of", size(p.total), "rate", rate, "left", left}, more...)
}
