package swarm

import (
	"cmp"
	"slices"

	"mete/internal/bitset"
	"mete/internal/wire"
)

// A peer with a thin uplink cannot afford to send what it read to several
// neighbours and to every region. It offers each such piece as fresh to one
// near neighbour only, its relay, which exports it as if it had read it.
// Its plain offers stand, so a piece that a relay loses is still to be had.

// relay reports whether a neighbour could take a thin peer's pieces further. A follower exports nothing.
func (l *link) relay() bool {
	return l.briefed && !l.dependent && !l.remote() && !l.thin && !l.finished
}

// carry takes on a piece that a thin neighbour entrusted, and gives it a receipt.
func (s *Swarm) carry(l *link, i int) {
	s.send(l, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
	// A liar could call anything its own, to run up the bill between regions.
	if !s.job.Declaration.Byzantine || s.view.Order.First(i) == l.peer {
		s.Export(i)
	}
}

// setThin withdraws the fresh offers from all neighbours, or makes them again.
func (s *Swarm) setThin(thin bool) {
	u := &s.uplink
	if u.thin == thin {
		return
	}
	u.thin = thin
	for _, l := range s.links {
		s.takeBack(l)
	}
	unsent := u.unsent
	if u.unsent = nil; thin {
		u.unsent = slices.Collect(s.pulls.fresh.All())
		unsent = slices.AppendSeq(slices.Clone(u.unsent), s.pulls.imported.All())
		s.pulls.imported = bitset.New(s.view.Pieces())
	}
	for _, l := range s.links {
		if !l.greeted {
			continue
		}
		s.heartbeat(l, nil)
		if !thin {
			for _, i := range unsent {
				s.queueOffer(l, i)
			}
		} else if l.offers.wide || l.offers.exporting {
			s.sendHave(l, unsent, false)
		}
	}
}

// entrust keeps each relay supplied with a few pieces, so the quick carry more.
func (s *Swarm) entrust() {
	u := &s.uplink
	if !u.thin {
		return
	}
	few := 2 + int(cmp.Or(s.flow.Limit(), s.flow.Out.Rate/nearRings))/4/s.job.Layout.PieceSize()
	for _, l := range s.links {
		o := &l.offers
		o.entrusted = slices.DeleteFunc(o.entrusted, l.have.Has)
		if !l.relay() || len(o.entrusted) > 0 && len(o.owed) == 0 && s.now-o.carried > stuckAfter {
			s.takeBack(l)
			continue
		}
		s.tell(l) // a plain offer that came later would take the fresh one back
		for n := len(u.unsent); n > 0 && len(o.entrusted) < few; n-- {
			i := u.unsent[0]
			if u.unsent = u.unsent[1:]; !s.offered.Has(i) {
				u.unsent = append(u.unsent, i)
				continue
			}
			s.send(l, &wire.Have{Fresh: true, Runs: []wire.Run{{From: i, To: i + 1}}})
			o.entrusted, o.carried = append(o.entrusted, i), s.now
		}
	}
}

// swamped reports whether sending even one copy would hold up the fleet. The peer
// then lets itself be suspected, so that the next readers share out its part.
func (s *Swarm) swamped() bool {
	u := &s.uplink
	if !u.thin || !s.flow.Thin() || s.job.Rule.Signed() {
		return false
	}
	left := s.SecondsLeft() - s.trailsBy() // it is the others who would wait
	return float64((s.backlog()+s.advice.Duties())*s.job.Layout.PieceSize()) > s.flow.Limit()*max(left, 0)
}

// backlog is how many exports have yet to reach a relay.
func (s *Swarm) backlog() int {
	n := len(s.uplink.unsent)
	for _, l := range s.links {
		n += len(l.offers.entrusted)
	}
	return n
}

func (s *Swarm) takeBack(l *link) {
	s.uplink.unsent, l.offers.entrusted = append(s.uplink.unsent, l.offers.entrusted...), nil
}
