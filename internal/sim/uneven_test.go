package sim

import (
	"runtime"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/testsize"
)

func TestDrawnNightsOnUnevenLinks(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config { return DrawUneven(seed, 0) }
	Sweep(t.Context(), 1, testsize.Pick[uint64](8, 200), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%vreplay it with: mete-lab sim --uneven --seed %d --trace", r.Err, c, c.Seed)
		}
	})
}

// queued is a night on links that queue, each of which would take ten seconds to carry the data.
func queued(rule job.Rule, members, followers int) Config {
	c := Quiet(1, rule, members, 0)
	c.Followers, c.Queues, c.AllLight, c.Brief = followers, true, true, true
	c.ChunkSize, c.PieceChunks, c.Files[0].Size = 10_000, 5, 30e6
	c.LinkRate, c.VaultRate, c.Near, c.Jitter = 3e6, 1e4, 100*time.Microsecond, 50*time.Microsecond
	c.Uplinks, c.Downlinks, c.VaultRates = map[int]float64{}, map[int]float64{}, map[int]float64{}
	for id := range c.nodes() {
		c.Uplinks[id], c.Downlinks[id] = c.LinkRate, c.LinkRate
	}
	return c
}

func slowLinks(c *Config, by float64, from, to int) {
	for id := from; id < to; id++ {
		c.Uplinks[id], c.Downlinks[id] = c.LinkRate/by, c.LinkRate/by
	}
}

// Each node is judged by the floor of its own downlink. The sick ones need only finish.
func TestHealthyNodesStayNearTheirFloors(t *testing.T) {
	t.Parallel()
	for _, night := range []struct {
		name               string
		members, followers int
		sick               int // the first so many
		floors             float64
		set                func(*Config)
	}{
		{"three fast members among many slow ones", 20, 0, 0, 1.3, func(c *Config) { slowLinks(c, 4, 3, 20) }},
		{"four fast members among many that are far slower", 32, 0, 0, 1.4, func(c *Config) { slowLinks(c, 8, 4, 32) }},
		{"a thin uplink", 10, 0, 0, 1.4, func(c *Config) { c.Uplinks[0] /= 8 }},
		{"a region that is far from the vault", 12, 0, 0, 1.3, func(c *Config) {
			c.Regions = 3
			for peer := 0; peer < c.Peers; peer += c.Regions {
				c.VaultRates[peer] = 5
			}
		}},
		{"a link that slows down in mid-sync", 6, 0, 1, 1.3, func(c *Config) {
			c.VaultRate, c.Changes = 100, []SpeedChange{{At: 2 * time.Second, Peer: 0, By: 0.1}}
		}},
		{"a slow member among a few that feed followers", 6, 12, 1, 1.6, func(c *Config) {
			c.Regions = 3
			slowLinks(c, 15, 0, 1)
		}},
	} {
		t.Run(night.name, func(t *testing.T) {
			t.Parallel()
			c := queued(job.Crash, night.members, night.followers)
			night.set(&c)
			r, worst := run(t, c), 0.0
			for id := night.sick; id < c.nodes(); id++ {
				worst = max(worst, r.Peers[id].Done.Seconds()*c.Downlinks[id]/float64(c.Files[0].Size))
			}
			within(t, "floors", worst, night.floors)
			within(t, "copies read", r.Copies(), 1.1)
		})
	}
}

// The simulator's own checks hold each peer to its credit and its ceiling.
func TestLiarsThatMisreportTheirSpeedsCostNoMoreThanSilentOnes(t *testing.T) {
	testsize.Costly(t)
	t.Parallel()
	play := func(name string) *Result {
		c := named(t, "generations", 1, job.Seal, 16)
		attack(&c, name, []int{2, 7, 11})
		return run(t, c)
	}
	silent := play("silent")
	for _, name := range []string{"feign-thin", "feign-ample"} {
		r := play(name)
		within(t, name+": times as long", r.Time.Seconds()/silent.Time.Seconds(), 1.15)
		within(t, name+": shares", r.WorstShares(), 1.4) // the credit is 1.25 and a piece
	}
}

func TestAThinUplinkIsRememberedAndWrongMemoriesFade(t *testing.T) {
	t.Parallel()
	c := queued(job.Crash, 8, 0)
	c.Uplinks[0] /= 8
	first := run(t, c)
	found := first.Peers[0].Speeds
	within(t, "the uplink found, over the true one", max(found.Up/c.Uplinks[0], c.Uplinks[0]/found.Up), 1.3)
	c.Speeds = map[int]step.Speeds{0: found}
	within(t, "times as long with that", run(t, c).Time.Seconds()/first.Time.Seconds(), 1)

	c = queued(job.Crash, 8, 0)
	c.Speeds = map[int]step.Speeds{0: found, 1: {Down: c.LinkRate / 10}, 2: {Down: 10 * c.LinkRate}}
	within(t, "floors, once the links have changed", run(t, c).OverFloor(), 1.25)
}

// One link of this night carries 179 bytes a second. While the backstop had closed that peer's swarm, the swarm kept dialling,
// and the callees' greetings filled the link for ever. Later, the answers to visits that were given too little time did so for an hour.
func TestASwarmThatIsClosedDoesNotFillTheLinkWithGreetings(t *testing.T) {
	t.Parallel()
	run(t, DrawUneven(7301208, 0))
}
