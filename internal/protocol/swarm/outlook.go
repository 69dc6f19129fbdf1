package swarm

import (
	"math/bits"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/place"
	"mete/internal/protocol/flow"
	"mete/internal/protocol/step"
)

// measureHunger is called twice a second, or more often in a short job among liars.
func (s *Swarm) measureHunger(elapsed time.Duration) {
	feeding := slices.ContainsFunc(s.links, func(l *link) bool { return !l.stream.dry && l.stream.inFlight > 0 && s.delivers(l) })
	s.starving = s.short() && (!feeding || s.pulls.fed <= s.pulls.bestFed/8 || s.Drained())
	if s.starving {
		s.starved += elapsed
		s.reviewRegional()
	} else {
		s.starved /= 2
	}
	near := s.count(func(l *link) bool { return l.distance == place.SameRack && l.briefed })
	dry := s.count(func(l *link) bool { return l.distance == place.SameRack && l.briefed && l.stream.dry })
	s.dryness += (float64(dry)/float64(max(near, 1)) - s.dryness) * min(elapsed.Seconds()/2, 1)
}

// runsDry reports whether this node is a follower whose zone gains pieces more slowly than it could spread them.
func (s *Swarm) runsDry() bool { return s.view.Follows() && !s.job.Seats && s.dryness > 0.2 }

// leadsAbroad reports whether this follower runs dry, and a link goes to a follower in another zone that can make up for that.
// Either that zone is ahead, or it has other pieces and this follower's downlink has room for them. The link is then asked for whatever
// no follower nearby offers. If the vault sets the pace, all zones have much the same pieces, and a few percent count for nothing.
func (s *Swarm) leadsAbroad(l *link) bool {
	many, room := s.view.Pieces()/16+1, s.pulls.fed < 0.8*s.speeds.top
	return l.remote() && !s.isMember(l.peer) && s.runsDry() && (l.stream.lead > many || room && l.stream.novel > many)
}

// compareAbroad counts, for each follower in another zone, the pieces that it offers and no follower nearby does.
func (s *Swarm) compareAbroad() {
	if !s.runsDry() {
		return
	}
	lacking := slices.Clone(s.view.Wanted())
	for _, l := range s.links {
		for w := 0; w < len(lacking) && !l.remote() && !s.isMember(l.peer) && s.reliable(l); w++ {
			lacking[w] &^= l.have[w]
		}
	}
	for _, l := range s.links {
		if l.stream.novel = 0; l.remote() && l.greeted && !s.isMember(l.peer) {
			s.widen(l)
			for w, word := range lacking {
				l.stream.novel += bits.OnesCount64(word & l.have[w])
			}
		}
	}
}

// Drained reports whether, where peers may lie, pieces come at half the pace for want of supply: most of the
// near neighbours that this peer chose are heard on time, and have nothing to give. No cut or queue explains
// that, and what still comes is likely to be what liars choose to let out.
func (s *Swarm) Drained() bool {
	chosen, idle := 0, 0
	for _, l := range s.links {
		if l.dialed && !l.remote() && !l.thin {
			onTime := l.briefed && s.now-l.heard < 5*beatEvery/2 && l.lateness() < flow.Bloated
			if chosen++; onTime && (l.stream.dry || !s.reliable(l)) {
				idle++
			}
		}
	}
	return s.job.Declaration.Byzantine && idle > 0 && 2*idle >= chosen && s.pulls.fed <= s.pulls.bestFed/2
}

// runningOut reports whether the neighbours have only seconds' worth left to give, and some of the rest is not to be seen.
// Its importer may be slow, dead or a liar, and it takes seconds to make up for that.
func (s *Swarm) runningOut() bool {
	n, held := s.view.Pieces(), s.view.Progress().Held
	ending, wary := 2*held > n && !s.OneSite(), s.job.Liars > 0 && s.now >= s.patience
	if s.view.Follows() || !ending && !wary {
		return false
	}
	seen := s.Seen().Count(0, n)
	supply := seen - held
	hidden := ending && (seen < n || slices.ContainsFunc(s.links, s.lags)) || wary && n-seen > supply && seen > n/4
	return hidden && float64(supply*s.job.Layout.PieceSize()) < 4*s.pulls.bestFed
}

// short reports whether any piece has yet to come from outside.
func (s *Swarm) short() bool {
	for i := range s.view.Unfinished() {
		if s.view.Missing(i) || s.view.Wanted().Has(i) {
			return true
		}
	}
	return false
}

