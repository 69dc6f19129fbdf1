package swarm

import (
	"time"

	"mete/internal/protocol/step"
)

// The waits in tuning.go suit a job that takes usualJob or longer. On fast links a job may be over in the time of one
// such wait, so they shrink with it. Each caller still allows for the round trips that it has measured.

const (
	usualJob    = 40 * time.Second
	mostHaste   = 8               // times shorter
	paceProof   = 32 << 20        // bytes after which a high rate is more than a burst
	lastStretch = 3 * time.Second // of a job; before it, the usual gossip finds a silent member in time
)

// A tempo is how far the waits are shortened.
type tempo struct {
	haste float64       // times; see measureHaste
	busy  time.Duration // when the links last were
	idle  bool          // see watchIdleness
}

// measureHaste is called at each tick. The time that has passed counts, so the waits of a job that stalls grow back.
func (s *Swarm) measureHaste() {
	if s.haste = 1; s.view.Progress().FromPeers == 0 { // the vault's rate says nothing of how long the job will take
		return
	}
	if seconds := s.now.Seconds() + s.SecondsLeft(); seconds < usualJob.Seconds() && !s.job.Rule.Signed() {
		s.haste = min(usualJob.Seconds()/seconds, mostHaste)
	}
}

// Hasten shortens a wait in proportion to the job. It does not under the rules with claims, where a wrong
// guess is dear. Whatever the patience has over the usual, from the operator or from a slow start, is still waited.
func (s *Swarm) Hasten(wait time.Duration) time.Duration {
	return min(wait, time.Duration(float64(wait)/max(s.haste, 1))+max(s.patience-usualPatience, 0))
}

// Hurried reports whether word of who is alive goes to every neighbour at each tick. Near its end a short job
// cannot wait seconds to learn who is silent, and beside fast links the extra messages cost little.
func (s *Swarm) Hurried() bool {
	return s.haste > 2 && s.SecondsLeft() < lastStretch.Seconds() && s.flow.Fast() && s.view.Progress().FromPeers > paceProof && !s.view.Complete()
}

// Wary is Hasten for a wait that ends in a dear guess: that a live member withholds what it has read or imported.
// While the links are busy, that member's pieces may only be queued. So it applies only once they have gone idle, and only where peers may lie.
func (s *Swarm) Wary(wait time.Duration) time.Duration {
	if s.idle {
		return s.Hasten(wait)
	}
	return wait
}

// watchIdleness takes the bytes a second that came in the last tick. The links are idle once next to
// nothing has come for two ticks, and for two round trips to the nearest of the other sites.
func (s *Swarm) watchIdleness(rate float64) {
	if rate*8 >= s.pulls.bestFed || s.haste <= 1 || !s.job.Declaration.Byzantine {
		s.busy, s.idle = s.now, false
		return
	}
	var trip time.Duration
	for _, l := range s.links {
		if l.remote() && l.roundTrip > 0 && (trip == 0 || l.roundTrip < trip) {
			trip = l.roundTrip
		}
	}
	s.idle = s.now-s.busy > step.TickEvery*3/2+2*trip
}
