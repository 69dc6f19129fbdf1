package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/testsize"
)

// followed is a quiet night of a few seconds, on which everyone leaves when it may.
func followed(rule job.Rule, members, followers int, trusted bool) Config {
	c := Quiet(1, rule, members, 768)
	c.Followers, c.Leave, c.PieceChunks = followers, true, 8
	if trusted {
		c.Declaration.Liars = 0
	}
	return c
}

func (c *Config) followers() []int { return first(c.nodes())[c.Peers:] }

// nobodyStranded plays a night on which no honest node has an excuse not to finish, unless it is killed.
func nobodyStranded(t *testing.T, c Config) *Result {
	t.Helper()
	r := Run(c)
	if r.Err != nil {
		t.Fatalf("%v\n%v", r.Err, c)
	}
	for id, o := range r.Peers {
		killed := slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.excuses() && slices.Contains(f.Peers, id) })
		if !o.Liar && !killed && o.Done == 0 {
			t.Fatalf("node %d did not finish: %+v", id, o)
		}
	}
	return r
}

// trustedOrNot runs a test under some rules, and again with trusted members where others may lie.
func trustedOrNot(t *testing.T, some []job.Rule, test func(t *testing.T, rule job.Rule, trusted bool)) {
	for _, rule := range some {
		for _, trusted := range []bool{false, true} {
			if trusted && (rule == job.Crash || rule == job.Direct) {
				continue
			}
			t.Run(fmt.Sprintf("%s,trusted=%t", rule, trusted), func(t *testing.T) {
				t.Parallel()
				test(t, rule, trusted)
			})
		}
	}
}

var (
	amongLiars = []job.Rule{job.Seal, job.Checksum, job.Quorum}
	sharing    = []job.Rule{job.Crash, job.Seal, job.Checksum, job.Quorum}
)

func TestFollowersFinishAndAllLeaveAtOnce(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, rules, func(t *testing.T, rule job.Rule, trusted bool) {
		r := nobodyStranded(t, followed(rule, 6, 14, trusted))
		for id, o := range r.Peers {
			if o.Left == 0 || o.Left > r.Time+2*time.Second {
				t.Errorf("node %d left at %v, and the last was done at %v", id, o.Left, r.Time)
			}
			if rule == job.Direct && (o.Reads != r.Job.Layout.Chunks() || o.PieceBytes > 0) {
				t.Errorf("under the direct rule node %d read %d chunks, and took %d bytes from others", id, o.Reads, o.PieceBytes)
			}
		}
		if (trusted || rule == job.Crash) && r.Copies() > 1.02 {
			t.Errorf("members that do not lie read %.2f copies", r.Copies())
		}
	})
}

func TestALoneMemberFeedsFollowers(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, sharing, func(t *testing.T, rule job.Rule, trusted bool) {
		for id, o := range nobodyStranded(t, followed(rule, 1, 5, trusted)).Peers {
			if o.Visits > 1 {
				t.Errorf("node %d needed %d visits", id, o.Visits)
			}
		}
	})
}

func TestHostileFollowersChangeNoMembersBytesOrBill(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, amongLiars, func(t *testing.T, rule job.Rule, trusted bool) {
		for night := range uint64(4) { // On some nights no forgery reaches a member before the true piece does.
			c := followed(rule, 6, 20, trusted)
			c.Seed += night
			quiet := nobodyStranded(t, c)
			c.Rogues, c.Tactics = c.followers()[4:], adversary.Tactics
			if r := nobodyStranded(t, c); r.Copies() > 1.05*quiet.Copies() {
				t.Errorf("seed %d: the members read %.2f copies among hostile followers, and %.2f among honest ones", c.Seed, r.Copies(), quiet.Copies())
			}
		}
	})
}

func TestALateFollowerWithAnOldSeedNeedsOnlyOtherFollowers(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, sharing, func(t *testing.T, rule job.Rule, trusted bool) {
		c := followed(rule, 6, 6, trusted)
		if rule == job.Quorum && !trusted {
			c.Peers = 32
		}
		early, late := c.followers()[:3], c.followers()[3:]
		c.Declaration.Risk = 0.5 // so that the night's claims are too few for an old seed
		c.Join, c.Stays, c.OldSeed = true, early, late
		c.Faults = []Fault{{Kind: Kill, At: time.Minute, For: time.Second, Peers: early}, {Kind: Kill, For: 2 * time.Minute, Peers: late}}
		r := nobodyStranded(t, c)
		if rule == job.Quorum && !trusted && !r.Job.RestsOnOrders() {
			t.Error("every quorum would convince a node with an old seed")
		}
		for id, o := range r.Peers[:c.Peers] {
			if o.Left == 0 || o.Left > time.Minute {
				t.Errorf("member %d left at %v, and so may have served them", id, o.Left)
			}
		}
	})
}

func TestASlowFollowerIsNotLeftBehind(t *testing.T) {
	t.Parallel()
	c := followed(job.Crash, 3, 4, false)
	c.Downlinks = map[int]float64{5: 600}
	if r := nobodyStranded(t, c); r.Peers[5].Done < r.Peers[0].Done+time.Minute {
		t.Errorf("it was done at %v, too soon after the members to show anything", r.Peers[5].Done)
	}
}

