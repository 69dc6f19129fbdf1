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
	broken := allDone(Run(c))
	if broken != nil && !strings.Contains(broken.Error(), "gives up on a sound job") {
		t.Fatal(broken)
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
