package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/wire"
)

// A night is one kind of trouble, laid over the standard fleet.
type night struct {
	name, about string
	// set is given f peers, drawn without a look at the orders.
	set func(c *Config, faulty []int)
}

var nights = []night{
	{"quiet", "nothing goes wrong", func(*Config, []int) {}},
	{"zones", "each region has three zones", func(c *Config, _ []int) { c.Zones = 3 }},
	{"racks", "and those have racks of 12, whose uplinks are oversubscribed five times", func(c *Config, _ []int) {
		c.Zones = 3
		c.inRacks(12, 5)
	}},
	{"dead", "f peers never start", func(c *Config, faulty []int) {
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: faulty}}
	}},
	{"dying", "f peers die or freeze for good, a few seconds in", func(c *Config, faulty []int) {
		c.Faults = []Fault{
			{Kind: Kill, At: time.Second, For: Forever, Peers: faulty[:len(faulty)/2]},
			{Kind: Pause, At: 2 * time.Second, For: Forever, Peers: faulty[len(faulty)/2:]},
		}
	}},
	{"stutter", "f peers never start, and the rest are frozen for 3.5 s in every 10", func(c *Config, faulty []int) {
		c.Patience, c.Faults = 30*time.Second, []Fault{
			{Kind: Kill, For: Forever, Peers: faulty},
			{Kind: Pause, For: 3500 * time.Millisecond, Every: 10 * time.Second, Peers: first(c.Peers)},
		}
	}},
	{"uneven", "a quarter of the uplinks are an eighth of the usual, and a quarter are double", func(c *Config, _ []int) {
		c.Uplinks, c.Downlinks = map[int]float64{}, map[int]float64{}
		for n, peer := range rand.New(stream(c.Seed, "links")).Perm(c.Peers) {
			c.Uplinks[peer], c.Downlinks[peer] = c.LinkRate*[]float64{0.125, 1, 1, 2}[n%4], 2*c.LinkRate
		}
	}},
	{"generations", "links are of three generations, up to ten times apart, and queue as real ones do", func(c *Config, _ []int) {
		dice{rand.New(stream(c.Seed, "links"))}.generations(c)
	}},
	{"long-pieces", "pieces are of 128 kB, a quarter as many, and downlinks are no wider than uplinks", func(c *Config, _ []int) {
		longer := 128_000 / (c.ChunkSize * c.PieceChunks)
		c.ChunkSize, c.Files[0].Size = c.ChunkSize*longer, c.Files[0].Size*int64(longer)/4
		c.LinkRate, c.Downlinks = c.LinkRate*float64(longer)/4, map[int]float64{}
		for peer := range c.Peers {
			c.Downlinks[peer] = c.LinkRate
		}
	}},
	{"thin", "three downlinks are a quarter of the usual", func(c *Config, faulty []int) {
		c.Downlinks = map[int]float64{}
		for _, peer := range faulty[:min(len(faulty), 3)] {
			c.Downlinks[peer] = c.LinkRate / 4
		}
	}},
	{"slow-disks", "f disks take up to 200 ms for each read or write", func(c *Config, faulty []int) {
		c.Faults = []Fault{{Kind: SlowDisk, For: Forever, Peers: faulty, Amount: 200}}
	}},
	{"busy", "every peer waits a second and a half, on average, for each turn at a processor", func(c *Config, _ []int) {
		c.Faults = []Fault{{Kind: Busy, For: Forever, Peers: first(c.Peers), Amount: 1500}}
	}},
	{"slow-start", "the peers start one by one, over half a minute", func(c *Config, _ []int) {
		for n, peer := range rand.New(stream(c.Seed, "starts")).Perm(c.Peers) {
			c.Faults = append(c.Faults, Fault{Kind: Kill, For: 30 * time.Second * time.Duration(n) / time.Duration(c.Peers), Peers: []int{peer}})
		}
	}},
	{"forgers", "f peers run the honest core, and read the same eight forged chunks", forge},
	{"lull-3", "lull, by three liars", func(c *Config, faulty []int) { attack(c, "lull", faulty[:min(len(faulty), 3)]) }},
	{"bloat-early", "bloat, on one peer that is up three minutes before the rest", func(c *Config, faulty []int) {
		c.Liars, c.Attacks = faulty, []string{"bloat"}
		c.Faults = []Fault{{Kind: Kill, For: 3 * time.Minute, Peers: honest(c)[1:]}}
	}},
	{"aimed-delay", "aim, while the first f honest readers of the forged piece are paused for three minutes", func(c *Config, faulty []int) {
		c.Declaration.Risk, c.Patience = 0.1, 2*time.Second // a small quorum, for the delay to pass
		attack(c, "aim", faulty)
		stage, err := c.Stage()
		must(err)
		c.Faults = append(c.Faults, Fault{Kind: Pause, For: 3 * time.Minute, Peers: adversary.Targets(stage.Job, faulty, len(faulty))})
	}},
	{"second-run", "replay, with the farewells of a first run, while one peer is two minutes late", func(c *Config, faulty []int) {
		c.Leave, c.Brief = true, false
		c.OldFarewells = farewellsOf(*c)
		attack(c, "replay", faulty[:min(len(faulty), 3)])
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: 2 * time.Minute, Peers: honest(c)[:1]})
	}},
}

