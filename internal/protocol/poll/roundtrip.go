package poll

import (
	"slices"
	"time"
)

// A visit that runs out of time is not only wasted. Its answers still come, and on a thin link they delay the next visit,
// which then runs out of time too. So a member allows for the round trip that its swarm measures, and does not find it by doubling.

const (
	tripsPerVisit = 8 // the handshake, a poll, a few slices and the endorsement
	// longestRoundTrip bounds what liars gain if all of a peer's links lead to them.
	longestRoundTrip = 15 * time.Second
)

// TakeRoundTrip takes the quickest of the swarm's round trips. 0 means that it has none, and the last one then stands.
// A follower heeds none, since it may have a single link to a member.
func (p *Poller) TakeRoundTrip(quickest time.Duration) {
	if quickest > 0 && !p.state.Follows() {
		p.roundTrip = min(quickest, longestRoundTrip)
	}
}

// visitTime is how long a visit may take. Any that has run to its end shows that a round trip takes no longer, whatever the neighbours say.
func (p *Poller) visitTime() time.Duration {
	trip := p.roundTrip
	if tripsPerVisit*trip > p.limit && len(p.took) > 0 {
		trip = min(trip, slices.Min(p.took))
	}
	return max(p.limit, tripsPerVisit*trip)
}
