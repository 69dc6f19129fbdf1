package advice

import (
	"slices"
	"time"

	"mete/internal/job"
)

// crossing is how many round trips a piece or a claim takes to cross the fleet: on
// each of a few links it is offered, asked for and sent.
const crossing = 8

// pace is how fast the fleet is seen to go. Where processors or links are full, or peers are
// still starting, everyone is late together, and that is no reason to suspect anyone.
type pace struct {
	lag      time.Duration // how long what a peer reads takes to reach the others
	readTime time.Duration // how long the slower of this peer's reads have taken, up to a quarter of the patience

	arrivals  []time.Duration // when each peer was first heard of, in order
	gathering bool            // they are still coming
	outage    bool            // see SetOutage
}

// SetOutage says whether the vault is turning this peer away. It then most likely does so to all, and members that are
// late or have yet to start are not at fault. So this peer presumes no absent member dead, and takes on nobody's reads.
func (a *Advisor) SetOutage(outage bool) { a.outage = outage }

// maySpare reports whether this peer may hand reads on. In an outage the others must have shown that they can read, by sending a quarter of what it lacked.
func (a *Advisor) maySpare() bool {
	p := a.View.Progress()
	return a.stall == 0 && (!a.outage || 3*p.FromPeers > a.job.Layout.Bytes()-p.HeldBytes)
}

// SetOutage does nothing, as a follower does not read.
func (f *Follower) SetOutage(bool) {}

// patience is how long another peer may lag: what the operator allows, but long enough
// to count in, and for word of it to come.
func (a *Advisor) patience() time.Duration { return max(a.Patience, time.Second, a.lag) }

// wariness is the patience for a reader that is alive, and may be withholding. It is shorter in a short job.
func (a *Advisor) wariness() time.Duration {
	return max(a.Swarm.Wary(a.patience()), a.lag, a.readTime)
}

// timeRead notes how long a read took, since another reader may need as long.
func (a *Advisor) timeRead(piece int) {
	if began, ok := a.began[piece]; ok {
		a.readTime = min(max(a.readTime*15/16, a.now-began), a.patience()/haste)
	}
}

func (a *Advisor) updatePace() {
	a.lag = max(crossing*min(a.Swarm.Echo(), a.Patience), a.lag*3/4) // liars can stretch an echo
}

// countArrivals finds out whether the fleet is still starting.
func (a *Advisor) countArrivals() {
	k, heard := a.job.Peers, 0
	for peer := range k {
		if a.heardOf(peer) {
			heard++
		}
	}
	for len(a.arrivals) < heard {
		a.arrivals = append(a.arrivals, a.now)
	}
	// A trickle does not count, or liars could keep it up for long. The rate must be
	// one at which the whole fleet would come in six patiences.
	lately := min(a.now, a.Patience) / 2
	before, _ := slices.BinarySearch(a.arrivals, a.now-lately)
	a.gathering = heard < k && (a.outage || time.Duration(heard-before)*6*a.Patience > time.Duration(k)*lately)
}

// teamsAtWork reports whether this peer only waits for readers that have more to read, as some honest member is still signing.
// That is so if it is in no team, or if liars have been convicted and the others read in their place. It has not stalled then.
func (a *Advisor) teamsAtWork() bool {
	if a.View.Order.Spared(a.self, a.View.Pieces()) == 0 && (a.job.Rule != job.Quorum || a.View.Ledger.Convicts() == 0) {
		return false
	}
	signing := 0
	for _, last := range a.lastBatch {
		if a.now-last < max(a.patience(), 2*a.usualGap) {
			signing++
		}
	}
	return signing > a.job.Liars
}

func (a *Advisor) heardOf(peer int) bool {
	return peer == a.self || a.Swarm.Heard(peer)
}
