package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/testsize"
)

func TestDrawnNightsInDrawnPlaces(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config { return DrawPlaces(seed, 0) }
	Sweep(t.Context(), 1, testsize.Pick[uint64](6, 100), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%vreplay it with: mete-lab sim --places --seed %d --trace", r.Err, c, c.Seed)
		}
	})
}

// sixSites is a quiet night in two regions of three zones, laid out as a fleet of hundreds would be.
func sixSites(t *testing.T) Config {
	c := named(t, "zones", 1, job.Crash, 36)
	c.Regions, c.Sizes = 2, place.Sizes{Region: 8, Zone: 4, Rack: 4}
	return c
}

// threeRacks is a quiet night in one zone, whose racks of 8 can each send two links' worth.
func threeRacks(t *testing.T) Config {
	c := named(t, "quiet", 1, job.Crash, 24)
	c.Regions = 1
	c.inRacks(8, 4)
	return c
}

func (r *Result) floors() float64 { return r.Time.Seconds() / r.Floor.Seconds() }

// Five copies are the least, and one between the regions. Messages count too, and beside pieces of 4 kB they weigh.
func TestAboutOneCopyEntersEachZone(t *testing.T) {
	t.Parallel()
	r := run(t, sixSites(t))
	within(t, "copies between zones", r.zoneCopies(), 5.75)
	within(t, "copies between regions", r.copiesAbroad(), 1.3)
	within(t, "floors", r.floors(), 1.12)
}

// Every peer imports for some other, so each of these deaths leaves exporters without an importer.
func TestDeadImportersAreReplaced(t *testing.T) {
	t.Parallel()
	c := sixSites(t)
	c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: []int{0, 7}}, {Kind: Kill, At: time.Second, For: Forever, Peers: []int{14, 21}},
		{Kind: Pause, At: time.Second, For: Forever, Peers: []int{28, 35}}}
	r := run(t, c)
	within(t, "copies between zones", r.zoneCopies(), 6)
	within(t, "floors", r.floors(), 1.2)

	// Here one zone loses four of its six importers, so the other two must import for all.
	zone := slices.DeleteFunc(first(c.Peers), func(peer int) bool { return c.place(peer) != c.place(0) })
	c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: zone[:4]}}
	r = run(t, c)
	within(t, "copies between zones", r.zoneCopies(), 6)
	within(t, "floors", r.floors(), 1.2)
}

func TestZonesFinishThoughOneIsLost(t *testing.T) {
	t.Parallel()
	c := sixSites(t)
	lost := slices.DeleteFunc(first(c.Peers), func(peer int) bool { return c.place(peer) != c.place(0) })
	c.Faults = []Fault{{Kind: PowerLoss, At: 3 * time.Second, For: Forever, Peers: lost}}
	r := run(t, c)
	within(t, "copies between zones", r.zoneCopies(), 5.5)
	within(t, "floors", r.floors(), 1.3)
}

func TestMostBytesStayInTheirRack(t *testing.T) {
	t.Parallel()
	r := run(t, threeRacks(t))
	within(t, "the part that leaves a rack", r.leavingRacks(), 0.2)
	within(t, "floors", r.floors(), 1.15)
}

func TestBytesStayInTheirRackThoughItsUplinkHasRoom(t *testing.T) {
	t.Parallel()
	c := named(t, "quiet", 1, job.Crash, 48)
	c.Regions = 1
	c.inRacks(16, 1)
	within(t, "the part that leaves a rack", run(t, c).leavingRacks(), 0.11)
}

// This shows that the racks' uplinks bind, and so that the other tests of racks can fail.
func TestAFleetThatIgnoresItsRacksIsSlow(t *testing.T) {
	t.Parallel()
	c := threeRacks(t)
	c.Sizes = place.Sizes{Rack: c.Peers + 1}
	if r := run(t, c); r.floors() < 1.2 {
		t.Errorf("it took only %.2f floors", r.floors())
	}
}

func TestTheLastPeerOfARackKeepsUp(t *testing.T) {
	t.Parallel()
	c := threeRacks(t)
	c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: first(7)}}
	within(t, "floors", run(t, c).floors(), 1.2)
}

// The racks are too small to count by default, and must not count when the sizes say that they could.
func TestPeersThatMayLieIgnoreRacksAndKeepTheirRegionWhole(t *testing.T) {
	t.Parallel()
	c := named(t, "withhold", 1, job.Seal, 16)
	c.Regions, c.Zones = 1, 2
	c.inRacks(4, 1)
	c.RackRate = 0
	plain := run(t, c)
	c.Sizes = place.Sizes{Region: 2, Zone: 2, Rack: 2}
	if run(t, c).Fingerprint != plain.Fingerprint {
		t.Error("the night took another course")
	}
}

// Racks only add links among liars. A peer whose whole rack lies keeps every neighbour that it would have had with no racks.
func TestAPeerWhoseRackLiesIsNoWorseOff(t *testing.T) {
	t.Parallel()
	c := named(t, "quiet", 1, job.Seal, 16)
	c.Regions = 1
	attack(&c, "withhold", []int{1, 2, 3, 4})
	plain := run(t, c)
	c.inRacks(5, 1)
	c.Sizes, c.RackRate = place.Sizes{Region: 2, Zone: 2, Rack: 2}, 0
	racked := run(t, c)
	within(t, "times as long", racked.Peers[0].Done.Seconds()/plain.Time.Seconds(), 1.05)
	within(t, "shares more", racked.shares(0)-plain.WorstShares(), 0.05)
}
