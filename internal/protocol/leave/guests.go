package leave

import (
	"slices"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A guest is a member that is no partner of this peer, but may have it for one from an earlier job. If it calls,
// it is told when this peer has finished. It is never waited for, so a liar cannot hold more peers by calling them.
type guest struct {
	peer        int
	visit, call step.LinkID
}

// guestOn returns the guest that has sent a wire.Done of this job, or anything on its call.
func (l *Leaver) guestOn(e step.Received) *guest {
	m, ok := e.Message.(*wire.Done)
	for _, g := range l.guests {
		if g.call == e.Link || g.visit == e.Link && ok && m.Job == l.State.Job.ID {
			return g
		}
	}
	return nil
}

// host follows every event. changed says that this peer's phase has.
func (l *Leaver) host(event step.Event, changed bool) {
	switch e := event.(type) {
	case step.LinkUp:
		if !e.Visit || e.Dialed || e.Peer == step.Follower || l.State.Follows() || l.IsPartner(e.Peer) {
			break
		}
		at := slices.IndexFunc(l.guests, func(g *guest) bool { return g.peer == e.Peer })
		if at < 0 {
			at, l.guests = len(l.guests), append(l.guests, &guest{peer: e.Peer})
		}
		l.guests[at].visit = e.Link
	case step.LinkDown:
		l.guests = slices.DeleteFunc(l.guests, func(g *guest) bool { return g.call == e.Link || g.call == 0 && g.visit == e.Link })
	case step.Received:
		if g := l.guestOn(e); g != nil {
			if g.call != 0 && g.call != e.Link {
				l.out.Emit(step.Hangup{Link: g.call})
			}
			g.call = e.Link
			l.tell(g)
		}
	}
	for _, g := range l.guests {
		if changed && g.call != 0 {
			l.tell(g)
		}
	}
}

func (l *Leaver) tell(g *guest) {
	m := &wire.Done{Job: l.State.Job.ID, Finished: l.phase == serving, Release: true}
	if f := l.State.Farewell(l.State.Self); f != nil && m.Finished {
		m.Farewells = []wire.Farewell{*f}
	}
	l.out.Send(g.call, m)
}
