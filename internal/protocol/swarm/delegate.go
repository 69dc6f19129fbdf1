package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/wire"
)

// Nobody can finish before the last read has left its reader. So each member works out when its own reads will be out,
// from its rates so far, whether its link, its disk or its way to the vault sets those. One that would be late hands
// batches of reads to any neighbour that says an earlier time. That neighbour reads them on its own credit, or refuses.
// It may hand reads on in turn, so the work spreads until all are in time, or equally late.

const batchBytes = 32 << 20

// A favour is a batch of reads that a neighbour has been handed.
type favour struct {
	peer   int
	pieces []int         // that nobody has offered yet
	asked  *link         // on which the answer is awaited, until it has come
	until  time.Duration // when they are taken back
}

// delegate follows up the batches that are out, and hands out more.
func (s *Swarm) delegate(elapsed time.Duration) {
	r, horizon, due := &s.reading, s.horizon(), s.due(0)
	s.reviewFavours()
	// Busy disks stall by turns. A member that keeps up with the fastest is then no later than its neighbours, whatever they last said.
	diskSetsPace := s.uplink.writing > diskQueue/4 && 2*s.view.Progress().Held > s.Furthest()
	if r.late += elapsed; due <= horizon || diskSetsPace || s.speeds.top == 0 || s.job.Rule.Signed() {
		r.late = 0
	}
	if r.late < 3*briskBeat/2+max(s.patience-usualPatience, 0) {
		return
	}
	work, size := s.advice.Unread()+s.backlog(), s.job.Layout.PieceSize()
	helpers := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return !s.mayHelp(l) })
	slices.SortStableFunc(helpers, func(a, b *link) int { return cmp.Compare(a.due, b.due) })
	for _, l := range helpers {
		excess := int(float64(work) * (1 - max(horizon, l.due).Seconds()/due.Seconds()))
		if excess <= 0 {
			return
		}
		count := min(excess/4+1, s.view.Pieces()/s.job.Peers/8+1, max(batchBytes/size, 1), wire.MaxWant)
		pieces := s.advice.Shed(count)
		if len(pieces) == 0 && s.overdue(due) {
			if pieces = s.advice.ShedBegun(count); len(pieces) == 0 {
				pieces = s.giveUpUnsent(count)
			}
		}
		if len(pieces) == 0 {
			return
		}
		s.send(l, &wire.Delegate{Pieces: slices.Clone(pieces), Due: int(due.Milliseconds())})
		r.favours = append(r.favours, favour{peer: l.peer, pieces: pieces, asked: l, until: s.now + s.Allowing(stuckAfter)})
		s.contacts[l.peer].delegated = s.now + briskBeat
		due, work = due*time.Duration(max(work-len(pieces), 1))/time.Duration(work), max(work-len(pieces), 1)
	}
}

// WorthPayingTwice reports whether to give up waiting for a piece that has been paid for. Once the wait has lasted as long as the
// rest of the job will, that piece is likely to be the last. The rest is timed at the pace that the fleet has really kept, so
// whatever slows everybody down stretches both sides alike. No wait is longer than the patience.
func (s *Swarm) WorthPayingTwice(waited time.Duration) bool {
	p, size := s.view.Progress(), s.job.Layout.Bytes()/int64(max(s.view.Pieces(), 1))
	gained := p.FromPeers + p.FromVault + int64(s.Furthest()-p.Held)*size
	rest := seconds(float64(int64(max(s.view.Pieces()-s.Furthest()-1, 0))*size), float64(gained)/max(s.now, 1).Seconds())
	return waited > min(rest+max(s.patience-usualPatience, 0), s.patience)
}

// overdue reports whether this member is so late that pieces which it has paid for are worth reading again.
// Only near the end do they hold anybody up. Before that, a stalled disk or link has time to recover.
func (s *Swarm) overdue(due time.Duration) bool {
	return due > 2*s.horizon()+settleIn/2 && s.reading.late > settleIn && 4*s.Furthest() > 3*s.view.Pieces()
}

// giveUpUnsent returns some pieces that have not left this member, and leaves them for another to read and send.
func (s *Swarm) giveUpUnsent(count int) (pieces []int) {
	r := &s.relay
	for last := len(r.unsent) - 1; last >= 0 && len(pieces) < count && !r.sent.Has(r.unsent[last]); last-- {
		pieces, r.unsent = append(pieces, r.unsent[last]), r.unsent[:last]
	}
	slices.Sort(pieces)
	return slices.Compact(pieces)
}

// mayHelp reports whether a neighbour may be handed reads now. Liars choose whom they dial, but not who dials them.
func (s *Swarm) mayHelp(l *link) bool {
	c := &s.contacts[l.peer]
	return l.briefed && !l.open && !l.finished && !s.shuns(l) && l.due > 0 && s.now >= c.delegated && s.now-l.heard < 5*beatEvery/2 && !s.advice.Suspect(l.peer) &&
		(!s.job.Declaration.Byzantine || c.out != nil && s.reliable(c.out) && c.given > 0)
}

// reviewFavours takes back the reads that have not shown up in time, and asks no more of that neighbour for a while.
func (s *Swarm) reviewFavours() {
	r := &s.reading
	for n := range r.favours {
		f := &r.favours[n]
		f.pieces = slices.DeleteFunc(f.pieces, func(i int) bool {
			return s.view.Held().Has(i) && !s.pulls.fresh.Has(i) || slices.ContainsFunc(s.links, func(l *link) bool { return l.have.Has(i) })
		})
		if len(f.pieces) > 0 && (s.now > f.until || f.asked != nil && f.asked.closed || s.advice.Suspect(f.peer)) {
			s.reclaim(f, lease)
		}
	}
	r.favours = slices.DeleteFunc(r.favours, func(f favour) bool { return len(f.pieces) == 0 })
}

func (s *Swarm) reclaim(f *favour, rest time.Duration) {
	c := &s.contacts[f.peer]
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
		s.send(l, &wire.Delegate{Pieces: m.Pieces, Answer: wire.Accepted})
	}
	return true
}

func (s *Swarm) onReply(l *link, m *wire.Delegate) {
	for n := range s.reading.favours {
		switch f := &s.reading.favours[n]; {
		case f.asked != l || len(f.pieces) == 0 || !slices.Contains(m.Pieces, f.pieces[0]):
		case m.Answer == wire.Refused:
			s.reclaim(f, 2*briskBeat)
		default:
			f.asked, f.until = nil, s.now+s.horizon()+min(l.due, s.horizon())/2+s.Allowing(s.Hasten(sluggish))+2*l.echo
		}
	}
}
