package poll

import (
	"slices"
	"time"
)

// roundAfter is how long a peer that overdraws must have gained nothing before it picks more pieces.
const roundAfter = 5 * time.Second

// overdraft reads past the gate, if the operator allows that. Peers that are stalled together cannot agree on who reads
// what. So each picks one lacking piece at random, and twice as many each time that it has again gained nothing.
// Between them they then read little more than one copy.
type overdraft struct {
	got    int64         // bytes from anywhere, as of the last tick
	gotAt  time.Duration // when the peer last gained, read, or picked
	round  int           // how many pieces the last round picked; 0 before the first
	picked []int         // yet to be read

	canvassing  bool // it holds every piece, and asks the fleet for votes on its reads
	barrenThen  int  // the circles that had changed nothing when that began
	circlesThen int  // and all that had ended by then
}

// overdraw picks the next round of pieces, if it is time.
func (p *Poller) overdraw() {
	s := p.state
	if !p.budget.HasOverdraft() || p.alone() {
		return
	}
	if got := s.Progress().FromPeers + s.Progress().FromVault; got != p.got || len(p.budget.Reads()) > 0 || !p.lacking() {
		p.got, p.gotAt = got, p.now
		return
	}
	if len(p.picked) > 0 || !p.roundIsDue() {
		return
	}
	p.budget.OpenOverdraft()
	lacking := slices.DeleteFunc(slices.Collect(s.Unfinished()), func(i int) bool { return !s.Readable(i) || !s.Missing(i) && !s.Failed(i) })
	p.rand.Shuffle(len(lacking), func(a, b int) { lacking[a], lacking[b] = lacking[b], lacking[a] })
	if p.round = min(max(2*p.round, 1), s.Pieces()); p.reached == 1 { // there is nobody to share with
		p.round = s.Pieces()
	}
	p.picked, p.gotAt = lacking[:min(p.round, len(lacking))], p.now
}

// mayGoAlone reports whether the operator lets this peer finish without the fleet. An overdraft says so even when it is used up.
func (p *Poller) mayGoAlone() bool {
	limits := p.budget.Limits()
	return limits.Overdraft > 0 && !limits.Deferred
}

// finishAlone ends the wait for votes on this peer's reads, once a circle has brought none, or has found the fleet gone.
func (p *Poller) finishAlone() {
	switch {
	case !p.mayGoAlone() || !p.state.LacksOnlyVotes():
		p.canvassing = false
	case !p.canvassing:
		p.canvassing, p.barrenThen, p.circlesThen, p.stalled, p.rest = true, p.barren, p.circles, max(p.stalled, 1), 0
	case p.barren > p.barrenThen || p.circles > p.circlesThen && p.deserted():
		p.state.AcceptUnopposed()
	}
}

func (p *Poller) roundIsDue() bool {
	switch quiet := p.now - p.gotAt; {
	case p.round > 0:
		return quiet >= roundAfter
	case p.OverdraftAfter > 0:
		return quiet >= p.OverdraftAfter
	}
	return p.lean >= p.leanEnough() && p.idle > 0 && p.draft == nil && len(p.queue) == 0
}