// attack has some peers lie. They are up first, and the rest start within two seconds.
func attack(c *Config, name string, liars []int) {
	c.Liars, c.Attacks = liars, []string{name}
	starts := rand.New(stream(c.Seed, "starts"))
	for _, peer := range honest(c) {
		late := time.Duration(200+starts.IntN(1800)) * time.Millisecond
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: late, Peers: []int{peer}})
	}
}

func honest(c *Config) []int {
	return slices.DeleteFunc(first(c.Peers), func(peer int) bool { return slices.Contains(c.Liars, peer) })
}

// farewellsOf plays a night, and returns the farewells that were sent in it.
func farewellsOf(c Config) (farewells []*wire.Farewell) {
	seen := map[int]bool{}
	c.Hold = func(_ time.Duration, _, _ int, m wire.Message) time.Duration {
		if done, ok := m.(*wire.Done); ok {
			for _, f := range done.Farewells {
				if !seen[f.Peer] {
					seen[f.Peer], farewells = true, append(farewells, &f)
				}
			}
		}
		return 0
	}
	Run(c)
	return farewells
}

// Nights describes the nights that Named knows, a line each.
func Nights() string {
	var text strings.Builder
	for _, n := range nights {
		fmt.Fprintf(&text, "  %-12s %s\n", n.name, n.about)
	}
	return text.String() + "and, with f liars, each of the attacks:\n" + adversary.Help()
}

// Named returns what makes a night of one kind from a seed.
func Named(name string, rule job.Rule, peers int) (func(seed uint64) Config, error) {
	set := func(c *Config, faulty []int) { attack(c, name, faulty) }
	if at := slices.IndexFunc(nights, func(n night) bool { return n.name == name }); at >= 0 {
		set = nights[at].set
	} else if adversary.Check([]string{name}) != nil {
		return nil, fmt.Errorf("no night is called %q; there are:\n%s", name, Nights())
	}
	if !slices.Contains(rules, rule) {
		return nil, fmt.Errorf("no rule is called %q; there are %v", rule, rules)
	}
	return func(seed uint64) Config {
		c := standard(seed, rule, peers)
		set(&c, rand.New(stream(seed, "faulty")).Perm(peers)[:int(c.Declaration.Beta*float64(peers))])
		return c
	}, nil
}

var rules = []job.Rule{job.Crash, job.Seal, job.Checksum, job.Quorum, job.Direct}

// standard is a quiet night in three regions, shaped like a real one: pieces are
// far larger than the messages about them, and the links set the pace.
func standard(seed uint64, rule job.Rule, peers int) Config {
	const floor, chunkSize = 40, 250 // seconds, bytes
	c := Quiet(seed, rule, peers, 0)
	pieces, readers := 16*peers, 1
	c.ChunkSize, c.PieceChunks = chunkSize, 16
	if rule == job.Quorum {
		pieces, c.PieceChunks, readers = 8*peers, 32, min(peers/2, 32)
	}
	chunks := pieces * c.PieceChunks
	c.Files[0].Size, c.Regions, c.Brief = int64(chunks)*chunkSize, 3, true
	c.LinkRate = float64(chunks) * chunkSize / floor
	c.VaultRate = float64(readers*chunks/peers) * 16 / floor
	return c
}

func first(n int) (peers []int) {
	for peer := range n {
		peers = append(peers, peer)
	}
	return peers
}
