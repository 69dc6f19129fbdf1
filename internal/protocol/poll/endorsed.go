package poll

import "mete/internal/wire"

// In a large fleet all but a straggler's partners leave, and they may be too few for a quorum. But they hold enough done messages
// for one. So a visitor that still wants votes after a whole circle asks each host for those, and then for pages of the list of roots
// that they endorse. Gossip does the same sooner, but not for a peer that the others have convicted.

// An endorsement is that last part of a visit.
type endorsement struct {
	polled    bool             // the rest of the visit has run to its end
	farewells []*wire.Farewell // by signer; nil until they are asked for
	endorsing bool             // they have yet to end
	page      int              // the first that this visit may still ask for
	paging    bool             // that one has yet to come
}

// askEndorsement asks a host for the next thing that could make roots sure, and reports whether there is any.
func (p *Poller) askEndorsement(v *visit) bool {
	s := p.state
	if p.reached == 0 || !v.member {
		return false
	}
	page, wanted := s.WantedPage(v.page)
	switch {
	case wanted && s.Endorsed():
		v.page, v.paging = page, true
		p.out.Send(v.link, &wire.WantRoots{Page: page})
	case wanted && v.farewells == nil:
		v.farewells, v.endorsing = make([]*wire.Farewell, s.Job.Peers), true
		p.out.Send(v.link, &wire.WantNotes{})
	}
	return v.paging || v.endorsing
}

// takeEndorsement takes a host's reply. It reports whether the visit goes on.
func (p *Poller) takeEndorsement(v *visit, reply wire.Message) bool {
	switch m := reply.(type) {
	case *wire.Farewell:
		if !v.endorsing || m.Peer >= len(v.farewells) || v.farewells[m.Peer] != nil {
			return false
		}
		v.farewells[m.Peer] = m
		return true
	case *wire.Answer:
		if !v.endorsing || !p.state.Endorse(v.farewells) {
			return false
		}
		v.endorsing = false
		p.gain(v)
		return true
	case *wire.Roots:
		if !v.paging || m.Page != v.page || !p.state.Note(v.peer, m) {
			return false
		}
		if next, _ := p.state.WantedPage(v.page); next != v.page {
			p.gain(v)
		}
		v.page, v.paging = v.page+1, false
		return true
	}
	return false
}

// farewellSize is about what one takes on the wire.
const farewellSize = 100

// serveEndorsers sends a guest the done messages that make this peer's list of roots sure, if it has enough, and returns their size.
func (p *Poller) serveEndorsers(g *guest) int {
	endorsers := p.state.Endorsers()
	for _, f := range endorsers {
		p.out.Send(g.link, f)
	}
	p.out.Send(g.link, &wire.Answer{})
	g.repeats, g.endorsed = g.repeats || g.endorsed, true
	return farewellSize * (1 + len(endorsers))
}

// servePage does so for a page of that list.
func (p *Poller) servePage(g *guest, page int) int {
	roots := p.state.Roots(page)
	p.out.Send(g.link, roots)
	g.repeats, g.page = g.repeats || page < g.page || len(roots.Roots) == 0, page+1
	return holdingSize * (1 + len(roots.Roots))
}
