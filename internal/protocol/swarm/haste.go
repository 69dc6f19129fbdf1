package swarm

import "time"

// The waits in tuning.go suit a job that takes usualJob or longer. On fast links a job may be over in the time of one
// such wait, so they shrink with it. Each caller still allows for the round trips that it has measured.

const (
	usualJob  = 40 * time.Second
	mostHaste = 8 // times shorter
)

// measureHaste is called at each tick. The time that has passed counts, so the waits of a job that stalls grow back.
func (s *Swarm) measureHaste() {
	s.haste = 1
	if seconds := s.now.Seconds() + s.SecondsLeft(); seconds < usualJob.Seconds() && !s.job.Rule.Signed() && s.patience <= usualPatience {
		s.haste = min(usualJob.Seconds()/seconds, mostHaste)
	}
}

// Hasten shortens a wait in proportion to the job. It does not under the rules with claims, where a wrong
// guess is dear, nor if the operator has asked for more patience than is usual.
func (s *Swarm) Hasten(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) / max(s.haste, 1))
}

// Wary is Hasten for a wait that only a liar is likely to make long.
func (s *Swarm) Wary(wait time.Duration) time.Duration {
	if s.job.Declaration.Byzantine {
		return s.Hasten(wait)
	}
	return wait
}
