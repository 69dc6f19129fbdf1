package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// uplink is how this peer serves under the limit that package flow sets.
type uplink struct {
	turn    int
	busy    time.Duration // how long it has been serving
	thin    bool          // it has relays pass its pieces on; see relay.go
	writing float64       // pieces that wait for the disk, on average
	unsent  []int         // while thin, the exports that no relay has been given

	backlogs [abreastFleet]backlog // by member
}

// serve sends a piece that a neighbour asked for, or queues it behind the limit.
func (s *Swarm) serve(l *link, i int) (ok bool) {
	// An honest neighbour asks for a piece again only after its disk has lost it.
	c := &s.contacts[l.peer]
	if c.served += int64(s.job.Layout.Piece(i).Size); c.served > 2*s.job.Layout.Bytes()+16<<10 {
		return false
	}
	if s.flow.Limit() == 0 {
		s.sendPiece(l, i)
		return true
	}
	l.offers.owed = append(l.offers.owed, i)
	return len(l.offers.owed) <= 2*maxRequests
}

func (s *Swarm) sendPiece(l *link, i int) {
	if !s.view.Relayed().Has(i) {
		s.send(l, &wire.Lost{Piece: i})
		return
	}
	s.uplink.noteAsked(l, i, s.now)
	s.flow.Served(s.job.Layout.Piece(i).Size)
	s.out.Emit(step.Serve{Link: l.id, Piece: i, Check: wire.CheckOf(s.view.Root(i))})
	l.offers.carried = s.now
}

// paceUplink adjusts the limit, and serves the neighbours in turn up to it.
func (s *Swarm) paceUplink(elapsed time.Duration) {
	u, links := &s.uplink, s.links
	if s.flow.Out.Rate > 0 {
		u.busy += elapsed
	}
	s.flow.LimitUplink(elapsed, s.paths(), s.view.Complete(), u.thin)
	u.writing += (float64(s.view.Writing()) - u.writing) * min(elapsed.Seconds(), 1)
	s.setThin(s.flow.Thin() && slices.ContainsFunc(links, (*link).relay) || s.diskBound() || s.pulls.yielding)
	s.entrust()
	for idle := 0; idle < len(links) && s.flow.MayServe(); idle++ {
		u.turn++
		if l := links[u.turn%len(links)]; len(l.offers.owed) > 0 {
			s.sendPiece(l, l.offers.owed[0])
			l.offers.owed, idle = l.offers.owed[1:], -1
		}
	}
}
