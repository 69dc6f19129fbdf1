package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Nodes that enter by different --join addresses can form islands, each of which fills every seat and reads a copy.
// One link between two islands merges them. So the nodes that others enter by make sure of their own --join,
// and a call that finds another island is never turned away.

const (
	maxEntrances = 8                      // in --join. Longer lists are asked at random, which links the nodes well enough
	mergeEvery   = 500 * time.Millisecond // at most, so that a crowd from one island takes only a few places
)

// islands is what a node with no roster keeps to that end.
type islands struct {
	sample   func() wire.SeatSample
	entrance bool          // some node has it in --join
	reached  []string      // its own --join addresses that are known to be on its island
	tried    time.Duration // when it last called the rest
	merged   time.Duration // when it last made room for a caller from another island

	shorthanded func() bool
	recruited   time.Duration // when recruit last looked
}

// WatchSeats says how to take a sample of this node's table of seats, and how to tell that its holders are too few to finish.
func (s *Swarm) WatchSeats(sample func() wire.SeatSample, shorthanded func() bool) {
	s.seeker.sample, s.seeker.shorthanded = sample, shorthanded
}

// sampleSeats is 0 if there is a roster.
func (s *Swarm) sampleSeats() wire.SeatSample {
	if s.seeker.sample == nil {
		return 0
	}
	return s.seeker.sample()
}

// entersBy reports whether an address is one of a few through which this node looks for a fleet with no roster.
func (s *Swarm) entersBy(address string) bool {
	return s.job.Seats && len(s.seeker.join) <= maxEntrances && slices.Contains(s.seeker.join, address)
}

// merges reports whether a caller's link must be kept, since its seats have other holders.
func (s *Swarm) merges(said *wire.Peers) bool {
	k := &s.seeker
	k.entrance = k.entrance || said.Joins
	if s.now-k.merged < mergeEvery || !s.sampleSeats().Contradicts(said.Seats) {
		return false
	}
	k.merged = s.now
	return true
}

// noteReached follows each answer to a call.
func (s *Swarm) noteReached(address string, answer *wire.Peers) {
	k, own := &s.seeker, s.sampleSeats()
	together := !answer.Brief || own != 0 && own == answer.Seats
	if together && s.entersBy(address) && !slices.Contains(k.reached, address) {
		k.reached = append(slices.DeleteFunc(k.reached, func(old string) bool { return !s.entersBy(old) }), address)
	}
}

// linkEntrances has an entrance call its own --join addresses until it has reached each. They may have started later than it.
func (s *Swarm) linkEntrances() {
	k := &s.seeker
	if !k.entrance || s.now-k.tried < min(max(s.now/8, firstBackoff), routineAsks) {
		return
	}
	k.tried = s.now
	for _, address := range k.join {
		if s.entersBy(address) && !slices.Contains(k.reached, address) && !s.inTouch(address) && len(k.calls) < maxCalls && s.makeRoomToAsk() {
			s.place(&call{peer: step.Follower, address: address, asks: true, roams: true})
		}
	}
}

// recruit has a node whose island is too small to finish call the nodes that it has met and that hold no seat there.
// It does not wait for hunger, since those may have the data and stay only for a while. A call also shows them a late seal.
func (s *Swarm) recruit() {
	k := &s.seeker
	if s.now-k.recruited < searchEvery || k.shorthanded == nil || len(k.calls) >= maxCalls/2 {
		return
	}
	if k.recruited = s.now; k.shorthanded() {
		outsiders := slices.DeleteFunc(slices.Clone(k.met), func(address string) bool { return slices.Contains(k.addresses, address) })
		s.askNext(&outsiders)
	}
}
