package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// runOfLiars has so many liars sit side by side in the circle, and forge a few pieces of the first.
func runOfLiars(t *testing.T, seed uint64, length int) Config {
	c := Quiet(seed, job.Checksum, 24, 24*32)
	c.PieceChunks, c.Attacks = 1, []string{"collude"}
	stage, err := c.Stage()
	if err != nil {
		t.Fatal(err)
	}
	for pass := range length {
		c.Liars = append(c.Liars, stage.Job.ReaderOrders().PassReader(0, pass))
	}
	return c
}

// holdToRun fails if an honest peer has read more than its own part, a pass for each liar, and one to spare.
func holdToRun(t *testing.T, r *Result, length int) {
	for peer, p := range r.Peers {
		if bound := int64((length+2)*32 + verify.SampleSize(r.Job)); !p.Liar && p.Reads-p.DisputeReads > bound {
			t.Errorf("peer %d read %d chunks, where the bound is %d", peer, p.Reads, bound)
		}
	}
}

func TestAForgeryCostsAPassForEachLiarInItsRun(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		length := []int{5, 1, 3, 6}[seed]
		r := run(t, runOfLiars(t, seed, length))
		if holdToRun(t, r, length); r.Time > 30*time.Second {
			t.Errorf("it took %v, as long as the backstop waits before it reads", r.Time)
		}
	})
}

// Half of the fleet is paused once it has read its part, and the one that will find the forgery is among them.
func TestPassesWaitForTheFleet(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := runOfLiars(t, seed, 14)
		c.Faults = []Fault{{Kind: Pause, At: 4 * time.Second, For: 25 * time.Second, Peers: c.Liars[2:]}}
		c.Liars, c.Patience = c.Liars[:2], time.Minute
		holdToRun(t, run(t, c), 2)
	})
}