// Starving reports whether the neighbours fail to bring what is missing at a reasonable pace, and for how long they have.
func (s *Swarm) Starving() (bool, time.Duration) { return s.starving, s.starved }

// Echo is the round trip to the typical neighbour that this peer chose, or 0. It includes the queues on the
// way, and the wait for a processor at either end. It is the lower median, as liars are seldom most of those.
func (s *Swarm) Echo() time.Duration {
	echoes := []time.Duration{0}
	for _, l := range s.links {
		if l.dialed && l.echo > 0 {
			echoes = append(echoes, l.echo)
		}
	}
	slices.Sort(echoes)
	return echoes[len(echoes)/2]
}

// OneSite reports whether all members are near each other, so that no piece has to be exported.
func (s *Swarm) OneSite() bool { return len(s.site) == s.job.Peers }

// Fetched counts bytes from the vault, which share the downlink.
func (s *Swarm) Fetched(bytes int) { s.flow.In.Pending += bytes }

// SecondsLeft is how long the rest would take at this peer's best rate. It is not a number before there is one.
func (s *Swarm) SecondsLeft() float64 {
	return float64((s.view.Pieces()-s.view.Progress().Held)*s.job.Layout.PieceSize()) / s.flow.Peak
}

// SecondsToPull is how long the pieces that could be asked for now would keep the link busy.
func (s *Swarm) SecondsToPull() float64 {
	pieces := 0
	for w := range s.offered {
		pieces += bits.OnesCount64(s.wanted(w))
	}
	return float64(pieces*s.job.Layout.PieceSize()) / max(s.flow.Peak, 1)
}

// Seen returns the pieces that are held here, or offered by a neighbour that can be relied on. Where
// members may lie, it must also be doing its part, since a drip is enough to keep a neighbour reliable.
func (s *Swarm) Seen() bitset.Set {
	seen := slices.Clone(s.view.Held())
	for _, l := range s.links {
		if s.reliable(l) && (s.job.Liars == 0 || !l.thin && !meagre(s.contacts[l.peer].given, s.view.Progress().FromPeers)) {
			for w, word := range l.have {
				seen[w] |= word
			}
		}
	}
	return seen
}

// Offered reports whether some neighbour that can be relied on offers a piece, and whether all do
// that this peer chose, and that tell it of all they have. Liars can seldom be all of those.
func (s *Swarm) Offered(i int) (bySome, byAll bool) {
	chosen, offering := 0, 0
	for _, l := range s.links {
		if s.shuns(l) {
			continue
		}
		bySome = bySome || l.have.Has(i) && s.reliable(l)
		if l.dialed && l.briefed && (!l.remote() || l.stream.widened) {
			if chosen++; l.have.Has(i) {
				offering++
			}
		}
	}
	return bySome, chosen > 0 && offering == chosen
}

// Finished reports whether the neighbour on a link says that it has every piece.
func (s *Swarm) Finished(id step.LinkID) bool { return s.byID[id].finished }

// A Greeting is how far the first neighbours have said what they hold.
type Greeting int

// The stages of a greeting.
const (
	Unanswered   Greeting = iota // dials or links are open, but nobody has spoken
	Incomplete                   // some have yet to speak, or there is nobody to
	SomeAtWork                   // all have spoken, and none is finished
	SomeFinished                 // all have spoken; those at work may only be late, like this peer
	AllFinished                  // all who have spoken say that they are finished
)

// Greeting says what a peer that has just started or woken knows of the fleet. Finished neighbours
// in other regions are asked for all that they hold, since unasked they offer only their exports.
func (s *Swarm) Greeting() Greeting {
	links, dials, briefed, finished := 0, s.dials+len(s.seeker.calls), 0, 0
	for _, l := range s.links {
		if l.dependent {
			continue
		}
		if links++; l.briefed {
			briefed++
		}
		if l.finished {
			if finished++; l.remote() {
				s.widen(l)
			}
		}
	}
	switch {
	case len(s.rings) == 0 && !s.view.Follows():
		return SomeAtWork
	case briefed == 0 && dials+links > 0:
		return Unanswered
	case briefed > 0 && finished == briefed:
		return AllFinished
	case briefed == 0 || briefed < links || dials > 0:
		return Incomplete
	case finished > 0:
		return SomeFinished
	}
	return SomeAtWork
}
