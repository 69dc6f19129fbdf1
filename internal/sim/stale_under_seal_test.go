package sim

import (
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestAPeerBehindAStaleCacheFinishesUnderASeal(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Seal, 4, 60)
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
	r := Run(c)
	broken := r.Peers[0].Fail
	if r.Err != nil || broken != nil && !strings.Contains(broken.Error(), "does not match the seal") {
		t.Fatal(r.Err, broken)
	}
	knownbug.Expect(t, "seal-fails-stale-peer", broken)
}

func TestAPeerBehindAStaleCacheFinishesUnderASealAndAHash(t *testing.T) {
	t.Parallel()
	for _, oneIn := range []int64{1, 5} {
		c := Quiet(1, job.Seal, 4, 60)
		c.Files[0].Checksum = true
		c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: oneIn}
		if err := allDone(Run(c)); err != nil {
			t.Error(err)
		}
	}
}

func TestAWrongSealBesideAHashIsBlamedWithOrWithoutAFleet(t *testing.T) {
	t.Parallel()
	for _, down := range [][]int{nil, {3}, {1, 2, 3}} {
		c := Quiet(1, job.Seal, 4, 60)
		c.Files[0].Checksum, c.WrongHash, c.Brief = true, true, true
		if len(down) > 1 { // so that its own share is wrong
			c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
		}
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: down}}
		if r := Run(c); r.Peers[0].Fail == nil {
			t.Errorf("with %v down, it is not: %v", down, r.Err)
		}
	}
}

func TestOneNodeThatBlamesASoundSealFailsNoOther(t *testing.T) {
	t.Parallel()
	for _, stall := range []Fault{{Kind: Outage, Peers: first(4)}, {Kind: Pause, Peers: []int{1, 2, 3}}} {
		for _, seats := range []bool{false, true} {
			c := followed(job.Seal, 4, 1, true)
			if c.VaultRate, c.Brief = 2, true; seats {
				c = WithSeats(c)
				c.Followers = 0
				if stall.Kind == Pause {
					stall.Peers = []int{1, 2}
				}
			}
			c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
			stall.At, stall.For = 8*time.Second, 3*time.Minute
			c.Faults = []Fault{stall}
			r := Run(c)
			for id, o := range r.Peers {
				if (o.Fail != nil) != (id == 0) || (o.Done == 0) != (id == 0) {
					t.Errorf("%s, seats %v: node %d is done after %v, and fails with %v (%v)", stall.Kind, seats, id, o.Done, o.Fail, r.Err)
				}
			}
		}
	}
}

func TestHoldersWaitForVacantSeatsBesideAFailedNode(t *testing.T) {
	t.Parallel()
	c := WithSeats(Quiet(1, job.Seal, 8, 800))
	c.VaultRate, c.Brief, c.PieceChunks = 5, true, 2
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
	c.Faults = []Fault{{Kind: Kill, At: 10 * time.Second, For: 10 * time.Minute, Peers: []int{2, 3, 4, 5, 6, 7}}}
	if r := Run(c); r.Err != nil || r.Peers[0].Fail == nil || r.Peers[1].Done == 0 {
		t.Errorf("%v; the stale node fails with %v", r.Err, r.Peers[0].Fail)
	}
}

func TestAFollowerOutwaitsARestartOfAllButAStaleMember(t *testing.T) {
	t.Parallel()
	c := followed(job.Seal, 4, 1, true)
	c.VaultRate, c.Brief = 2, true
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
	c.Faults = []Fault{{Kind: Stop, At: 8 * time.Second, For: 3 * time.Minute, Peers: []int{1, 2, 3}}}
	knownbug.Expect(t, "stale-node-fails-in-restart", Run(c).Peers[4].Fail)
}
