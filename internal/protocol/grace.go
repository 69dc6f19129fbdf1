package protocol

import (
	"math"
	"slices"
	"time"

	"mete/internal/job"
)

// Under the quorum rule each wrong suspicion costs many reads, and a busy fleet has them by
// the hundred: word of those peers, or what they signed, is merely still on its way. No timer
// tells how long that takes, but it shows when the overdue turn up one after another. While they
// do, the rest get one more patience. Liars can feign that, but they could as well vouch for the dead.

// grace keeps track of the overdue: peers that seem silent, or to shirk.
type grace struct {
	overdue  []time.Duration // since when each has been; never, if it is not
	turnedUp float64         // how many have lately ceased to be
	counted  time.Duration   // when that was last brought up to date
	granted  bool
}

func newGrace(peers int) grace {
	return grace{overdue: slices.Repeat([]time.Duration{never}, peers)}
}

// updateGrace notes who is overdue, and decides whether they are likely to turn up.
func (p *Peer) updateGrace() {
	h, g := &p.hints, &p.hints.grace
	g.turnedUp *= math.Exp(-float64(p.now-g.counted) / float64(graceMemory))
	g.counted = p.now
	tolerated, awaited := p.toleratedSilence(), 0
	for peer, since := range g.overdue {
		switch {
		case p.ledger.Convicted(peer):
		case p.silentFor(peer) >= tolerated || h.shirks[peer]:
			awaited++
			if since == never {
				g.overdue[peer] = p.now
			}
		case since != never:
			g.overdue[peer] = never
			g.turnedUp++
		}
	}
	g.granted = p.job.Rule == job.Quorum && g.turnedUp > 2+float64(awaited)/8
}

// givenUp reports whether a peer is overdue and no longer waited for.
func (p *Peer) givenUp(peer int) bool {
	g := &p.hints.grace
	return g.overdue[peer] != never && (!g.granted || p.now-g.overdue[peer] >= p.patience())
}
