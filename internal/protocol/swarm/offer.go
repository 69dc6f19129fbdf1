package swarm

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/place"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// offers is what this peer has yet to tell one neighbour.
//
// Near neighbours hear of every piece. One in another site hears only of the
// pieces that this peer exports, unless it asks for more, so that a piece
// crosses to each site about once.
type offers struct {
	wide      bool          // it hears of everything
	exporting bool          // it is this peer's importer in its region or site
	plain     []int         // pieces to announce
	fresh     []int         // and to announce as new to its site
	since     time.Duration // when the oldest of those was queued
	held      []int         // pieces that it asked for, and has not earned; see takers.go
	entrusted []int         // exports that it alone is to fetch; see relay.go
	carried   time.Duration // when it was last given one, or served

	// What this peer held already is listed a part at a time. These count the words of that set, and of the exports, that are left.
	unlisted, unexported int
	clogged              bool // the link's queue is long, so the next part waits
}

// Export makes it this peer's task to send a piece abroad, now or once it is held.
func (s *Swarm) Export(i int) {
	if s.pulls.fresh.Has(i) {
		return
	}
	s.pulls.onward.Add(i)
	s.uplink.noteRead(i)
	if s.pulls.fresh.Add(i); s.relay.on {
		s.relay.routed.Add(i)
		s.relay.unsent = append(s.relay.unsent, i)
	}
	s.offerAbroad(i)
}

func (s *Swarm) offerAbroad(i int) {
	for _, l := range s.links {
		if l.offers.exporting && s.offered.Has(i) {
			s.queueOffer(l, i)
		}
	}
}

// exportsTo returns the pieces that this peer is to send to an importer.
func (s *Swarm) exportsTo(l *link) bitset.Set {
	if l.stripe != nil {
		return l.stripe
	} else if l.distance == place.OtherSite {
		return s.pulls.onward
	}
	return s.pulls.fresh
}

// readIn reports whether a piece's quorum has readers enough in a region to need no import.
func (s *Swarm) readIn(i int, region string) bool {
	if s.view.Kind(i) != verify.Quorum {
		return false
	}
	local := 0
	for rank, peer := range s.view.Order.Readers(i) {
		if rank >= s.view.Ledger.Table.Quiet() {
			break
		}
		if s.members[peer].Region == region && !s.advice.Suspect(peer) {
			local++
		}
	}
	return local >= 4
}

// Changed offers a piece to the neighbours, or withdraws it, and reports whether either was due.
func (s *Swarm) Changed(i int) bool {
	s.pulls.unlocked = s.pulls.unlocked || s.view.Wanted().Has(i)
	if s.view.Attested() {
		s.open.claimed.Put(i, s.view.Sure(i) || len(s.view.Ledger.Tallies(i)) > 0)
	}
	relayed := s.view.Relayed().Has(i)
	if relayed == s.offered.Has(i) {
		return false
	}
	s.offered.Put(i, relayed)
	s.news = true
	for _, l := range s.links {
		if relayed && l.toCarry.Has(i) { // by whichever way it came
			s.carry(l, i)
		} else if relayed {
			s.queueOffer(l, i)
		} else if l.greeted {
			s.send(l, &wire.Lost{Piece: i})
		}
	}
	return true
}

func (s *Swarm) queueOffer(l *link, i int) {
	o := &l.offers
	// Whoever has the piece needs no word of it. Should it lose the piece, it says so.
	if !o.wide && !o.exporting || l.have.Has(i) {
		return
	}
	if len(o.plain)+len(o.fresh) == 0 {
		o.since = s.now
	}
	fresh := s.pulls.fresh.Has(i) || s.pulls.imported.Has(i)
	if fresh && l.dependent {
		fresh = s.dealtTo(l, i)
	}
	if l.remote() {
		fresh = o.exporting && s.exportsTo(l).Has(i) && (l.open || !s.readIn(i, s.members[l.peer].Region))
	}
	if fresh && !s.relay.routed.Has(i) {
		if o.fresh = append(o.fresh, i); l.remote() {
			s.contacts[l.peer].taken -= int64(s.job.Layout.PieceSize()) // an import is a service
		}
	} else if o.wide {
		o.plain = append(o.plain, i)
	}
}

