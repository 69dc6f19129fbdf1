package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Nobody can finish before the last read has left its reader. So each member works out when its own reads will be out,
// from its rates so far, whether its link, its disk or its way to the vault sets those. One that would be late hands
// batches of reads to any neighbour that says an earlier time. That neighbour reads them on its own credit, or refuses.
// It may hand reads on in turn, so the work spreads until all are in time, or equally late.
//
// Reads move only away from a member that is known to be slower or more loaded than the others (surplus). A move is a transfer, and
// costs nothing. Whatever could pay for a piece twice, here or in a repeated request, must first pass WorthPayingTwice.

const batchBytes = 32 << 20

// A favour is a batch of reads that a neighbour has been handed.
type favour struct {
	link     *link
	pieces   []int // that nobody has offered yet
	accepted bool
	until    time.Duration // when they are overdue
}

// delegate follows up the batches that are out, and hands out more.
func (s *Swarm) delegate(elapsed time.Duration) {
	r, horizon := &s.reading, s.horizon()
	// Whatever the rates say, a wait is likely to go on for as long again. This member's own waits for a processor do not count.
	out := s.view.Progress().FromVault - int64(s.bytesIn(s.backlog()))
	if r.stuck += min(elapsed, step.TickEvery); out > r.out+int64(s.bytesIn(1))/2 || s.advice.Unread()+s.backlog() == 0 {
		r.stuck, r.out = 0, out
	}
	due := max(s.due(0), r.stuck)
	s.reviewFavours()
	surplus, slow := 0, false
	if due > horizon && s.speeds.top > 0 && !s.job.Rule.Signed() {
		surplus, slow = s.surplus()
	}
	if r.late += elapsed; surplus <= 0 {
		r.late = 0
	}
	if r.late < max(3*briskBeat/2, s.leisure())+max(s.patience-usualPatience, 0) {
		return
	}
	work, size := s.advice.Unread()+s.backlog(), s.job.Layout.PieceSize()
	helpers := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return !s.mayHelp(l) })
	slices.SortStableFunc(helpers, func(a, b *link) int { return cmp.Compare(a.due, b.due) })
	for _, l := range helpers {
		excess := int(float64(work) * (1 - max(horizon, l.due).Seconds()/due.Seconds()))
		if excess <= 0 || surplus <= 0 {
			return
		}
		count := min(excess/4+1, surplus, s.view.Pieces()/s.job.Peers/8+1, max(batchBytes/size, 1), wire.MaxWant)
		pieces := s.advice.Shed(count)
		if len(pieces) == 0 && slow && s.WorthPayingTwice(max(r.stuck, min(r.late, due)/2)) {
			if pieces = s.advice.ShedBegun(count); len(pieces) == 0 {
				pieces = s.giveUpUnsent(count)
			}
		}
		if len(pieces) == 0 {
			return
		}
		s.keepForAnswer(l)
		s.send(l, &wire.Delegate{Pieces: slices.Clone(pieces), Due: int(due.Milliseconds())})
		r.favours = append(r.favours, favour{link: l, pieces: pieces, until: s.now + s.Allowing(stuckAfter)})
		s.contacts[l.peer].delegated, surplus = s.now+briskBeat, surplus-len(pieces)
		due, work = due*time.Duration(max(work-len(pieces), 1))/time.Duration(work), max(work-len(pieces), 1)
	}
}

// surplus is how many reads this member may hand on, and whether it is known to be much slower than others. Being late shows
// neither, since in a fleet that is short of processors or disks everybody is late. A link that has reached a limit at under half a
// neighbour's does. Otherwise the member keeps an even part, less twice what it has fallen behind the average member.
func (s *Swarm) surplus() (pieces int, slow bool) {
	if (s.flow.Full() || s.flow.Narrow()) && 2*s.flow.Uplink() < s.speeds.top {
		return s.view.Pieces(), true
	}
	p, members := s.view.Progress(), 0.0
	for peer := range s.job.Peers {
		if !s.advice.Suspect(peer) {
			members++
		}
	}
	// No node can gain more than all the members have read, so the average member has read at least its part of that.
	read, average := float64(p.FromVault), s.gained()/members
	even := float64(p.FromVault+p.FromPeers+s.job.Layout.Bytes()-p.HeldBytes) / members
	kept := even*33/32 + s.bytesIn(1) - 2*max(average-read, 0)
	return s.advice.Unread() - int((kept-read)/s.bytesIn(1)), slower(read+s.bytesIn(1), average)
}

// gained is the bytes by which the furthest node is ahead of where this one began.
func (s *Swarm) gained() float64 {
	p := s.view.Progress()
	return float64(p.FromPeers+p.FromVault) + s.bytesIn(s.Furthest()-p.Held)
}

func (s *Swarm) bytesIn(pieces int) float64 {
	return float64(pieces) * float64(s.job.Layout.Bytes()) / float64(max(s.view.Pieces(), 1))
}

