package sim

import (
	"errors"
	"testing"
	"time"

	"mete/internal/job"
)

func named(t *testing.T, name string, seed uint64, rule job.Rule, peers int) Config {
	t.Helper()
	night, err := Named(name, rule, peers)
	if err != nil {
		t.Fatal(err)
	}
	return night(seed)
}

func TestAFleetThatStuttersFinishes(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) { run(t, named(t, "stutter", seed, rules[seed], 8)) })
}

func TestLinksAndDisksThatStaySlowCostOnlyTime(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		for _, name := range []string{"uneven", "thin", "slow-disks"} {
			run(t, named(t, name, seed, rules[seed], 12))
		}
	})
}

// Each of these leaves too little for the limit, and the peer that it touches is not excused.
func TestAFaultThatNeverEndsDoesNotStopTheClock(t *testing.T) {
	t.Parallel()
	for _, f := range []Fault{
		{Kind: Pause, For: time.Minute - time.Millisecond, Every: time.Minute},
		{Kind: Kill, For: 10*time.Second - time.Millisecond, Every: 10 * time.Second},
		{Kind: Partition, For: time.Minute, Every: time.Minute},
		{Kind: ThinDown, For: Forever, Amount: 100},
		{Kind: SlowDisk, For: Forever, Amount: 1e6},
	} {
		c := Quiet(1, job.Crash, 8, 2048)
		f.Peers = first(1)
		c.Faults, c.Limit = []Fault{f}, 100*time.Second
		if r := Run(c); !errors.Is(r.Err, ErrStuck) || r.Peers[1].Done == 0 {
			t.Errorf("%v: %v; another peer was done at %v", f, r.Err, r.Peers[1].Done)
		}
	}
}

func TestNoNightBeatsItsFloor(t *testing.T) {
	t.Parallel()
	usual := run(t, named(t, "quiet", 1, job.Crash, 12))
	for name, set := range map[string]func(*Config){
		"uplinks": func(c *Config) {
			c.Faults = []Fault{{Kind: ThinUp, For: Forever, Peers: first(12), Amount: int(c.LinkRate / 2)}}
		},
		"downlink": func(c *Config) { c.Downlinks = map[int]float64{3: c.LinkRate / 2} },
		"vault":    func(c *Config) { c.VaultRate /= 32 },
	} {
		c := named(t, "quiet", 1, job.Crash, 12)
		set(&c)
		if r := run(t, c); r.Floor < usual.Floor*19/10 || r.OverFloor() < 0.9 {
			t.Errorf("at half the %s, the floor goes from %v to %v, and the night takes %v", name, usual.Floor, r.Floor, r.Time)
		}
	}
}
