package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// Peer 1 loses its disk while it waits for peer 0, which then asks peer 2 to stay too. Either must do if the other dies.
func TestAWipedMemberIsServedThoughOneThatStayedForItDies(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{0, 2} {
		c := Quiet(1, job.Crash, 8, 200)
		c.Leave, c.VaultRate = true, 4
		c.Faults = []Fault{
			{Kind: Kill, For: 100 * time.Second, Peers: []int{0}},
			{Kind: Kill, At: 80 * time.Second, For: 8 * time.Minute, Disk: Empty, Peers: []int{1}},
			{Kind: Kill, At: 5 * time.Minute, For: Forever, Peers: []int{dead}},
		}
		if o := run(t, c).Peers[1]; o.Done < 8*time.Minute {
			t.Errorf("with peer %d dead, the wiped peer is left behind: it waits for %s", dead, o.Excuse)
		}
	}
}