func (s *Swarm) onWiden(l *link) {
	if l.offers.wide {
		return
	}
	l.offers.wide = true
	l.offers.unlisted = s.list(l, s.offered, len(s.offered))
	s.tell(l)
}

func (s *Swarm) startExporting(l *link) {
	if l.offers.exporting {
		return
	}
	l.offers.exporting = true
	l.offers.unexported = s.list(l, s.exportsTo(l), len(s.offered))
}

// list queues the offers in the last words of a set, as far as they come to listRuns, and returns how many words are left.
func (s *Swarm) list(l *link, set bitset.Set, left int) int {
	for runs := 0; left > 0 && runs < listRuns; left-- {
		w := len(set) - left
		for i := range bitset.Members(w, set[w]&s.offered[w]) {
			if s.queueOffer(l, i); beginsRun(l.offers.plain, i) || beginsRun(l.offers.fresh, i) {
				runs++
			}
		}
	}
	return left
}

// beginsRun reports whether a list ends in a piece, and not in the one before that too.
func beginsRun(list []int, i int) bool {
	n := len(list)
	return n > 0 && list[n-1] == i && (n == 1 || list[n-2] != i-1)
}

// listOn sends the next part, at each tick at which the link has room.
func (s *Swarm) listOn(l *link) {
	o := &l.offers
	if !o.clogged && o.unlisted+o.unexported > 0 {
		o.unlisted, o.unexported = s.list(l, s.offered, o.unlisted), s.list(l, s.exportsTo(l), o.unexported)
		s.tell(l)
	}
	o.clogged = false
}

// tellIfDue sends the offers that found no other message to travel with.
// A neighbour with no requests waiting here may have run dry, so it hears sooner.
func (s *Swarm) tellIfDue(l *link) {
	if len(l.offers.fresh) > 0 || s.now-l.offers.since >= tellAfter || s.now-l.stream.served > tellAfter {
		s.tell(l)
	}
}

func (s *Swarm) tell(l *link) {
	o := &l.offers
	s.sendHave(l, o.fresh, true)
	// A piece may have become an export since it was queued. Its plain offer would take the fresh one back.
	o.plain = slices.DeleteFunc(o.plain, func(i int) bool { _, fresh := slices.BinarySearch(o.fresh, i); return fresh })
	s.sendHave(l, o.plain, false)
	o.fresh, o.plain = emptied(o.fresh), emptied(o.plain)
}

// emptied keeps a small buffer for reuse, and lets a large one go.
func emptied(list []int) []int {
	if cap(list) > 1024 {
		return nil
	}
	return list[:0]
}

// sendHave sorts some pieces, and offers those that the neighbour may lack.
func (s *Swarm) sendHave(l *link, pieces []int, fresh bool) {
	slices.Sort(pieces)
	var runs []wire.Run
	for _, i := range pieces {
		switch last := len(runs) - 1; {
		case !s.offered.Has(i) || l.have.Has(i):
		case last >= 0 && runs[last].To >= i:
			runs[last].To = i + 1
		default:
			runs = append(runs, wire.Run{From: i, To: i + 1})
		}
	}
	for part := range slices.Chunk(runs, wire.MaxRuns) {
		s.send(l, &wire.Have{Fresh: fresh, Runs: part})
	}
}

func (s *Swarm) onWant(l *link, m *wire.Want) bool {
	if len(m.Pieces) > 0 { // or a liar could seem to be in need for ever, at no cost to its credit
		l.stream.served = s.now
	}
	s.tell(l)
	if len(m.Pieces) > 0 && slices.Max(m.Pieces) >= s.view.Pieces() || len(l.offers.held) > 2*maxRequests {
		return false
	}
	for _, i := range m.Pieces {
		if l.have.Has(i) { // it has no use for what it offers itself, and only wants the uplink busy
			if s.contacts[l.peer].given = 0; s.onlySettled(i) {
				continue
			}
		}
		l.offers.held = append(l.offers.held, i)
	}
	if s.serveEarned(l); len(l.offers.held) > 0 && s.takers.free {
		s.serveTakers()
	}
	s.news = s.news || len(l.offers.held) > 0
	return true
}
