package sim

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// atTheEnd is a drawn night with nothing in it that would excuse the fleet from leaving. Its faulty peers
// go only as it ends, and that is also when some others are stopped, cut off, or lose their disks.
func atTheEnd(seed uint64) Config {
	c, d := Draw(seed, 0), dice{rand.New(stream(seed, "end"))}
	var lasting []Fault
	c.Faults = slices.DeleteFunc(c.Faults, func(f Fault) bool {
		if f.excuses() {
			lasting = append(lasting, f)
		}
		return f.excuses()
	})
	c.Leave, c.Brief, c.Liars, c.Attacks, c.MaxReads = true, true, nil, nil, nil
	end := Run(c).Time
	c.Brief = false
	if d.oneIn(2) {
		lasting = nil
	}
	for _, f := range lasting {
		f.Kind, f.At = oneOf(d, f.Kind, Stop), max(end-4*time.Second+d.upTo(12*time.Second), 0)
		c.Faults = append(c.Faults, f)
	}
	for range 1 + d.IntN(3) {
		f := Fault{Kind: oneOf(d, Kill, Stop, PowerLoss, Pause, Partition, Break, Rot), Amount: 1, At: end + d.upTo(9*time.Second),
			For: d.upTo(oneOf(d, time.Second, 10*time.Second, time.Minute)), Peers: d.some(c.Peers, oneOf(d, 1, c.Peers/3, c.Peers))}
		if slices.Contains([]Kind{Kill, Stop, PowerLoss}, f.Kind) {
			f.Disk = oneOf(d, Intact, Intact, Old, Empty, Rotten, Truncated)
		}
		c.Faults = append(c.Faults, f)
	}
	return c
}

func TestFaultsAtTheEndOfANight(t *testing.T) {
	t.Parallel()
	count := testsize.Pick[uint64](3, 100)
	Sweep(t.Context(), 1, count, atTheEnd, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

// An excuse that any night could claim would hide all. And the draw must not spare the core what is hard.
func TestLeavingIsDrawnWithEveryHardship(t *testing.T) {
	damage, syncs, flips := 0, 0, 0
	for seed := range uint64(600) {
		if c := Draw(seed, 0); c.Leave && c.Rule != job.Direct && slices.ContainsFunc(c.Faults, Fault.damages) {
			if damage++; c.SyncLag > 0 {
				if syncs++; c.Flip != nil {
					flips++
				}
			}
		}
	}
	if flips == 0 {
		t.Errorf("peers leave on %d nights with damaged disks, %d of them with slow syncs, and none of those with a flipped bit", damage, syncs)
	}
}
