package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
)

// A misled peer runs the honest core, and the checkers speak for it: it must finish, with an exact copy, within the
// ceiling. But it counts against the declared liars, and may convict and be convicted. And it
// may sign, store, save and serve a piece that it was served wrong, and read that piece again.

func (h *host) misread(piece int) bool { return slices.Contains(h.misreads, piece) }

// mayBelieve reports whether a peer may take wrong bytes of a piece for true, until it says done.
func (p *process) mayBelieve(piece int) bool { return p.w.flipped(piece) || p.host.misread(piece) }

// mayReadAgain reports whether a peer may give up a piece and pay for it again. A sum
// that fails does not tell a misled peer which of its reads of that file was wrong.
func (p *process) mayReadAgain(piece int) bool {
	j, h := p.w.Job, p.host
	first, end := j.Layout.FilePieces(j.Layout.Piece(piece).File)
	return p.w.mayReadAgain(piece) || h.misread(piece) || slices.Contains(h.doubted, piece) ||
		h.record.mismatched && slices.ContainsFunc(h.misreads, func(i int) bool { return first <= i && i < end })
}

// checkForget follows each Forget. A peer that has exposed more members than may lie
// cannot tell which of its opposed reads is wrong, if any, so it may repeat a true one.
func (p *process) checkForget(e step.Forget) {
	if len(p.w.cfg.Misled) > 0 && e.To == e.From+1 && p.view.Ledger.Liars() > p.w.Job.Liars && len(p.view.Ledger.Tallies(e.From)) > 1 {
		p.host.doubted = append(p.host.doubted, e.From)
	}
}

// opponents is how many members may have a dispute with a peer. For one that has misread, that is all of them.
func (p *process) opponents() int {
	c := &p.w.cfg
	return len(c.Liars) + len(c.Misled) + len(p.host.misreads)*c.Peers
}

// DrawMisled is Draw for a night on which peers sign their reads, and some of its liars are misled peers instead.
// If the seed gives no such night it leads to another, which the Config names, and which replays the night.
func DrawMisled(seed uint64, fleet int) Config {
	for range 1000 {
		c, d := Draw(seed, fleet), dice{rand.New(stream(seed, "misled"))}
		if !c.Rule.Signed() || len(c.Liars) == 0 || c.WrongHash {
			seed = d.Uint64() >> 16
			continue
		}
		n := oneOf(d, 1, 1, 1+d.IntN(len(c.Liars)))
		if c.Misled, c.Liars = c.Liars[:n], c.Liars[n:]; len(c.Liars) == 0 {
			c.Attacks = nil
		}
		if n == 1 && d.oneIn(2) {
			c.Flip = &Flip{Peer: c.Misled[0], After: d.Int64N(oneOf[int64](d, 3, 20)), Alone: d.oneIn(3)}
		} else {
			c.Stale = Stale{Peers: c.Misled, Until: oneOf(d, d.upTo(3*time.Second), d.upTo(time.Minute), 1000*time.Hour), OneIn: oneOf[int64](d, 1, 5, 30)}
		}
		return c
	}
	return Draw(seed, fleet) // the fleet is too small for a liar
}

// DrawStaleUnderSeal leads from a seed to a sealed night of some kind, and gives stale caches to some of those that were to lie or be down for good.
// The Config names the seed that replays the night.
func DrawStaleUnderSeal(seed uint64, night func(uint64) Config) Config {
	for range 1000 {
		c, d := night(seed), dice{rand.New(stream(seed, "stale"))}
		faulty := slices.Clone(c.Liars)
		lost := func(f Fault) bool {
			return f.For == Forever && len(f.Peers) == 1 && f.Peers[0] < c.Peers && slices.Contains([]Kind{Kill, PowerLoss, Pause, Partition, Mute}, f.Kind)
		}
		for _, f := range c.Faults {
			if lost(f) && !slices.Contains(faulty, f.Peers[0]) {
				faulty = append(faulty, f.Peers[0])
			}
		}
		if c.Rule != job.Seal || len(faulty) == 0 {
			seed = d.Uint64() >> 16
			continue
		}
		c.Misled, c.Flip = faulty[:oneOf(d, 1, 1, 1+d.IntN(len(faulty)))], nil
		c.Faults = slices.DeleteFunc(c.Faults, func(f Fault) bool { return lost(f) && slices.Contains(c.Misled, f.Peers[0]) })
		if c.Liars = slices.DeleteFunc(c.Liars, func(peer int) bool { return slices.Contains(c.Misled, peer) }); len(c.Liars) == 0 && len(c.Rogues) == 0 {
			c.Attacks = nil
		}
		c.Stale = Stale{Peers: c.Misled, Until: oneOf(d, d.upTo(time.Minute), 1000*time.Hour), OneIn: oneOf[int64](d, 1, 5, 30)}
		return c
	}
	return night(seed) // the fleet is too small for a fault
}
