package protocol

import (
	"slices"
	"time"

	"mete/internal/job"
)

// downlink keeps a peer from drowning in what it asks for.
//
// Each link has its own windows and timeouts. Where the way in is so thin that the
// windows add up to seconds, every neighbour looks slow. A peer that blamed them would
// ask again elsewhere and dial more, and so lengthen the queue for good. Instead it
// takes the delay that all links share for its own, and asks for less until that falls.
type downlink struct {
	delay time.Duration // how long messages queue on their way in; 0 unless that is long
	scale float64       // of every window
}

// watchDownlink measures the delay, and sets the scale by it.
func (p *Peer) watchDownlink(elapsed time.Duration) {
	d, delay := &p.downlink, p.sharedDelay()
	if d.delay = max(d.delay-elapsed/2, 0); delay > crowded {
		d.delay = max(d.delay, delay)
		d.scale = max(d.scale/(1+elapsed.Seconds()*0.7), 1.0/noteWindow)
	} else if delay < crowded/2 {
		d.scale = min(d.scale*(1+elapsed.Seconds()*0.4), 1)
	}
}

// sharedDelay is how late pulses come. Neither measure of that will do alone. A link
// made behind a full queue takes it for distance, so only some show the way in to be slow;
// but a few liars could show that too, so most round trips must be as long.
func (p *Peer) sharedDelay() time.Duration {
	var room [2][32]time.Duration
	ins, trips := room[0][:0], room[1][:0]
	for _, l := range p.mesh.links {
		overdue := p.now - l.heard
		if l.briefed {
			overdue -= 2 * pulseEvery
		}
		if l.echo > 0 || overdue > crowded {
			ins, trips = append(ins, max(l.gap-l.leastGap, overdue)), append(trips, max(l.echo, overdue))
		}
	}
	if len(ins) < nearRings {
		return 0
	}
	slices.Sort(ins)
	slices.Sort(trips)
	return min(ins[len(ins)*3/4], trips[len(trips)/4], longestWait/4)
}

// allowing stretches a timeout by the time that an answer spends in this peer's own queue.
func (p *Peer) allowing(timeout time.Duration) time.Duration { return timeout + 2*p.downlink.delay }

// scaled narrows a window, to no less than least.
func (p *Peer) scaled(window, least int) int {
	return min(window, max(int(float64(window)*p.downlink.scale), least))
}

func (d *downlink) crowded() bool { return d.scale < 0.5 }

// claimsFirst reports whether pieces should wait for the claims that are coming in. A peer that
// has seen only a liar's claim on a piece turns the true one away, and would pay for it again and again.
func (p *Peer) claimsFirst() bool {
	return p.job.Rule == job.Checksum && p.downlink.crowded() && p.now-p.notes.trailing < p.allowing(pulseEvery)
}

// shed closes the links that a full downlink cannot afford: those that offer notes and hand
// none over, and callers beyond the usual number. Liars whom the others have convicted gather where they are not yet known.
func (p *Peer) shed() {
	if !p.downlink.crowded() {
		return
	}
	for _, l := range p.mesh.links {
		if f := &l.notes; len(f.backlog) > 2*noteWindow && len(f.asked) > 0 && p.now-max(f.moved, f.asked[0].at) > p.allowing(stuckAfter) {
			p.ban(l)
		}
	}
	p.makeRoom(2*nearRings + 1)
}
