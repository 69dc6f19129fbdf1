package sim

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/job"
)

// Peer 1 is done, and goes down before the straggler finishes. It cannot have left by the rule, so the straggler must stay for it.
func TestAMemberThatGoesDownWhileItWaitsIsGivenTenMinutes(t *testing.T) {
	t.Parallel()
	const down, last = 80 * time.Second, 100 * time.Second
	for _, rule := range []job.Rule{job.Crash, job.Quorum} {
		for _, straggler := range []Fault{{Kind: Kill, For: last}, {Kind: Pause, At: 2 * time.Second, For: last}} {
			for _, fault := range []Fault{{Kind: Kill}, {Kind: Stop}, {Kind: Kill, Disk: Empty}} {
				straggler.Peers, fault.Peers, fault.At, fault.For = []int{0}, []int{1}, down, 8*time.Minute
				c := Quiet(1, rule, 8, 200)
				c.Leave, c.VaultRate, c.Faults = true, 4, []Fault{straggler, fault}
				t.Run(fmt.Sprint(rule, c.Faults), func(t *testing.T) {
					t.Parallel()
					for peer, o := range allFinish(t, c).Peers {
						if o.Excuse != "" || o.Left == 0 {
							t.Errorf("peer %d never leaves: it waits for %s", peer, o.Excuse)
						}
					}
				})
			}
		}
	}
}

// Peer 1 comes back with an empty disk. By then the straggler, which alone saw that it had not left, has gone down too.
func TestAMemberThatGoesDownWhileItWaitsDoesNotDependOnTheStraggler(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Checksum, job.Quorum} {
		c := Quiet(1, rule, 8, 200)
		c.Leave, c.VaultRate, c.Faults = true, 4, []Fault{
			{Kind: Pause, At: 2 * time.Second, For: 100 * time.Second, Peers: []int{0}},
			{Kind: Kill, At: 80 * time.Second, For: 5 * time.Minute, Peers: []int{1}, Disk: Empty},
			{Kind: Kill, At: 3 * time.Minute, For: Forever, Peers: []int{0}},
		}
		if o := run(t, c).Peers[1]; o.Done < 6*time.Minute {
			t.Errorf("under the %s rule it was not refilled: %s", rule, o.Waiting)
		}
	}
}
