package advice

import (
	"slices"

	"mete/internal/job"
)

// Under the quorum rule, to judge a duty is to walk up to hundreds of readers. A peer that waits for the vault gets through
// only the first few of its duties between two surveys, so a survey stops looking for more once it has plenty.

const (
	leastHorizon = 256 // duties
	// horizonMargin is how many times the reads begun since the last survey the next one finds as well.
	horizonMargin = 8
)

// A horizon bounds the survey that is under way.
type horizon struct {
	room        int // for more duties, or -1 if there is no bound
	begunBefore int // the reads that had been begun when the last survey began
	refillAt    int // the length of the queue below which a survey that stopped short must be followed up
}

func (a *Advisor) setHorizon() {
	room := -1
	if a.job.Rule == job.Quorum && a.blocked {
		room = leastHorizon + horizonMargin*(a.begun-a.begunBefore)
	}
	a.horizon = horizon{room: room, begunBefore: a.begun}
}

// nearsHorizon reports whether the queue is running out of the duties that a bounded survey found.
func (a *Advisor) nearsHorizon() bool {
	return len(a.queue) < a.refillAt || a.refillAt > 0 && !a.blocked
}

// dutyInSight is duty, for a piece that lies before the horizon.
func (a *Advisor) dutyInSight(i int) (d duty, ok bool) {
	if a.room == 0 {
		return d, false
	}
	if d, ok = a.duty(i); ok && !d.spare && a.room > 0 {
		a.room--
	}
	return d, ok
}

// endAtHorizon follows a survey. If that stopped short, guesses must wait for the duties that it did not reach.
func (a *Advisor) endAtHorizon() {
	if a.room == 0 {
		a.draft = slices.DeleteFunc(a.draft, func(d duty) bool { return d.spare })
		a.refillAt = len(a.draft) / 2
	}
}
