package protocol

import (
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// downlink keeps a peer from drowning in what it asks for.
//
// Each link has its own windows and timeouts. Where the way in is so thin that the
// windows add up to seconds, every neighbour looks slow. A peer that blamed them would
// ask again elsewhere and dial more, and so lengthen the queue for good. Instead it
// takes the delay that all links share for its own, and asks for less until that falls.
type downlink struct {
	delay  time.Duration // how long messages queue on their way in; 0 unless that is long
	scale  float64       // of every window
	wary   time.Duration // until then, the queue is expected to come back
	hiccup time.Duration // until then, lateness is put down to a busy processor, which narrow windows would only give more to do
	spent  time.Duration // how long it has been crowded, in all
}

// watchDownlink measures the delay, and sets the scale by it.
func (p *Peer) watchDownlink(elapsed time.Duration) {
	d, delay := &p.downlink, p.sharedDelay()
	d.delay = max(d.delay-elapsed/2, 0)
	if delay > longQueue {
		// It rises by steps, since the end of a pause or a partition also brings some very late pulses.
		d.delay = max(d.delay, min(delay, d.delay+4*elapsed))
	}
	if elapsed > 3*TickEvery {
		d.hiccup = p.now + 3*pulseEvery
	}
	switch {
	case delay > longQueue && p.now >= d.hiccup:
		d.wary = p.now + longestWait
		d.scale /= 1 + 0.7*elapsed.Seconds()
	case delay < longQueue/8 && float64(len(p.mesh.links))*p.queued() < p.pulls.peak:
		// Full windows would drain in a second, so the queue was a passing thing, such as a burst from the vault.
		d.scale *= 1 + 1.5*elapsed.Seconds()
	case delay < longQueue/2:
		d.scale *= 1 + 0.4*elapsed.Seconds()
	}
	d.scale = min(max(d.scale, 1.0/noteWindow), 1)
	if d.crowded() {
		d.spent += elapsed
	}
}

// sharedDelay is how late pulses come. Neither measure of that will do alone. A link
// made behind a full queue takes it for distance, so only some show the way in to be slow;
// but a few liars could show that too, so most round trips must be as long.
// Liars can be all of the callers, so that must also hold of the links that this peer dialled.
func (p *Peer) sharedDelay() time.Duration {
	var room [3][32]time.Duration
	ins, trips, chosen, late := room[0][:0], room[1][:0], room[2][:0], false
	for _, l := range p.mesh.links {
		late = late || max(l.lateness(), l.echo) > longQueue/2
		overdue := p.now - l.heard
		if l.briefed {
			overdue -= 2 * pulseEvery
		}
		if in := max(l.lateness(), overdue); l.echo > 0 || in > longQueue {
			ins, trips = append(ins, in), append(trips, max(l.echo, in))
			if l.dialed {
				chosen = append(chosen, max(l.echo, in))
			}
		}
	}
	if len(ins) < 3 || !late && p.now >= p.downlink.wary { // silence alone is likelier a partition
		return 0
	}
	slices.Sort(ins)
	slices.Sort(trips)
	delay := min(ins[len(ins)*3/4], trips[len(trips)/4], longestWait/4)
	if slices.Sort(chosen); len(chosen) > 0 {
		delay = min(delay, chosen[len(chosen)/4])
	}
	return delay
}

// allowing stretches a timeout by the time that an answer spends in this peer's own queue.
func (p *Peer) allowing(timeout time.Duration) time.Duration { return timeout + 2*p.downlink.delay }

// scaled narrows a window, to no less than least.
func (p *Peer) scaled(window, least int) int {
	return min(window, max(int(float64(window)*p.downlink.scale), least))
}

// noteRoom is how many notes a link may be asked for at once. A queue may be made of offers, which
// no window holds back, so the few links that bring a history keep enough to get on with it.
func (p *Peer) noteRoom(l *link) int {
	if p.sparesNotes() {
		return 0
	}
	if l.notes.recapAsked {
		return p.scaled(l.notes.window, noteWindow/8)
	}
	return p.scaled(l.notes.window, 1)
}

// bearable narrows a window of pieces. The scale recovers while little is asked for, so for
// a while the links also share a second's worth between them, or they would all burst at once.
func (p *Peer) bearable(window int) int {
	size, links := p.job.Layout.PieceSize(), len(p.mesh.links)
	// Where such a burst would drain in good time, a straggler has more need of its wide windows.
	if window = p.scaled(window, size); p.now < p.downlink.wary && float64(links)*p.queued() > p.pulls.peak*sluggish.Seconds() {
		return min(window, max(4*size, int(p.pulls.peak)/links))
	}
	return window
}

// crowded reports whether the queue has been long for some time. A crowded peer turns
// callers away and lets pieces wait. Liars who surround it can feign the queue, so that must end.
func (d *downlink) crowded() bool { return d.scale < 0.5 && d.spent < crowdedFor }

// floodedWithClaims reports whether a full downlink is bringing in a long list of claims.
func (p *Peer) floodedWithClaims() bool {
	return p.downlink.crowded() && p.now-p.notes.trailing < p.allowing(pulseEvery)
}

// knowsRoots reports whether to have all leading roots cut short. Each new link would spell
// them out again, which is most of what a batch weighs; one that is not known after all is fetched twice.
func (p *Peer) knowsRoots() bool { return p.now < p.downlink.wary && p.notes.misses < 0.4 }

// unfamiliar reports whether a claim could not have been cut short. A rival to known roots never is.
func (p *Peer) unfamiliar(c wire.Claim) bool {
	return c.Short || c.Piece < p.pieces.count && len(p.ledger.Tallies(c.Piece)) == 0
}

// claimsFirst reports whether pieces should wait for the claims that are coming in. A peer that
// has seen only a liar's claim on a piece turns the true one away, and would pay for it again and again.
func (p *Peer) claimsFirst() bool {
	return p.job.Rule == job.Checksum && p.floodedWithClaims()
}

// shed closes the links that a full downlink cannot afford: those that offer notes and hand none
// over, and callers beyond the usual number. Liars convicted elsewhere gather where they are not yet known.
func (p *Peer) shed() {
	if !p.downlink.crowded() {
		return
	}
	for _, l := range p.mesh.links {
		if f := &l.notes; len(f.backlog) > 2*noteWindow && len(f.asked) > 0 && p.now-max(f.moved, f.asked[0].at) > p.allowing(stuckAfter) {
			p.ban(l)
		}
	}
	p.makeRoom(fewInbound + 1)
}

// full reports whether to turn a caller away, since a new link's first words alone may take seconds to come.
func (p *Peer) full() bool {
	return p.downlink.crowded() && p.inbound() >= fewInbound
}
