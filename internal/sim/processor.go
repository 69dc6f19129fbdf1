package sim

import "time"

// On a busy machine a process waits for each turn at a processor, and does only so much in one.
// Its links, its ticks and its reads queue side by side, as goroutines do. The kernel is not held up.
const (
	turnLength = 3 * time.Millisecond
	turnEvents = 48
)

type turns struct {
	runnable []func()
	left     int           // events, in this turn
	ends     time.Duration // this turn
}

// compute does something that takes a processor: at once, unless the machine is busy.
func (p *process) compute(do func()) {
	t := &p.turns
	switch {
	case p.host.turnWait == 0:
		do()
	case t.left > 0 && p.w.now < t.ends:
		t.left--
		do()
	default:
		if t.runnable = append(t.runnable, do); len(t.runnable) == 1 {
			p.after(time.Duration(p.w.rand.ExpFloat64()*float64(p.host.turnWait)), p.takeTurn)
		}
	}
}

func (p *process) takeTurn() {
	runnable := p.turns.runnable
	p.turns = turns{left: turnEvents, ends: p.w.now + turnLength}
	for _, do := range runnable {
		p.whenAwake(func() { p.compute(do) })
	}
}
