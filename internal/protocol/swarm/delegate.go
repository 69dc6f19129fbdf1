package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Nobody can finish before the slowest member has read its share. So a member that is far slower than
// its neighbours, whether for its link, its disk or its way to the vault, keeps what it can read in time
// and delegates the rest to them, a batch at a time. They read it on their own credit, or say no.

const (
	outpacing  = 2                      // times this peer's pace, from which a neighbour counts as faster
	paceSample = 32                     // pieces that a neighbour must have gained before its pace is known
	paceTime   = 300 * time.Millisecond // and the time that must have passed
	leastLead  = 2 << 20                // bytes
	batchBytes = 32 << 20
)

// A race compares a neighbour's progress with this peer's, over the time in which both have been gaining.
type race struct {
	began        time.Duration
	theirs, ours int      // pieces held then
	standing     standing // as two verdicts in a row have it
	last         standing
	judged       time.Duration
	finish       time.Duration // when the neighbour would be done, if it is faster
}

// A standing is a neighbour's pace beside this peer's.
type standing uint8

const (
	level standing = iota
	faster
	slower
)

// A favour is what has been delegated to a neighbour.
type favour struct {
	pieces  []int         // that it has yet to offer
	moved   time.Duration // when it was asked, or last offered one
	refused bool
}

// onProgress takes a neighbour's count of the pieces that it holds.
func (s *Swarm) onProgress(l *link, theirs int) {
	r, ours := &l.stream.race, s.view.Progress().Held
	l.stream.lead = theirs - ours
	if r.theirs == 0 || r.ours == 0 {
		*r = race{began: s.now, theirs: theirs, ours: ours}
	}
	gained, own, elapsed := theirs-r.theirs, ours-r.ours, s.now-r.began
	if elapsed < paceTime || s.now-r.judged < step.TickEvery || max(theirs, ours) >= s.view.Pieces() {
		return
	}
	gap, verdict := max(gained-own, own-gained), level
	// A busy processor can hold a peer up for seconds, but a small job then loses little by waiting.
	bytes := int64(min(gap, s.view.Pieces())) * (s.job.Layout.Bytes() / int64(s.view.Pieces()))
	telling := gap >= paceSample && elapsed > s.patience-usualPatience && (bytes > batchBytes/2 || bytes > leastLead && elapsed > stuckAfter)
	if telling && gained > outpacing*max(own, 0) && theirs > ours {
		verdict = faster
		r.finish = s.now + time.Duration(float64(elapsed)*float64(s.view.Pieces()-theirs)/float64(gained))
	} else if telling && own > outpacing*gained {
		verdict = slower
	}
	if verdict == r.last || verdict == level {
		r.standing = verdict
	}
	r.last, r.judged = verdict, s.now
}

// outpacedBy reports whether a member is believed to be faster, and so to wait for what this peer reads.
// Liars choose whom they dial, but not who dials them.
func (s *Swarm) outpacedBy(l *link) bool {
	return l.stream.race.standing == faster && l.relay() && !l.open &&
		(!s.job.Declaration.Byzantine || l.dialed && s.reliable(l) && !s.pulls.letDown)
}

// delegate follows up the batches that are out, and hands out more.
func (s *Swarm) delegate() {
	var helpers []*link
	var finishes []time.Duration
	for _, l := range s.links {
		if s.reviewFavour(l); s.outpacedBy(l) && !l.stream.favour.refused {
			helpers, finishes = append(helpers, l), append(finishes, l.stream.race.finish)
		}
	}
	s.pulls.yielding = (s.advice.Reading() || s.backlog() > 0) && slices.ContainsFunc(s.links, s.outpacedBy)
	if len(helpers) == 0 {
		return
	}
	// What it reads must still spread, so it has half of the time.
	excess := s.advice.Excess((slices.Min(finishes) - s.now) / 2)
	batch := min((excess+len(helpers)-1)/len(helpers), max(batchBytes/s.job.Layout.PieceSize(), 1), wire.MaxWant)
	for _, l := range helpers {
		if f := &l.stream.favour; len(f.pieces) == 0 && excess > 0 {
			if f.pieces, f.moved = s.advice.Shed(min(batch, excess)), s.now; len(f.pieces) > 0 {
				s.send(l, &wire.Delegate{Pieces: slices.Clone(f.pieces)})
			}
			excess -= batch
		}
	}
}

// reviewFavour gives up on a neighbour that does not read what it was asked to.
func (s *Swarm) reviewFavour(l *link) {
	f := &l.stream.favour
	before := len(f.pieces)
	f.pieces = slices.DeleteFunc(f.pieces, func(i int) bool { return l.have.Has(i) || s.view.Held().Has(i) })
	if len(f.pieces) < before {
		f.moved = s.now
	} else if before > 0 && s.now-f.moved > s.Allowing(sluggish) {
		s.pulls.letDown = true
		s.reclaim(l)
	}
}

// reclaim takes a neighbour's batch back, and asks no more of it.
func (s *Swarm) reclaim(l *link) {
	if pieces := l.stream.favour.pieces; len(pieces) > 0 {
		s.advice.Reclaim(pieces)
	}
	l.stream.favour = favour{refused: true}
}

func (s *Swarm) onDelegate(l *link, m *wire.Delegate) bool {
	switch {
	case l.open || len(m.Pieces) > 0 && slices.Max(m.Pieces) >= s.view.Pieces():
		return false
	case len(m.Pieces) == 0:
		s.reclaim(l)
	case !s.advice.Adopt(m.Pieces):
		s.send(l, &wire.Delegate{})
	}
	return true
}

// diskBound reports whether this peer's disk holds it back, and others could serve in its place.
// Each piece that it served would then take the disk away from its own copy.
func (s *Swarm) diskBound() bool {
	near, ahead := 0, 0
	for _, l := range s.links {
		if l.briefed && !l.remote() && s.heeds(l) {
			if near++; l.stream.race.standing == faster {
				ahead++
			}
		}
	}
	return s.uplink.writing > diskQueue && 2*ahead > near && !s.view.Complete()
}

// diskQueue is how many pieces wait for the disk, on average, when that is slower than the link.
const diskQueue = 6
