package protocol

import (
	"time"

	"mete/internal/job"
)

// conduct is what a peer's behaviour as a neighbour has earned it. It outlasts
// links, or a liar could start afresh by dialling again. Nothing here is proof,
// so nothing is passed on, and every penalty lapses.
type conduct struct {
	muted   time.Duration // until then, its offers are ignored
	strikes int           // times that it was muted
	owed    int           // pieces that it must deliver before its offers are relied on again

	banned   time.Duration // until then, it gets no link
	offences int           // times that it was banned
	arrivals int           // times that it has dialled in

	troubled  time.Duration // paces the disk reads that it causes
	troubling bool          // one of them is under way
	evasions  int           // calls to open a root that it has not answered
}

// strike ignores a peer's offers for a while, twice as long each time. It is
// still served, since it may only be slow.
func (p *Peer) strike(l *link) {
	c := &p.mesh.contacts[l.peer]
	if p.now < c.muted {
		return
	}
	c.strikes++
	c.muted, c.owed = p.now+backoff(time.Second, c.strikes), 4<<min(c.strikes, 4)
	if l.dialed && p.hasChoice() {
		c.shunned = max(c.shunned, p.now+shunFor)
	}
}

func (p *Peer) muted(l *link) bool { return p.now < p.mesh.contacts[l.peer].muted }

// reliable reports whether a neighbour's offer is a reason to look no further.
// Anyone can dial in and promise, so a caller must first deliver something.
func (p *Peer) reliable(l *link) bool {
	proven := (l.dialed || l.flow.latency > 0) && p.mesh.contacts[l.peer].owed == 0
	return proven && !p.muted(l) && l.flow.lag(p.now) < max(p.allowing(sluggish), 4*p.pulls.quickest)
}

// ban ends a link on which came something that no honest peer sends.
func (p *Peer) ban(l *link) {
	c := &p.mesh.contacts[l.peer]
	c.banned = p.now + shunFor<<min(c.offences, 4)
	c.offences++
	p.strike(l)
	p.expel(l)
}

// unwelcome reports whether there is to be no new link with a peer.
func (p *Peer) unwelcome(peer int) bool {
	return peer == p.self || p.ledger.Convicted(peer) || p.now < p.mesh.contacts[peer].banned
}

// onlySettled reports whether an honest peer passes a piece on only once it is settled.
func (p *Peer) onlySettled(i int) bool {
	return p.job.Rule == job.Seal || p.needsQuorum(i)
}

// loadFor reads a piece back because a neighbour asks. Each may cause one such
// read at a time, and about twenty a second; none of them holds up this peer's own work.
func (p *Peer) loadFor(l *link, i int, then func(data []byte)) {
	c := &p.mesh.contacts[l.peer]
	if c.troubling || c.troubled > p.now || !p.pieces.held.Has(i) {
		return
	}
	c.troubling, c.troubled = true, max(c.troubled, p.now-time.Second)+50*time.Millisecond
	p.queueLoad(i, func(data []byte) {
		c.troubling = false
		then(data)
	})
}
