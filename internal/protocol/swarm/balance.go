package swarm

import (
	"slices"

	"mete/internal/place"
	"mete/internal/protocol/flow"
)

// The rings give every peer the same number of neighbours, whatever their links
// can carry. So a peer may find itself among slow ones, and a wide uplink may
// have too few takers. Either calls a few more peers of its rack, or of its zone if it has none.

// balance makes such a link, if there is need and room for one.
func (s *Swarm) balance() {
	if s.now-s.balanced < balanceEvery {
		return
	}
	s.balanced = s.now
	if s.view.Complete() || !s.generous() && !s.amongSlow() {
		return
	}
	var strangers []int
	extra := 0
	for _, peer := range s.site {
		switch c := &s.contacts[peer]; {
		case s.now < c.extra && (c.out != nil || c.dialing):
			extra++
		case c.out == nil && c.in == nil && s.distanceTo(peer) == place.SameRack && !s.advice.Suspect(peer) && s.now >= c.shunned && !s.unwelcome(peer):
			strangers = append(strangers, peer)
		}
	}
	if extra < maxExtra && len(strangers) > 0 {
		peer := strangers[s.rand.IntN(len(strangers))]
		s.contacts[peer].extra = s.now + lease
		s.dial(peer)
	}
}

// generous reports whether this peer's uplink has proved to be much wider than its downlink.
func (s *Swarm) generous() bool { return s.flow.Ample() && s.flow.Out.Rate > 1.5*s.flow.Peak }

// favour is what a link's window gets beyond the usual. A neighbour that says it has uplink
// to spare is believed while it answers as soon as most others.
func (s *Swarm) favour(l *link) float64 {
	if !l.ample || l.remote() || !s.reliable(l) {
		return 0
	}
	quicker, others := 0, 0
	for _, other := range s.links {
		if !other.remote() && !other.ample && !other.thin && other.stream.latency > 0 {
			others++
			if other.stream.latency*4/3 < l.stream.latency {
				quicker++
			}
		}
	}
	if 2*quicker > others {
		return 0
	}
	return ampleWeight
}

// amongSlow reports whether this peer trails two of its neighbours for want of givers,
// though its downlink has room. Trailing alone is no reason: after an uneven start
// most peers do, and if they all took more links the queues would slow them further.
func (s *Swarm) amongSlow() bool {
	if s.trailsBy() < farBehind.Seconds() || s.givers() > nearRings+1 {
		return false
	}
	_, in := s.flow.Queues(s.paths())
	return in < flow.Bloated/4
}

// givers counts the near links that are new, or bring half of what each would among the usual number.
func (s *Swarm) givers() (n int) {
	for _, l := range s.links {
		if !l.remote() && (l.stream.Rate*4*nearRings > s.flow.In.Rate || s.now-l.born < 2*settleIn) {
			n++
		}
	}
	return n
}

// trailsBy is how many seconds two near neighbours are both ahead. One alone could be a liar, or lucky.
func (s *Swarm) trailsBy() float64 {
	leads := s.leads()
	if len(leads) < 2 {
		return 0
	}
	return max(leads[len(leads)-2], 0)
}

// lags reports whether a member of this site is seconds behind this peer. Its uplink is then likely to be slow too.
func (s *Swarm) lags(l *link) bool {
	return !l.remote() && !l.open && -float64(l.stream.lead)*float64(s.job.Layout.PieceSize()) > farBehind.Seconds()*s.pulls.bestFed
}

// leads returns how many seconds each near neighbour is ahead, in ascending order.
// Members are ahead of followers by nature, so each goes by its own kind.
func (s *Swarm) leads() (seconds []float64) {
	for _, l := range s.links {
		if l.briefed && s.isMember(l.peer) != s.view.Follows() && !l.remote() && s.flow.In.Rate > 0 {
			seconds = append(seconds, float64(l.stream.lead)*float64(s.job.Layout.PieceSize())/s.flow.In.Rate)
		}
	}
	slices.Sort(seconds)
	return seconds
}
