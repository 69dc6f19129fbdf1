package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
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
}

// watchDownlink measures the delay, and sets the scale by it.
func (s *Swarm) watchDownlink(elapsed time.Duration) {
	d, delay := &s.downlink, s.sharedDelay()
	d.delay = max(d.delay-elapsed/2, 0)
	if delay > longQueue {
		// It rises by steps, since the end of a pause or a partition also brings some very late heartbeats.
		d.delay = max(d.delay, min(delay, d.delay+4*elapsed))
	}
	if elapsed > 3*step.TickEvery {
		d.hiccup = s.now + 3*beatEvery
	}
	switch {
	case delay > longQueue && s.now >= d.hiccup:
		d.wary = s.now + longestWait
		d.scale /= 1 + 0.7*elapsed.Seconds()
	case delay < longQueue/8 && float64(len(s.links))*s.queued() < s.pulls.peak:
		// Full windows would drain in a second, so the queue was a passing thing, such as a burst from the vault.
		d.scale *= 1 + 1.5*elapsed.Seconds()
	case delay < longQueue/2:
		d.scale *= 1 + 0.4*elapsed.Seconds()
	}
	d.scale = min(max(d.scale, leastScale), 1)
}

// sharedDelay is how late heartbeats come. Neither measure of that will do alone. A link
// made behind a full queue takes it for distance, so only some show the way in to be slow;
// but a few liars could show that too, so most round trips must be as long.
// Liars can be all of the inbound links, so that must also hold of the links that this peer dialled.
func (s *Swarm) sharedDelay() time.Duration {
	var room [3][32]time.Duration
	ins, trips, chosen, late := room[0][:0], room[1][:0], room[2][:0], false
	for _, l := range s.links {
		late = late || max(l.lateness(), l.echo) > longQueue/2
		overdue := s.now - l.heard
		if l.briefed {
			overdue -= 2 * beatEvery
		}
		if in := max(l.lateness(), overdue); l.echo > 0 || in > longQueue {
			ins, trips = append(ins, in), append(trips, max(l.echo, in))
			if l.dialed {
				chosen = append(chosen, max(l.echo, in))
			}
		}
	}
	if len(ins) < 3 || !late && s.now >= s.downlink.wary { // silence alone is likelier a partition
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

// Allowing stretches a timeout by the time that an answer spends in this peer's own queue.
func (s *Swarm) Allowing(timeout time.Duration) time.Duration { return timeout + 2*s.downlink.delay }

// Scaled narrows a window, to no less than least.
func (s *Swarm) Scaled(window, least int) int {
	return min(window, max(int(float64(window)*s.downlink.scale), least))
}

// bearable narrows a window of pieces. The scale recovers while little is asked for, so for
// a while the links also share a second's worth between them, or they would all burst at once.
func (s *Swarm) bearable(window int) int {
	size, links := min(s.job.Layout.PieceSize(), wire.LongPiece), len(s.links)
	// Where such a burst would drain in good time, a straggler has more need of its wide windows.
	if window = s.Scaled(window, size); s.now < s.downlink.wary && float64(links)*s.queued() > s.pulls.peak*sluggish.Seconds() {
		return min(window, max(4*size, int(s.pulls.peak)/links))
	}
	return window
}

// crowded reports whether the queue has been long for some time.
func (d *downlink) crowded() bool { return d.scale < 0.5 }

// Congested reports whether the way in has been full of late.
func (s *Swarm) Congested() bool { return s.now < s.downlink.wary }