func TestHostileFollowersHoldAMemberForAnHourAtMost(t *testing.T) {
	t.Parallel()
	c := followed(job.Seal, 2, 1, true)
	c.Rogues, c.Tactics = c.followers(), []adversary.Tactic{adversary.Hide}
	c.Faults = []Fault{{Kind: Outage, At: followersHold + time.Minute}} // which keeps the night going
	for id, o := range nobodyStranded(t, c).Peers[:c.Peers] {
		if held := o.Left - o.Done; held < followersHold || held > followersHold+time.Second {
			t.Errorf("member %d was done at %v, and left at %v", id, o.Done, o.Left)
		}
	}
}

func TestFollowersLearnOfAWrongHashWithoutReading(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, []job.Rule{job.Crash, job.Seal, job.Checksum}, func(t *testing.T, rule job.Rule, trusted bool) {
		c := followed(rule, 4, 6, trusted)
		c.Files[0].Checksum, c.WrongHash = true, true
		r := Run(c)
		if r.Err != nil {
			t.Fatal(r.Err)
		}
		for id, o := range r.Peers {
			if o.Fail == nil || o.Left == 0 {
				t.Errorf("node %d did not fail and leave: %+v", id, o)
			}
		}
	})
}

func TestFollowersRecoverFromAMembersDamagedRead(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Checksum} {
		c := followed(rule, 2, 30, true)
		c.Files[0].Checksum, c.Flip = true, &Flip{Peer: 1, After: 5}
		if r := nobodyStranded(t, c); r.Copies() < 1.5 {
			t.Errorf("under the %s rule the fleet read %.2f copies, so there was no second try", rule, r.Copies())
		}
	}
}

func TestAFollowerThatComesAfterAllHaveLeftCanOverdraw(t *testing.T) {
	t.Parallel()
	trustedOrNot(t, sharing, func(t *testing.T, rule job.Rule, trusted bool) {
		c := followed(rule, 3, 1, trusted)
		c.Faults = []Fault{{Kind: Kill, For: 2 * time.Minute, Peers: c.followers()}}
		if r := Run(c); r.Err != nil || r.Peers[3].Excuse != Stranded {
			t.Errorf("with no overdraft: %v, %+v", r.Err, r.Peers[3])
		}
		c.Overdraft = 10_000
		nobodyStranded(t, c)
	})
}

func TestDrawnNightsWithFollowers(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config { return DrawFollowers(Draw(seed, 0), 12) }
	nights := testsize.Pick[uint64](40, 600)
	if testsize.Race { // a night has one goroutine, so the detector only slows it
		nights = 4
	}
	Sweep(t.Context(), 1, nights, night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

// smallCrowd has two zones of two racks each.
func smallCrowd(members int) Config {
	c := crowd(1, job.Crash, members, 72-members)
	c.Places, c.Regions, c.Zones = nil, 1, 2
	c.inRacks(18, 2)
	return c
}

func TestFollowersKeepTheirTrafficInTheirRackAndZone(t *testing.T) {
	t.Parallel()
	testsize.OnlyFull(t)
	r := nobodyStranded(t, smallCrowd(10))
	if r.SlowestFloors() > 1.25 || r.MostIntoAZone() > 1.1 || r.leavingRacks() > 0.3 {
		t.Errorf("%.2f floors, %.2f copies into a zone, %.0f%% out of racks: that is more than it should take", r.SlowestFloors(), r.MostIntoAZone(), 100*r.leavingRacks())
	}
}

func TestAboutOneCopyEntersAZoneWithNoMember(t *testing.T) {
	t.Parallel()
	testsize.OnlyFull(t)
	c := smallCrowd(8)
	for peer := range c.Peers {
		c.Places[peer].Zone = c.Places[0].Zone
	}
	if r := nobodyStranded(t, c); r.SlowestFloors() > 1.35 || r.MostIntoAZone() > 1.15 {
		t.Errorf("%.2f floors and %.2f copies into a zone: that is more than it should take", r.SlowestFloors(), r.MostIntoAZone())
	}
}

func TestAFewMembersFeedManyFollowers(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct {
		members, followers, regions, zones int
		floors                             float64
	}{
		"one in each zone":                {3, 45, 1, 3, 1.5},
		"three in each region":            {9, 45, 3, 1, 1.5},
		"one in each zone of two regions": {6, 90, 2, 3, 1.5},
		"one in each crowded zone":        {3, 90, 1, 3, 1.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testsize.OnlyFull(t)
			c := crowd(1, job.Crash, shape.members, shape.followers)
			c.Places, c.Regions, c.Zones = nil, shape.regions, shape.zones
			if r := nobodyStranded(t, c); r.SlowestFloors() > shape.floors || r.Copies() > 1.05 {
				t.Errorf("%.2f floors and %.2f copies read: that is more than it should take", r.SlowestFloors(), r.Copies())
			}
		})
	}
}
