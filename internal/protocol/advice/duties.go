package advice

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// Every link waits while the core steps, and a walk over all pieces and their readers can take seconds.
// So work is counted, in readers looked at, and each step does about a millisecond of it.
const (
	workPerStep  = 40_000
	workPerPiece = 16
)

// duties is what this peer means to read.
type duties struct {
	queue    []duty        // as of the last look at each piece, most urgent first
	stale    bool          // guesses or holdings have changed since the last survey began
	surveyed time.Duration // when that was
	cursor   int           // the piece at which it goes on; past the last, once it has ended
	passed   int           // duties at the front of the queue that the last step could not begin
	work     int
}

// A duty is a piece whose readers ahead of this peer don't seem to be enough.
type duty struct {
	piece, rank int
	spare       bool // they might be, but they have taken too long
	urgency     [2]int
}

// Duties is how many pieces this peer means to read.
func (a *Advisor) Duties() int { return len(a.queue) }

// beginSurvey has every piece looked at again, if anything has changed, or the gate may have.
func (a *Advisor) beginSurvey() {
	// It takes time in proportion to the pieces and their readers, so a large job has fewer.
	rest := time.Duration(a.View.Pieces()) * 20 * time.Microsecond
	if a.job.Rule == job.Quorum {
		rest = max(rest, min(20*rest, 2*time.Second))
	}
	if first, end := a.job.Pages(); a.View.Held().Count(first, end) < end-first {
		a.stale = true
	}
	if (a.stale || a.cutOff || a.stall >= 2) && a.now-a.surveyed >= rest && a.cursor == a.View.Pieces() {
		a.stale, a.surveyed, a.cursor = false, a.now, 0
	}
}

// survey looks at the next slice of pieces.
func (a *Advisor) survey() {
	var found []duty
	from, stale := a.cursor, a.stale
	for a.work = 0; a.cursor < a.View.Pieces() && a.work < workPerStep; a.cursor++ {
		i := a.cursor
		a.work += workPerPiece
		a.Changed(i)
		if d, ok := a.duty(i); ok {
			d.urgency = a.urgency(d)
			found = append(found, d)
		}
		a.Inherit(i)
	}
	if a.stale = stale; from < a.cursor {
		others := slices.DeleteFunc(a.queue, func(d duty) bool { return from <= d.piece && d.piece < a.cursor })
		a.queue = merge(others, found)
	}
}

// merge adds duties to a queue that is in order.
func merge(queue, more []duty) []duty {
	order := func(x, y duty) int { return cmp.Or(x.urgency[0]-y.urgency[0], x.urgency[1]-y.urgency[1]) }
	slices.SortFunc(more, order)
	old := len(queue)
	queue = append(queue, more...)
	for to := len(queue) - 1; len(more) > 0; to-- {
		if last := len(more) - 1; old > 0 && order(queue[old-1], more[last]) > 0 {
			queue[to], old = queue[old-1], old-1
		} else {
			queue[to], more = more[last], more[:last]
		}
	}
	return queue
}

// urgency orders the duties, least first. Everyone works through the stripes in the same
// sequence, so that quorums form in a steady stream. Where one reader is
// enough, own pieces come first, which gives a paused peer time to wake.
func (a *Advisor) urgency(d duty) [2]int {
	switch kind := a.View.Kind(d.piece); {
	case kind == verify.Page:
		return [2]int{-1, d.piece}
	case d.spare: // its rightful reader may be working towards it, so start from the far end
		return [2]int{a.job.Peers, -d.piece}
	case kind == verify.Quorum:
		return [2]int{0, d.piece}
	}
	return [2]int{d.rank, d.piece}
}

// read starts as many of the queued duties as the budget allows. If the step
// is spent on those that must wait, the next goes on from there.
func (a *Advisor) read() {
	if !a.lookedAround() {
		return
	}
	unwritten := 0 // reads that a slow disk has yet to take
	for i := range a.View.Writing() {
		if a.View.Own(i) {
			unwritten++
		}
	}
	kept := min(a.passed, len(a.queue))
	next := kept
	for a.work, a.passed = 0, 0; next < len(a.queue) && a.Account.HasRoom() && unwritten <= len(a.Account.Reads())+4; next++ {
		if a.work += 2 * workPerPiece; a.work > workPerStep {
			a.passed = kept
			break
		}
		if d := a.queue[next]; !a.attend(d) {
			a.queue[kept] = d
			kept++
		}
	}
	// The gap is closed from the front, as the rest may be far longer.
	copy(a.queue[next-kept:], a.queue[:kept])
	a.queue = a.queue[next-kept:]
}
