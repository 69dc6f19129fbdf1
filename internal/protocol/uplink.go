package protocol

import (
	"time"

	"mete/internal/wire"
)

// uplink keeps a thin uplink from choking a wide downlink.
//
// Requests and acknowledgements leave by the same queue as the pieces served. If
// that queue is long and this peer receives far more than it sends, it serves a
// little below its capacity, so that pieces wait here and not in front of them.
// If that leaves it little to give, it spends it on sending out what it read, once.
type uplink struct {
	limit  float64 // bytes a second; 0 while there is no need for one
	budget float64 // bytes that may be served now
	cut    time.Duration
	turn   int
	thin   bool

	sent int // bytes since the last tick
	rate float64
}

// serve sends a piece that a neighbour asked for, or queues it behind the limit.
func (p *Peer) serve(l *link, i int) (ok bool) {
	if p.uplink.limit == 0 {
		p.sendPiece(l, i)
		return true
	}
	l.offers.owed = append(l.offers.owed, i)
	return len(l.offers.owed) <= 2*maxRequests
}

func (p *Peer) sendPiece(l *link, i int) {
	if !p.pieces.held.Has(i) {
		p.send(l, &wire.Lost{Piece: i})
		return
	}
	size := p.job.Layout.Piece(i).Size
	p.uplink.sent += size
	p.uplink.budget -= float64(size)
	p.emit(Serve{l.id, i, wire.CheckOf(p.pieces.root[i])})
	if !p.uplink.thin || l.distance == far || !p.pulls.fresh.Has(i) && !p.pulls.imported.Has(i) {
		return
	}
	p.pulls.imported.Remove(i)
	for _, other := range p.mesh.links {
		if other != l && other.distance != far && other.greeted {
			p.send(other, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
		}
	}
}

// paceUplink adjusts the limit, and serves the neighbours in turn up to it.
func (p *Peer) paceUplink(elapsed time.Duration) {
	u, links := &p.uplink, p.mesh.links
	// A queue that every link sees is at this end.
	queued, seen := longestWait, 0
	for _, l := range links {
		if l.flow.roundTrip > 0 {
			queued, seen = min(queued, l.flow.askDelay), seen+1
		}
	}
	switch {
	case xPick == 4 || p.complete || seen == 0 || u.limit > p.pulls.peak || p.now-u.cut > longestWait && u.limit > 0:
		u.limit = 0
	case queued > bloated && p.pulls.rate > 2*u.rate && u.rate > 0 && p.now-u.cut > 2*time.Second:
		if u.limit == 0 {
			u.limit, u.budget = u.rate, 0
		}
		u.limit, u.cut = max(min(u.limit, u.rate)*0.6, p.pulls.peak/100), p.now
	case queued < bloated/4 && u.budget < 0:
		u.limit *= 1 + elapsed.Seconds()/20
	}
	u.thin = u.limit > 0 && u.limit < p.pulls.peak/4
	u.budget = min(u.budget, 0) + u.limit*elapsed.Seconds()
	for idle := 0; idle < len(links) && (u.limit == 0 || u.budget > 0); idle++ {
		u.turn++
		if l := links[u.turn%len(links)]; len(l.offers.owed) > 0 {
			p.sendPiece(l, l.offers.owed[0])
			l.offers.owed, idle = l.offers.owed[1:], -1
		}
	}
}
