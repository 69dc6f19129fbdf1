package swarm

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A member with a slow uplink cannot afford to send what it read to several neighbours and to every region. It offers
// each such piece as fresh to one faster neighbour only, in any region: its carrier, which exports it as if it had read it.
// Its plain offers stand, so a piece that a carrier loses is still to be had.

// relay is the pieces that this member has yet to get out.
type relay struct {
	on     bool       // it has carriers take them further
	thin   bool       // and has uplink for nothing else; see wire.Heartbeat
	unsent []int      // while on, the exports that no carrier has been given
	sent   bitset.Set // the exports that have left for another site, or for anywhere if there is only one
	routed bitset.Set // the exports that go by a carrier
}

// carrier reports whether a neighbour would pass a piece on sooner than this member can. A follower exports nothing.
func (s *Swarm) carrier(l *link) bool {
	return l.briefed && !l.dependent && (!l.remote() || !l.open && !s.regional) && !l.thin && !l.finished && slower(s.sendRate(), l.up) && !s.muted(l)
}

// burdened reports whether one copy of this member's reads takes a part of the job that matters. In a large fleet it seldom does.
func (s *Swarm) burdened() bool {
	const part = 1.0 / 64
	return s.speeds.top/float64(s.job.Peers) > part*s.sendRate()
}

// carries ranks the carriers.
func (l *link) carries() float64 {
	if l.remote() {
		return l.up / farCost
	}
	return l.up
}

// sendRate is the bytes a second that this member can pass on. A disk that holds up its own copy holds up those too.
func (s *Swarm) sendRate() float64 {
	if s.uplink.writing > diskQueue {
		return min(s.flow.Uplink(), s.flow.Down.Best)
	}
	return s.flow.Uplink()
}

// diskQueue is how many pieces wait for the disk, on average, when that is slower than the link.
const diskQueue = 6

// carry takes on a piece that a neighbour entrusted, and gives it a receipt.
func (s *Swarm) carry(l *link, i int) {
	l.toCarry.Remove(i)
	l.fresh.Remove(i)
	s.send(l, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
	switch {
	case s.relay.routed.Has(i): // it has come back, since two members each took the other for the faster
		s.relay.routed.Remove(i)
		s.offerAbroad(i)
	case !s.job.Declaration.Byzantine || s.view.Order.First(i) == l.peer: // a liar could call anything its own, to run up the bill between regions
		s.Export(i)
	}
}

func (s *Swarm) noteSent(l *link, i int) {
	if s.pulls.fresh.Has(i) && (l.remote() || s.OneSite()) {
		s.relay.sent.Add(i)
	}
}

// tendRelay is called at each tick.
func (s *Swarm) tendRelay(elapsed time.Duration) {
	r, u := &s.relay, &s.uplink
	u.writing += (float64(s.view.Writing()) - u.writing) * min(elapsed, step.TickEvery).Seconds() // one long wait for a processor is no slow disk
	s.watchDisk()
	slowDisk := u.writing > diskQueue && (s.burdened() || s.job.Layout.PieceSize() > wire.LongPiece) // short pieces also queue for a processor
	s.setRelay(!s.view.Follows() && ((s.flow.Full() || s.flow.Narrow()) && s.burdened() || slowDisk) && slices.ContainsFunc(s.links, s.carrier))
	s.entrust()
	strain := s.timeToSend().Seconds() / s.horizon().Seconds()
	thin := r.on && (s.backlog() > 1 && strain > 0.6 || r.thin && strain > 0.35 || u.writing > diskQueue && !s.view.Complete() && (!u.diskBound || s.lame(s.self)))
	if thin != r.thin {
		r.thin = thin
		s.beatAll()
	}
}

// setRelay withdraws the fresh offers from all neighbours, or makes them again.
func (s *Swarm) setRelay(on bool) {
	r := &s.relay
	if r.on == on {
		return
	}
	r.on = on
	for _, l := range s.links {
		s.takeBack(l)
	}
	moved := r.unsent
	if r.unsent = nil; on {
		moved = slices.DeleteFunc(slices.Collect(s.pulls.fresh.All()), func(i int) bool { return r.sent.Has(i) || r.routed.Has(i) })
		r.unsent = slices.Clone(moved)
	}
	for _, i := range moved {
		r.routed.Put(i, on)
	}
	for _, l := range s.links {
		if on && (l.offers.wide || l.offers.exporting) {
			s.sendHave(l, moved, false)
		}
		for n := 0; !on && n < len(moved); n++ {
			s.queueOffer(l, moved[n])
		}
	}
}

// entrust keeps each of the fastest carriers supplied with a few pieces, so the quick carry more.
func (s *Swarm) entrust() {
	r, best := &s.relay, 0.0
	if !r.on {
		return
	}
	for _, l := range s.links {
		if s.carrier(l) {
			best = max(best, l.carries())
		}
	}
	for _, l := range s.links {
		o := &l.offers
		o.entrusted = slices.DeleteFunc(o.entrusted, l.have.Has)
		if !s.carrier(l) || len(o.entrusted) > 0 && l.takes == 0 && s.now-o.carried > s.Allowing(sluggish) {
			s.takeBack(l)
			continue
		} else if slower(l.carries(), best) {
			continue
		}
		few := 3 + int(s.sendRate()*(2*l.echo+briskBeat/2).Seconds())/s.job.Layout.PieceSize()
		for n := len(r.unsent); n > 0 && len(o.entrusted) < few; n-- {
			i := r.unsent[0]
			if r.unsent = r.unsent[1:]; !s.offered.Has(i) {
				r.unsent = append(r.unsent, i)
				continue
			} else if l.have.Has(i) && s.OneSite() {
				continue
			}
			s.tell(l) // a plain offer that came later would take the fresh one back
			s.send(l, &wire.Have{Fresh: true, Carry: true, Runs: []wire.Run{{From: i, To: i + 1}}})
			o.entrusted, o.carried = append(o.entrusted, i), s.now
		}
	}
}

// backlog is how many exports have yet to reach a carrier.
func (s *Swarm) backlog() int {
	n := len(s.relay.unsent)
	for _, l := range s.links {
		n += len(l.offers.entrusted)
	}
	return n
}

// timeToSend is how long the uplink needs for one copy of each piece that this member has yet to get out.
func (s *Swarm) timeToSend() time.Duration {
	if s.sendRate() == 0 {
		return 0
	}
	return seconds(float64((s.advice.Unread()+s.backlog())*s.job.Layout.PieceSize()), s.sendRate())
}

// backlogged reports whether further reads would only wait for the uplink. While they are unread, another member can take them over.
func (s *Swarm) backlogged() bool {
	return s.relay.on && s.backlog() > 4+int(s.sendRate()*min(s.horizon()/2, 700*time.Millisecond).Seconds())/s.job.Layout.PieceSize()
}

func (s *Swarm) takeBack(l *link) {
	s.relay.unsent, l.offers.entrusted = append(s.relay.unsent, l.offers.entrusted...), nil
}
