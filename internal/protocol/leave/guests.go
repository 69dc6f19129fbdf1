package leave

import (
	"maps"
	"slices"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A guest is a member that is no partner of this peer, but may have it for one from an earlier job. If it calls,
// it is told when this peer has finished. It is never waited for, so a liar cannot hold more peers by calling them.
type guests struct {
	visits   map[int]step.LinkID // each one's latest, which may turn out to be a call
	calls    []step.LinkID       // oldest first
	expected bool                // a partner has said that there was an earlier job
}

// expectsGuests reports whether this peer's job may have lain wholly between two calls of a guest, which would then wait for ever.
func (l *Leaver) expectsGuests() bool { return l.guests.expected && l.now < retryAfter+firstLimit }

// maxGuests is how many of their calls stay open. One that is cut off is made again, and is answered at once.
const maxGuests = 64

// fromGuest reports whether a message begins a guest's call, or comes on one.
func (l *Leaver) fromGuest(e step.Received) bool {
	if m, ok := e.Message.(*wire.Done); ok && m.Job == l.State.Job.FleetID() {
		for _, link := range l.guests.visits {
			if link == e.Link {
				return true
			}
		}
	}
	return slices.Contains(l.guests.calls, e.Link)
}

// host follows every event. changed says that this peer's phase has.
func (l *Leaver) host(event step.Event, changed bool) {
	g := &l.guests
	switch e := event.(type) {
	case step.LinkUp:
		if e.Visit && !e.Dialed && e.Peer != step.Follower && !l.State.Follows() && !l.IsPartner(e.Peer) {
			g.visits[e.Peer] = e.Link
		}
	case step.LinkDown:
		g.end(e.Link)
	case step.Received:
		if !l.fromGuest(e) {
			break
		}
		if !slices.Contains(g.calls, e.Link) {
			g.calls = append(g.calls, e.Link)
		}
		if l.tell(e.Link); len(g.calls) > maxGuests {
			l.out.Emit(step.Hangup{Link: g.calls[0]})
			g.end(g.calls[0])
		}
	}
	if changed {
		for _, link := range g.calls {
			l.tell(link)
		}
	}
}

func (g *guests) end(link step.LinkID) {
	g.calls = slices.DeleteFunc(g.calls, func(call step.LinkID) bool { return call == link })
	maps.DeleteFunc(g.visits, func(_ int, visit step.LinkID) bool { return visit == link })
}

func (l *Leaver) tell(guest step.LinkID) {
	m := &wire.Done{Job: l.State.Job.FleetID(), Finished: l.phase == serving, Release: true}
	if f := l.State.Farewell(l.State.Self); f != nil && m.Finished {
		m.Farewells = []wire.Farewell{*f}
	}
	l.out.Send(guest, m)
}
