package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/leave"
	"mete/internal/testsize"
)

// These nights show what leaving costs, and how it goes in fleets so large that not all are partners.

// lastExit is how long after the last done the last peer left.
func lastExit(t *testing.T, r *Result) (after time.Duration) {
	t.Helper()
	for peer, o := range r.Peers {
		if o.Left == 0 && o.Done > 0 {
			t.Errorf("peer %d never left: it waits for %s", peer, o.Excuse)
		}
		after = max(after, o.Left-r.Time)
	}
	return after
}

func large(seed uint64, rule job.Rule, peers int, faults ...Fault) Config {
	c := Quiet(seed, rule, peers, 2*peers)
	c.Leave, c.Regions, c.Faults = true, 3, faults
	return c
}

func TestASmallFleetIsGoneInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := Quiet(seed, job.Crash, 2+int(seed)%8, 96)
		c.Leave, c.Near, c.Jitter, c.DiskLag, c.LinkRate = true, 5*ms, 0, 0, 1e9
		if after := lastExit(t, allFinish(t, c)); after > 4*c.Near {
			t.Errorf("%d peers are gone %v after the last done", c.Peers, after)
		}
	}
}

func TestALargeFleetIsGoneAtOnceAfterOneCallToEachPartner(t *testing.T) {
	t.Parallel()
	for rule, peers := range map[job.Rule]int{job.Crash: testsize.Pick(70, 1000), job.Quorum: testsize.Pick(40, 200), job.Checksum: testsize.Pick(40, 200)} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			r, calls := allFinish(t, large(1, rule, peers)), 0
			for _, o := range r.Peers {
				calls = max(calls, o.Calls)
			}
			after := lastExit(t, r)
			if t.Logf("%d peers under %s: gone after %v, %d calls each", peers, rule, after, calls); after > 700*ms || calls != 32 {
				t.Fail()
			}
		})
	}
}

func TestADeadMemberHoldsOnlyItsPartners(t *testing.T) {
	t.Parallel()
	r := run(t, large(1, job.Crash, 70, Fault{Kind: Kill, For: Forever, Peers: []int{0}}, Fault{Kind: Outage, At: time.Minute, For: ms}))
	for peer, o := range r.Peers[1:] {
		isPartner := slices.Contains(leave.Partners(r.Job, 0), peer+1)
		if stays := o.Left == 0; stays != isPartner || stays && !strings.Contains(o.Waiting, "stays for p0 ") {
			t.Errorf("peer %d is its partner: %t; it left at %v, and says %q", peer+1, isPartner, o.Left, o.Waiting)
		}
	}
}

// Only its 32 partners are left, and it believes no fewer than half of the fleet. So they must hold the others' farewells.
func TestALateMemberWithAnOldSeedIsServedByItsPartners(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Quorum, job.Checksum} {
		c := large(1, rule, testsize.Pick(70, 100), Fault{Kind: Kill, For: time.Minute, Peers: []int{0}})
		c.Declaration.Beta, c.Declaration.Liars, c.OldSeed = 0.49, 0.49, []int{0}
		c.Files = []File{{Size: 2000, Checksum: rule == job.Checksum}, {Size: 2000}}
		stage, err := c.Stage()
		must(err)
		// Those who wait for it finish last, when the far side of the ring might have left with its farewells.
		c.Faults = append(c.Faults, Fault{Kind: Pause, At: time.Second, For: 40 * time.Second, Peers: leave.Partners(stage.Job, 0)})
		r := allFinish(t, c)
		if stayed := slices.DeleteFunc(slices.Clone(r.Peers), func(o Outcome) bool { return o.Left < time.Minute }); len(stayed) != 1+len(leave.Partners(r.Job, 0)) || lastExit(t, r) > time.Second {
			t.Errorf("%s: %d stayed, until %v after the last done", rule, len(stayed), lastExit(t, r))
		}
	}
}

// With no gossip, a peer has only its partners' farewells.
func TestAPeerWithTooFewFarewellsWaitsAWhileForMore(t *testing.T) {
	t.Parallel()
	c := large(1, job.Checksum, 70)
	c.Declaration.Beta, c.Declaration.Liars, c.FastPath = 0.49, 0.49, None
	if after := lastExit(t, allFinish(t, c)); after > goneAfter+time.Second {
		t.Errorf("the fleet is gone only after %v", after)
	}
}

// Its outermost partners see half of their own leave. They must not take that for the end of the night, or the rest would follow.
func TestAllPartnersOfAReinstalledMemberWaitForIt(t *testing.T) {
	t.Parallel()
	const night = 30 * time.Second
	c := large(1, job.Crash, 70, Fault{Kind: Kill, At: night, For: time.Second, Peers: first(69)},
		Fault{Kind: Kill, At: night, For: testsize.Pick(time.Minute, 9*time.Minute), Peers: []int{69}, Disk: Empty})
	c.Declaration.Beta = 0
	w, err := New(c)
	must(err)
	w.after(night+c.Faults[1].For-ms, func() {
		if n := w.count((*host).serving); n != 32 {
			t.Errorf("%d wait for it", n)
		}
	})
	if r := w.Run(); r.Err != nil || r.Peers[69].Done == 0 {
		t.Errorf("it is left behind: %v", r.Err)
	}
}

// latecomers is a night on which only so many of 100 peers ever run.
func latecomers(seed uint64, running int) Config {
	c := Quiet(seed, job.Crash, 100, 2000)
	c.Overdraft, c.Brief, c.PieceChunks, c.LinkRate, c.VaultRate = protocol.OverdraftAll, true, 2, 1e6, 1e4
	c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: first(100)[running:]}}
	return c
}

func TestPeersThatOverdrawTogetherReadAboutOneCopy(t *testing.T) {
	t.Parallel()
	for fastPath, most := range map[FastPath]float64{Shipped: 1.25, None: 2} { // random picks overlap in the last rounds
		for running, within := range map[int]time.Duration{1: 70 * time.Second, 4: 3 * time.Minute, 24: 3 * time.Minute} {
			c := latecomers(1, running)
			c.FastPath = fastPath
			r, reads := run(t, c), int64(0)
			for _, o := range r.Peers {
				reads += o.Reads
			}
			copies := float64(reads) / float64(r.Job.Layout.Chunks())
			if t.Logf("fast path %s: %d peers read %.2f copies in %v", fastPath, running, copies, r.Time); copies > most || r.Time > within {
				t.Error("that is too much")
			}
		}
	}
}

func TestAnOverdraftBeginsWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{time.Second, 10 * time.Minute} {
		c := latecomers(1, 1)
		c.OverdraftAfter = after
		if r := run(t, c); r.Time < after || r.Time > after+35*time.Second {
			t.Errorf("with --overdraft-after %v it is done at %v", after, r.Time)
		}
	}
}
