package sim

import (
	"cmp"
	"flag"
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
	span := oneOf(d, 30*ms, 300*ms, 3*time.Second, 12*time.Second) // leaving may take a few milliseconds, or many seconds
	if d.oneIn(2) {
		lasting = nil
	}
	for _, f := range lasting {
		f.Kind, f.At = oneOf(d, f.Kind, Stop), max(end-span/3+d.upTo(span), 0)
		c.Faults = append(c.Faults, f)
	}
	for range 1 + d.IntN(3) {
		f := Fault{Kind: oneOf(d, Kill, Stop, PowerLoss, Pause, Partition, Break, Rot), Amount: 1, At: max(end-span/3+d.upTo(span), 0),
			For: d.upTo(oneOf(d, time.Second, 10*time.Second, time.Minute)), Peers: d.some(c.Peers, oneOf(d, 1, c.Peers/3, c.Peers))}
		if slices.Contains([]Kind{Kill, Stop, PowerLoss}, f.Kind) {
			f.Disk = oneOf(d, Intact, Intact, Old, Empty, Rotten, Truncated)
		}
		c.Faults = append(c.Faults, f)
	}
	return c
}

// withALatecomer is a drawn night of a fleet in which not all are partners, and all leave when they may.
// One honest peer comes when only its partners are left.
func withALatecomer(seed uint64) Config {
	d := dice{rand.New(stream(seed, "latecomer"))}
	c := Draw(seed, 36+d.IntN(45))
	for n := range c.Files {
		c.Files[n].Size = (c.Files[n].Size + 3) / 4
	}
	c.Leave, c.Stays = true, nil
	c.Faults = append(c.Faults, Fault{Kind: Kill, For: time.Minute + d.upTo(time.Minute), Peers: []int{oneOf(d, honest(&c)...)}})
	return c
}

var (
	nightCount = flag.Uint64("nights", 0, "play this many nights in the sweeps about leaving")
	firstNight = flag.Uint64("first-night", 1, "the seed of the first of those")
)

func sweepLeaving(t *testing.T, count uint64, night func(uint64) Config) {
	excused := map[Excuse][]uint64{}
	Sweep(t.Context(), *firstNight, cmp.Or(*nightCount, count), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
		for _, o := range r.Peers {
			if o.Excuse != "" && !slices.Contains(excused[o.Excuse], c.Seed) {
				excused[o.Excuse] = append(excused[o.Excuse], c.Seed)
			}
		}
	})
	for excuse, seeds := range excused {
		t.Logf("%d ended with a peer that waits for %s, such as %v", len(seeds), excuse, seeds[:min(len(seeds), 5)])
	}
}

func TestFaultsAtTheEndOfANight(t *testing.T) {
	t.Parallel()
	sweepLeaving(t, testsize.Pick[uint64](3, 100), atTheEnd)
}

func TestALatecomerToALargeFleet(t *testing.T) {
	t.Parallel()
	sweepLeaving(t, testsize.Pick[uint64](1, 12), withALatecomer)
}

// An excuse that any night could claim would hide all. And the draw must not spare the core what is hard.
func TestLeavingIsDrawnWithEveryHardship(t *testing.T) {
	t.Parallel()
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
