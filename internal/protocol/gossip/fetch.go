package gossip

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// This file asks for the notes that neighbours have offered, from one link at a time, and hands them in.

// A reservation says that other links need not be asked for a series' next note just yet. It ends with its link.
type reservation struct {
	link *link
	at   time.Duration
}

type request struct {
	id   wire.NoteID
	at   time.Duration
	full bool // with every root spelt out
	late bool // it has narrowed the window already
}

// supplies reports whether a link is asked for anything. A member waits on no follower for a note.
func (g *Gossip) supplies(l *link) bool { return !l.open || g.View.Follows() }

// ask fills a link's window: with evidence and farewells first, and then with claims from where it left off.
func (g *Gossip) ask(l *link) {
	if slices.Max(l.pending) == 0 {
		return
	}
	room, words := g.Links.Scaled(l.window, 2)-len(l.asked), len(l.pending)
	front := min(2*g.job.Peers/64+1, words)
	spare := g.sparesClaims() || g.endorsing > 0 && g.seeksEndorsement() && l.pending.Count(g.job.Peers, 2*g.job.Peers) > 0 && !g.View.Concluded()
	var ids []wire.NoteID
	for n := 0; n < words && len(ids) < room; n++ {
		w := n
		if n >= front {
			l.cursor = (l.cursor + 1) % (words - front)
			w = front + l.cursor
		}
		for series := range bitset.Members(w, l.pending[w]&^g.ahead[w]) {
			id := g.next(series)
			switch {
			case id.Seq >= int(l.theirs[series]) || g.useless(id):
				l.pending.Remove(series)
			case len(ids) >= room || spare && id.Kind == wire.ClaimsNote || !g.due(l, id) || g.reserved(l, series):
			case g.Retired != nil && !g.View.Complete() && g.Retired(id.Peer): // it would be refused, which ends the link
				l.pending.Remove(series)
			default:
				ids = append(ids, id)
				l.asked = append(l.asked, request{id: id, at: g.now})
				g.fetching[series] = reservation{l, g.now}
			}
		}
	}
	if len(ids) > 0 {
		// Each new link spells the roots out again, which is most of what a batch weighs.
		// A full downlink does without, and fetches twice the few batches that it cannot complete.
		g.send(l, &wire.WantNotes{Brief: g.Links.Congested() && g.misses < 0.4, IDs: ids})
	}
}

// useless reports whether a note will never be worth fetching.
func (g *Gossip) useless(id wire.NoteID) bool {
	if id.Kind == wire.FarewellNote {
		return !g.seeksEndorsement() && !g.IsPartner(id.Peer)
	}
	return !g.View.HasClaims() || g.View.Ledger.Convicted(id.Peer) || id.Kind == wire.EvidenceNote && id.Peer == g.View.Self
}

// due reports whether a note would be taken if it came now, and is not on its way from this link.
func (g *Gossip) due(l *link, id wire.NoteID) bool {
	switch v := g.View; {
	case id.Kind == wire.ClaimsNote && !v.Ledger.HasRoom(id.Peer), id.Kind == wire.EvidenceNote && !v.Hears(l.peer, id.Peer):
		return false
	}
	return !slices.ContainsFunc(l.asked, func(r request) bool { return r.id == id })
}

// reserved reports whether to leave a note to the link that it was last asked of. That lasts only a few
// times as long as this link would take, and a link that keeps others waiting loses its say.
func (g *Gossip) reserved(l *link, series int) bool {
	r := g.fetching[series]
	if r.link == nil || r.link.window == 1 && l.latency < noteTimeout/4 {
		return false
	}
	if r.link.peer == step.Follower && r.link.latency == 0 { // any number of them may promise notes, and give none
		return g.now-r.at < max(step.TickEvery, 2*l.latency)
	}
	return g.now-r.at < max(g.Links.Allowing(noteTimeout), 4*l.latency)
}

// expire slows down a link that is late with its answers.
func (g *Gossip) expire(l *link) {
	for n, r := range l.asked {
		if g.now-r.at >= g.Links.Allowing(noteTimeout) && !r.late {
			l.asked[n].late, l.window = true, max(l.window/2, 1)
		}
	}
	l.asked = slices.DeleteFunc(l.asked, func(r request) bool { return g.now-r.at > giveUpAfter })
}

// onNote hands in a note that was asked for, and is still lacking.
func (g *Gossip) onNote(l *link, id wire.NoteID, m wire.Message) bool {
	at := slices.IndexFunc(l.asked, func(r request) bool { return r.id == id })
	if at < 0 {
		return true
	}
	r, series := l.asked[at], g.series(id)
	l.asked = slices.Delete(l.asked, at, at+1)
	if !r.late {
		l.window = min(l.window+1, maxWindow)
	}
	l.latency = cmp.Or(l.latency, g.now-r.at)
	l.latency += (g.now - r.at - l.latency) / 8
	if g.fetching[series].link == l {
		g.fetching[series] = reservation{}
	}
	sound := true
	if c, ok := m.(*wire.Claims); ok && g.next(series) == id {
		sound = g.onClaims(l, r, c)
	} else if g.next(series) == id {
		sound = g.Notary.Note(l.peer, m)
	}
	if sound && len(l.asked) <= g.Links.Scaled(l.window, 2)/2 {
		g.ask(l)
	}
	return sound
}

func (g *Gossip) onClaims(l *link, r request, m *wire.Claims) bool {
	c := g.View.Ledger.Expanded(m)
	unfamiliar := func(c wire.Claim) bool {
		return c.Short || c.Piece < g.View.Pieces() && len(g.View.Ledger.Tallies(c.Piece)) == 0
	}
	if g.misses *= 15.0 / 16; !r.full && slices.ContainsFunc(c.Claims, unfamiliar) {
		g.misses += 1.0 / 16
	}
	switch {
	case g.Notary.Note(l.peer, c):
		if g.backlog(l) > maxWindow && g.next(g.series(r.id)) != r.id {
			g.admitted = g.now
		}
	case r.full || !slices.ContainsFunc(m.Claims, func(c wire.Claim) bool { return c.Short }):
		return false
	default: // the sender may have been wrong about which roots are known here
		l.asked = append(l.asked, request{id: r.id, at: g.now, full: true})
		g.fetching[g.series(r.id)] = reservation{l, g.now}
		g.send(l, &wire.WantNotes{Full: true, IDs: []wire.NoteID{r.id}})
	}
	return true
}
