package gossip

import (
	"time"

	"mete/internal/protocol/step"
)

// This file tells the rest of the fast path how far this peer is behind with the claims.

// backlog is about how many signers' claims a link has that this peer lacks.
func (g *Gossip) backlog(l *link) int { return l.pending.Count(2*g.job.Peers, 3*g.job.Peers) }

// Behind reports whether claims are coming in, slowly, with many more on offer: the others may
// have signed what they seem not to. Liars can make up offers, but only so many claims.
func (g *Gossip) Behind() bool {
	return g.now-g.admitted < g.Links.Allowing(time.Second) && (g.Links.Congested() || g.lag() > step.TickEvery)
}

// Catching reports whether most links have claims to give that this peer has yet to ask for.
func (g *Gossip) Catching() bool {
	ahead, all := 0, 0
	for _, l := range g.links {
		if len(l.asked) > 0 && g.backlog(l) > g.job.Peers/4 {
			ahead++
		}
		if g.supplies(l) {
			all++
		}
	}
	return 2*ahead > all
}

// lag is how long the quickest link takes to hand over a note. If even that
// is long, the fleet is short of processors or bandwidth to check what it signs.
// Liars can only make it shorter.
func (g *Gossip) lag() (lag time.Duration) {
	for _, l := range g.links {
		if l.latency > 0 && (lag == 0 || l.latency < lag) {
			lag = l.latency
		}
	}
	return lag
}

// Current reports whether this peer has all the claims that most of its links offer, but for those that it holds back.
func (g *Gossip) Current() bool {
	level, all := 0, 0
	for _, l := range g.links {
		if g.supplies(l) {
			if all++; !g.awaitsNotes(l) {
				level++
			}
		}
	}
	return 2*level > all
}

func (g *Gossip) awaitsNotes(l *link) bool {
	for w, pending := range l.pending {
		if pending&^g.ahead[w] != 0 {
			return true
		}
	}
	return false
}
