package swarm

import (
	"slices"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// TCP shares an uplink equally among its connections, whoever needs it more. So while faster neighbours are asking,
// slower ones get only what those leave of it. They lose little by that, as they have more time.

// uplink is how this peer serves.
type uplink struct {
	pace    step.Pace // as last set
	writing float64   // pieces that wait for the disk, on average

	diskBound bool // see wire.Heartbeat

	backlogs [abreastFleet]backlog // by member
}

// serve sends a piece that a neighbour asked for. It reports false if no honest neighbour would have.
func (s *Swarm) serve(l *link, i int) (ok bool) {
	// An honest neighbour asks for a piece again only after its disk has lost it.
	c, size := &s.contacts[l.peer], int64(s.job.Layout.Piece(i).Size)
	if c.served += size; c.served > 2*s.job.Layout.Bytes()+16<<10 {
		return false
	}
	if !s.view.Relayed().Has(i) {
		s.send(l, &wire.Lost{Piece: i})
		return true
	}
	s.uplink.noteAsked(l, i, s.now)
	s.noteSent(l, i)
	yields := !s.firstCopy(l, i) && (s.outranked(l) || s.speeds.feeding || s.uplink.pace.Strict)
	s.out.Emit(step.Serve{Link: l.id, Piece: i, Check: wire.CheckOf(s.view.Root(i)), Yields: yields})
	l.offers.carried, l.sent = s.now, l.sent+size
	return true
}

// firstCopy reports whether a neighbour is to take a piece on to others, who cannot have it sooner.
func (s *Swarm) firstCopy(l *link, i int) bool {
	if l.dependent && !l.remote() {
		return (s.pulls.fresh.Has(i) || s.pulls.imported.Has(i)) && s.dealtTo(l, i)
	}
	return slices.Contains(l.offers.entrusted, i) || l.remote() && l.offers.exporting && !s.relay.routed.Has(i) && s.exportsTo(l).Has(i)
}
