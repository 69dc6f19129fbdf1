package swarm

import (
	"math/bits"
	"slices"
)

// On a long path that loses packets, most kinds of TCP hold each connection to a few megabits a
// second, however wide the path is. In a small fleet that is less than an exporter has to send.
// So an importer that falls behind opens parallel links to it. They share the first link's offers,
// and each asks for pieces at its own pace. To the exporter they are links like any other.

// parallelTo returns a link's parallel links.
func (s *Swarm) parallelTo(first *link) []*link {
	return slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return l.first != first })
}

// addParallel dials an exporter once more, if it is behind and the last such link helped.
func (s *Swarm) addParallel(l *link) {
	c := &s.contacts[l.peer]
	if l.distance != far || l.roundTrip < longPath || l.first != nil || s.now-l.born < 2*settleIn || l.stream.dry || s.muted(l) || s.flow.Congested() {
		return
	}
	links, rate := append(s.parallelTo(l), l), 0.0
	for _, each := range links {
		if rate += each.stream.Rate; s.now-each.born < settleIn {
			return
		}
	}
	each := rate / float64(len(links))
	heldBack := each < s.flow.Peak/8 // to less than a near link brings
	if len(links) < maxParallel && heldBack && rate-l.stream.before > each/4 && s.behind(l, rate) && s.connect(l.peer) {
		c.behind, l.stream.before = l, rate
	}
}

// behind reports whether an exporter's pieces would take over half as long as all that is left.
// Anyone could dial in, offer much and send little. So it must be one whose ring leads here soon,
// that offers no more than a few peers would read, and that is sending at some pace.
func (s *Swarm) behind(l *link, rate float64) bool {
	exports, waiting := 0, 0
	for w, fresh := range l.fresh {
		exports += bits.OnesCount64(fresh)
		waiting += bits.OnesCount64(fresh & l.have[w] & s.wanted(w))
	}
	earnest := s.contacts[l.peer].seat < nearRings && exports*s.job.Peers <= 4*s.view.Pieces() && rate > max(s.flow.Peak/256, leastRate)
	return earnest && float64(waiting*s.job.Layout.PieceSize()) > rate*s.SecondsLeft()/2
}
