package fleettest

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/testsize"
)

var churnSeeds = flag.Int("churn", 1, "how many seeds TestNobodyIsLeftBehind plays for each fleet and event")

// slowly makes a node need up to a minute for the data of these tests.
var slowly = []string{"--download-limit", "10kB"}

const churnChunks = 600

// A churn is a sync that one node is the last to finish.
type churn struct {
	*Fleet
	random    *rand.Rand
	flags     []string // of every node
	rest      Peers
	straggler *Peer
	newcomer  *Peer // a node that may start late; nil if only the roster's are admitted
}

// churnFleets has, for each kind of fleet, the size of its roster and a function that casts it.
var churnFleets = map[string]struct {
	members int
	cast    func(*churn)
}{
	"roster":        {4, func(c *churn) { c.rest, c.straggler = slices.Clone(c.Peers[:3]), c.Peers[3] }},
	"near follower": {3, func(c *churn) { c.castFollowers("region0") }},
	"far follower":  {3, func(c *churn) { c.castFollowers("elsewhere") }},
	"followers among liars": {5, func(c *churn) {
		c.castFollowers("region0")
		c.flags = []string{"--faults", "byzantine", "--beta", "0.2"}
		for i := range 3 {
			c.rest = append(c.rest, c.Follower(fmt.Sprint("g", i), c.newcomer.proof...))
		}
	}},
	"seats": {0, func(c *churn) {
		nodes := c.Joiners(7)
		c.rest, c.straggler, c.newcomer, c.flags = nodes[2:], nodes[0], nodes[1], []string{"--members", "6"}
		c.Net.Alias("mete.svc", c.straggler.Name)
	}},
}

func (c *churn) castFollowers(region string) {
	followers := c.Followers(2)
	c.rest, c.straggler, c.newcomer = slices.Clone(c.Peers), followers[0], followers[1]
	c.straggler.proof = append(slices.Clip(c.straggler.proof), "--region", region)
}

var churnEvents = map[string]func(*churn){
	"reset":       func(c *churn) { c.Net.Reset(c.straggler.Name) },
	"restart":     (*churn).restart,
	"new address": (*churn).move,
	"new roster": func(c *churn) {
		if len(c.Peers) > 0 {
			c.join(addMember(c.Fleet))
		}
	},
	"late seal": func(c *churn) {
		publishSeal(c.Fleet, 6)
		if c.newcomer == nil {
			c.restart()
		} else {
			c.join(c.newcomer)
		}
	},
}

func publishSeal(f *Fleet, peers int) {
	f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", fmt.Sprint(peers))
}

func (c *churn) pause(most time.Duration) { time.Sleep(time.Duration(c.random.Int64N(int64(most)))) }

func (c *churn) join(p *Peer) {
	c.rest = append(c.rest, p)
	p.Get(c.flags...)
}

func (c *churn) startStraggler() { c.straggler.Get(slices.Concat(c.flags, slowly)...) }

func (c *churn) restart() {
	c.straggler.Stop()
	c.pause(time.Second)
	c.startStraggler()
}

// move gives the straggler another address, and tells the fleet so where it must know.
func (c *churn) move() {
	c.straggler.Stop()
	if c.straggler.key != "" {
		editRoster(c.Fleet, c.straggler.Name+":7946", "moved:7946")
	}
	c.Net.Alias("mete.svc", "moved")
	c.straggler.Name = "moved"
	c.startStraggler()
}

func editRoster(f *Fleet, oldAndNew ...string) {
	text, err := os.ReadFile(fleet.RosterPath(f.Dir))
	f.Must(err)
	f.WriteFile(filepath.Base(fleet.RosterPath(f.Dir)), []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))))
}

// sync plays one release. The straggler waits for the rest to start, and the events come once those are done.
func (c *churn) sync(release string, events ...string) {
	c.Vault.Put("a", Chunks(churnChunks, release))
	c.startStraggler()
	c.pause(40 * time.Second)
	c.rest.Get(c.flags...)
	c.rest.AwaitDone()
	for _, event := range events {
		time.Sleep(3 * time.Second) // so that no node's least stay hides a fault
		if c.pause(2 * time.Second); c.straggler.Count(DoneEvent) > 0 {
			c.straggler.fatalf("is done before the %s", event)
		}
		churnEvents[event](c)
	}
	all := append(Peers{c.straggler}, c.rest...)
	all.AwaitDone()
	all.AwaitExit(0)
}

// Each kind of fleet meets each event, and then another that the seed draws. The next release follows, in the fleet as it then is.
func TestNobodyIsLeftBehind(t *testing.T) {
	t.Parallel()
	events := slices.Sorted(maps.Keys(churnEvents))
	for k, kind := range slices.Sorted(maps.Keys(churnFleets)) {
		for e, first := range events {
			for seed := range *churnSeeds {
				random := rand.New(rand.NewPCG(uint64(seed), uint64(k*len(events)+e)))
				second := events[(e+1+random.IntN(len(events)-1))%len(events)]
				t.Run(fmt.Sprintf("%s/%s/%s/%d", kind, first, second, seed), func(t *testing.T) {
					testsize.Sample(t, 4)
					Run(t, churnFleets[kind].members, func(f *Fleet) {
						c := &churn{Fleet: f, random: random}
						churnFleets[kind].cast(c)
						c.sync("monday", first, second)
						f.Must(os.RemoveAll(filepath.Join(f.Dir, DataName, ".mete.seal")))
						c.sync("tuesday")
					})
				})
			}
		}
	}
}
