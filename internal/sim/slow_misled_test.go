package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// The swarm shuts a convict out, so it must collect its votes and pieces one visit at a time.
func TestAMisledPeerKeepsUpOnSlowLinks(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Quorum, 12, 60)
	c.Near, c.Far, c.Limit, c.Brief = 2*time.Second, 2*time.Second, 3*time.Hour, true
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Minute, OneIn: 1}
	r := run(t, c)
	if misled, sound := r.Peers[0].Done, r.Peers[1].Done; misled > 2*sound {
		t.Errorf("it is done after %v, and a sound peer after %v", misled, sound)
	}
}