// WorthPayingTwice reports whether to give up waiting for a piece that may have been paid for. Once the wait has lasted as long as
// the rest of the job will, that piece is likely to be the last. The rest is timed at the pace that the fleet has really kept, so
// whatever slows everybody down stretches both sides alike. No wait is longer than the patience, and a short patience cuts none short.
func (s *Swarm) WorthPayingTwice(waited time.Duration) bool {
	rest := seconds(s.bytesIn(max(s.view.Pieces()-s.Furthest()-1, 0)), s.gained()/max(s.now, 1).Seconds())
	return waited > min(rest, usualPatience)+max(s.patience-usualPatience, 0)
}

// giveUpUnsent returns some pieces that have not left this member, and leaves them for another to read and send.
func (s *Swarm) giveUpUnsent(count int) (pieces []int) {
	r := &s.relay
	for n := 0; n < len(s.links) && len(r.unsent) == 0; n++ {
		s.takeBack(s.links[n])
	}
	for last := len(r.unsent) - 1; last >= 0 && len(pieces) < count && !r.sent.Has(r.unsent[last]); last-- {
		pieces, r.unsent = append(pieces, r.unsent[last]), r.unsent[:last]
	}
	slices.Sort(pieces)
	return slices.Compact(pieces)
}

// keepForAnswer keeps a link open until an acceptance has had time to cross it. If that were lost, both ends would read the batch.
func (s *Swarm) keepForAnswer(l *link) {
	c := &s.contacts[l.peer]
	c.leased = max(c.leased, s.now+stuckAfter)
}

// mayHelp reports whether a neighbour may be handed reads now. Liars choose whom they dial, but not who dials them.
func (s *Swarm) mayHelp(l *link) bool {
	c := &s.contacts[l.peer]
	return l.briefed && !l.open && !l.finished && !s.shuns(l) && l.due > 0 && s.now >= c.delegated && s.now-l.heard < 5*beatEvery/2 && !s.advice.Suspect(l.peer) &&
		(!s.job.Declaration.Byzantine || c.out != nil && s.reliable(c.out) && c.given > 0)
}

// reviewFavours takes back the reads that a neighbour may have dropped, and asks no more of it for a while. An honest neighbour
// that is still linked has not dropped them: if it is late, it hands them on as it would its own.
func (s *Swarm) reviewFavours() {
	r := &s.reading
	for n := range r.favours {
		f := &r.favours[n]
		f.pieces = slices.DeleteFunc(f.pieces, func(i int) bool {
			return s.view.Held().Has(i) && !s.pulls.fresh.Has(i) || slices.ContainsFunc(s.links, func(l *link) bool { return l.have.Has(i) })
		})
		overdue := (f.link.closed || s.job.Declaration.Byzantine) && s.WorthPayingTwice(s.now-f.until)
		if len(f.pieces) > 0 && (overdue || f.link.closed && !f.accepted || s.advice.Suspect(f.link.peer)) {
			s.reclaim(f, lease)
		}
	}
	r.favours = slices.DeleteFunc(r.favours, func(f favour) bool { return len(f.pieces) == 0 })
}

func (s *Swarm) reclaim(f *favour, rest time.Duration) {
	c := &s.contacts[f.link.peer]
	c.delegated = max(c.delegated, s.now+rest)
	s.advice.Reclaim(f.pieces)
	for _, i := range f.pieces {
		if s.relay.on && s.pulls.fresh.Has(i) {
			s.relay.unsent = append(s.relay.unsent, i)
		}
	}
	f.pieces = nil
}

func (s *Swarm) onDelegate(l *link, m *wire.Delegate) bool {
	switch {
	case l.open || len(m.Pieces) > 0 && slices.Max(m.Pieces) >= s.view.Pieces():
		return false
	case m.Answer != wire.Unanswered:
		s.onReply(l, m)
	case s.priceWith(len(m.Pieces)) > time.Duration(m.Due)*time.Millisecond || !s.advice.Adopt(m.Pieces):
		s.send(l, &wire.Delegate{Pieces: m.Pieces, Answer: wire.Refused})
	default:
		for n := range s.reading.favours { // pieces that have come back are no longer a helper's
			f := &s.reading.favours[n]
			f.pieces = slices.DeleteFunc(f.pieces, func(i int) bool { return slices.Contains(m.Pieces, i) })
		}
		for _, i := range m.Pieces {
			if s.offered.Has(i) { // there is nothing to read, but it may not have left the region
				s.Export(i)
			}
		}
		s.keepForAnswer(l)
		s.send(l, &wire.Delegate{Pieces: m.Pieces, Answer: wire.Accepted})
	}
	return true
}

func (s *Swarm) onReply(l *link, m *wire.Delegate) {
	for n := range s.reading.favours {
		switch f := &s.reading.favours[n]; {
		case f.link != l || f.accepted || len(f.pieces) == 0 || !slices.Contains(m.Pieces, f.pieces[0]):
		case m.Answer == wire.Refused:
			s.reclaim(f, 2*briskBeat)
		default:
			f.accepted, f.until = true, s.now+s.horizon()+min(l.due, s.horizon())/2+s.Allowing(s.Hasten(sluggish))+2*l.echo
		}
	}
}
