package swarm

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// conduct is what a peer's behaviour as a neighbour has earned it. It outlasts
// links, or a liar could start afresh by dialling again. Nothing here is proof,
// so nothing is passed on, and every penalty lapses.
type conduct struct {
	muted   time.Duration // until then, its offers are ignored
	strikes int           // times that it was muted
	owed    int           // pieces that it must deliver before its offers are relied on again
	allowed int           // requests at once, if not 0: one at first for a follower that may lie, one after a strike, and one more for each sound piece since
	waste   int           // bytes of its recipes that failed, less an eighth of its pieces

	banned   time.Duration // until then, it gets no link
	offences int           // times that it was banned

	served       int64 // bytes of pieces that it has asked for
	given, taken int64 // bytes of pieces; see takers.go

	troubled  time.Duration // paces the disk reads that it causes
	troubling bool          // one of them is under way
}

// strike ignores a peer's offers for a while, twice as long each time. It is
// still served, since it may only be slow.
func (s *Swarm) strike(l *link) {
	c := &s.contacts[l.peer]
	if s.now < c.muted {
		return
	}
	c.strikes++
	c.muted, c.owed = s.now+backoff(time.Second, c.strikes), 4<<min(c.strikes, 4)
	c.allowed = 1
	if l.dialed && s.hasChoice() {
		c.shunned = max(c.shunned, s.now+shunFor)
	}
}

// weigh strikes a neighbour that keeps sending recipes that fail. The fault may lie in this peer's old
// copy, but the downlink is still better spent on the others. wasted is negative for a piece that came cheaply.
func (s *Swarm) weigh(l *link, wasted int) {
	c, most := &s.contacts[l.peer], 3*s.job.Layout.PieceSize()
	if c.waste = min(max(c.waste+wasted, 0), most); c.waste == most && wasted > 0 {
		s.strike(l)
	}
}

func (s *Swarm) muted(l *link) bool { return s.now < s.contacts[l.peer].muted }

// reliable reports whether a neighbour's offer is a reason to look no further.
// Anyone can dial in and promise, so an inbound link must first deliver something.
func (s *Swarm) reliable(l *link) bool { return s.heeds(l) && s.delivers(l) }

// delivers reports whether a neighbour has been answering requests in good time.
func (s *Swarm) delivers(l *link) bool {
	proven := (l.dialed || l.stream.latency > 0) && s.contacts[l.peer].owed == 0
	return proven && !s.muted(l) && !s.late(l)
}

// late reports whether a neighbour takes much longer to answer than the quickest does. Where peers may lie,
// one that has never answered has only a few round trips to begin, since any peer serves a newcomer's first requests at once.
func (s *Swarm) late(l *link) bool {
	f := &l.stream
	unproven := s.job.Declaration.Byzantine && f.latency == 0 && len(f.requests) > 0
	if unproven && s.now-f.moved > max(s.Allowing(hedgeAfter), 2*s.pulls.quickest, 2*s.pulls.echo) {
		return true
	}
	tolerated := sluggish
	if f.Rate*8*usualLinks < s.pulls.bestFed || s.now-f.moved > s.Hasten(sluggish) { // or else the wait is only a queue
		tolerated = s.Hasten(sluggish)
	}
	return f.lag(s.now) >= max(s.Allowing(tolerated), 4*s.pulls.quickest)
}

// ban ends a link on which came something that no honest peer sends.
func (s *Swarm) ban(l *link) {
	c := &s.contacts[l.peer]
	c.banned = s.now + shunFor<<min(c.offences, 4)
	c.offences++
	s.strike(l)
	s.expel(l)
}

// unwelcome reports whether there is to be no new link with a peer.
func (s *Swarm) unwelcome(peer int) bool {
	return peer == s.self || s.isMember(peer) && s.view.Ledger.Convicted(peer) || s.now < s.contacts[peer].banned
}

// forged reports whether no honest neighbour would have sent a piece with this root.
// Where members are trusted, a follower holds only what one of them has signed, and signed roots differ only after a damaged read.
func (s *Swarm) forged(l *link, i int, root dataset.Hash) bool {
	v := s.view
	if v.Attested() && !s.isMember(l.peer) {
		return !v.Doubted(i) && !v.Retrying(i) && !v.Backed(i, root)
	}
	return s.onlySettled(i) && v.Sure(i) && root != v.Truth(i)
}

// mayLead reports whether to believe a neighbour that says that it is ahead. That sets a member's deadline for
// its reads, and has a follower dial more links. So where followers may lie, one must first have delivered, and only followers believe it.
func (s *Swarm) mayLead(l *link) bool {
	return !s.job.Declaration.Byzantine || s.isMember(l.peer) || s.heeds(l) && s.contacts[l.peer].given > 0 && s.delivers(l)
}

// idles reports whether, where nodes may lie, a neighbour is unlikely to pass a piece on. It has
// given nothing, although it has had a newcomer's allowance, owes an answer, or claims to have everything.
func (s *Swarm) idles(l *link) bool {
	return s.job.Declaration.Byzantine && s.contacts[l.peer].given == 0 && (l.finished || s.debt(l, 0) >= 0 || s.late(l))
}

// onlySettled reports whether an honest peer passes a piece on only once it is settled.
func (s *Swarm) onlySettled(i int) bool {
	return s.job.Rule == job.Seal || s.view.Kind(i) == verify.Quorum
}

// onBad reads a piece back because a neighbour complains of it. Each may cause one such
// read at a time, and about twenty a second.
func (s *Swarm) onBad(l *link, i int) bool {
	if i >= s.view.Pieces() {
		return false
	}
	if c := &s.contacts[l.peer]; !c.troubling && c.troubled <= s.now && s.view.Held().Has(i) {
		c.troubling, c.troubled = true, max(c.troubled, s.now-time.Second)+50*time.Millisecond
		s.store.Load(i, func([]byte) { c.troubling = false })
	}
	return true
}
