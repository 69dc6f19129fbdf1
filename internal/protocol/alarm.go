package protocol

import (
	"time"

	"mete/internal/protocol/step"
)

const (
	shortestAlarm = time.Millisecond
	// alarmPrice is the gain in bytes beside which one round of small messages costs little.
	alarmPrice = 256 << 10
)

// An alarm lets the fast path act on news before the next tick.
//
// Ticks batch the small messages of a long job on slow links, where those take most of the processor.
// But a small job would spend all its time waiting for ticks, and a fast link would run dry.
// So the delay starts short and grows with each round that brings few bytes, until the ticks take over.
// It shrinks again with each round that brings many.
type alarm struct {
	delay time.Duration
	news  bool  // something waits for the next round
	set   bool  // a step.Alarm is on its way
	held  int64 // bytes, at the last round
}

// request notes that there is news, and sets the alarm unless a tick will do.
func (a *alarm) request(out *step.Out) {
	if a.news = true; !a.set && a.delay < step.TickEvery/2 {
		a.set = true
		out.Emit(step.SetAlarm{After: a.delay})
	}
}

// round follows each Alarm and each Tick.
func (a *alarm) round(held int64) {
	if held-a.held >= alarmPrice {
		a.delay = max(a.delay*2/3, shortestAlarm)
	} else if a.news {
		a.delay = min(a.delay*9/8, step.TickEvery)
	}
	a.news, a.held = false, held
}
