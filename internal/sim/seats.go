package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
)

// Where there is no roster, every host runs as a follower, and Config.Peers is the number of seats. The first so many
// hosts are still those that the operator counts on: all but f of them live. Any host may come to hold a seat.

// TooFew is the Excuse of a node that lacks data after others have left with it, if too few remain to fill the seats.
const TooFew Excuse = "enough nodes to read again what others left with"

// WithSeats takes the roster from a night on which nobody lies. Seats are gossip, so it needs the shipped fast path.
func WithSeats(c Config) Config {
	c.Seats, c.Join = true, true
	c.Declaration.Byzantine, c.Declaration.Liars = false, 0
	return c
}

// DrawSeats is Draw for a fleet with no roster, and up to so many more nodes than seats.
func DrawSeats(seed uint64, seats, more int) Config {
	d := dice{rand.New(stream(seed, "seats"))}
	c := oneOf(d, Draw, Draw, Draw, DrawPlaces)(seed, seats)
	if c.Rule != job.Seal {
		c.Rule = job.Crash
	}
	if len(c.Liars) > 0 {
		c.Faults = append(c.Faults, Fault{Kind: Kill, At: d.upTo(5 * time.Second), For: Forever, Peers: c.Liars})
	}
	if c.Liars, c.Attacks = nil, nil; more > 0 && !d.oneIn(3) {
		c = DrawFollowers(WithSeats(c), more)
	}
	return WithSeats(c)
}

// clockOf is a host's time of day. Hosts' clocks differ by up to an hour, unless the night is a crowd's.
func (w *World) clockOf(h *host) time.Time {
	skew := time.Duration(h.key[0]) * time.Hour / 256
	if w.cfg.LightDisks {
		skew /= 100_000
	}
	return time.Unix(1.8e9, 0).Add(w.now + skew)
}

// checkSeated judges an honest core's effect by the promises about seats.
func (p *process) checkSeated(effect step.Effect) {
	switch e := effect.(type) {
	case step.Seated:
		if !p.w.cfg.Seats || e.Member == p.seated {
			p.w.broke(ErrBroken, p.host.id, "reports a change of role that is none")
		}
		p.seated = e.Member
	case step.Read:
		// A second read follows from the node's own first, whether or not it has kept its seat.
		again := p.host.record.budget.asked.Has(e.Piece) || p.host.Reads > 0 && p.view.Rereads().Has(e.Piece)
		if p.w.cfg.Seats && !p.seated && !again && p.w.cfg.Overdraft == 0 {
			p.w.broke(ErrOverspent, p.host.id, "reads piece %d with no seat", e.Piece)
		}
	}
}

// halvingChunks is what docs/design/protocol.md allows beyond the credit, for each time that a node has lacked
// pieces afresh: two shares, and (1 + 40/N) log₂ P pieces. A share is counted in whole pieces here.
func (p *process) halvingChunks() float64 {
	j, b, pieces := p.w.Job, &p.host.record.budget, 0.0
	needed := float64(j.Peers - j.Faulty)
	for _, class := range p.w.classes {
		if n := float64(len(class)); n > 0 {
			pieces += 2*n/needed + (1+40/needed)*(1+math.Log2(n))
		}
	}
	if p.host.record.mismatched {
		pieces *= float64(1 + tries*b.runs)
	}
	return pieces * float64(j.PieceChunks)
}

// tooFew reports whether a node that has not finished may go on waiting. It must say so.
func (w *World) tooFew(h *host) bool {
	reads := func(other *host) bool { return other.serving() && !other.finished() && w.cfg.MaxReads[other.id] == 0 }
	return h.Waiting != "" && w.count(func(other *host) bool { return other.Left > 0 }) > 0 && w.count(reads) < w.Job.Peers-w.Job.Faulty &&
		w.count(func(other *host) bool { return other.serving() && other.process.done }) == 0
}

// mayStaySeated is mayStay where there is no roster.
func (p *process) mayStaySeated() Excuse {
	w := p.w
	for _, h := range w.hosts {
		switch {
		case h.Started > 0 && (h.dark || w.cutOff(h)):
			return ForSilent
		case h.process != nil && !h.finished() && (w.cfg.MaxReads[h.id] > 0 || w.tooFew(h)):
			return ForUnfinished
		}
	}
	return ""
}

func (c Config) describeSeats() string {
	if !c.Seats {
		return ""
	}
	return fmt.Sprintf("  no roster, but %d seats\n", c.Peers)
}
