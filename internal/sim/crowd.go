package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/place"
)

// A crowd is a few members with many followers, in nine zones of racks whose uplinks are oversubscribed five times.
const (
	crowdFloor = 40 * time.Second // one copy at a link's full speed
	crowdRack  = 40
)

var crowds = []struct {
	name, about string
	set         func(*Config, dice)
}{
	{"quiet", "all start within a second", func(*Config, dice) {}},
	{"churn", "a third of the nodes join in mid-sync, and a fifth, members too, are lost in three bursts", churn},
	{"hostile", "a fifth of the followers are hostile, and as many members withhold if they may lie", func(c *Config, d dice) {
		c.Rogues, c.Tactics = d.part(c.Peers, c.nodes(), c.Followers/5), adversary.Tactics
		if c.Declaration.Liars > 0 {
			c.Liars, c.Attacks = d.part(0, c.Peers, c.Peers/5), []string{"withhold"}
		}
	}},
	{"generations", "links are of three generations, up to ten times apart, and queue as real ones do", func(c *Config, d dice) { d.generations(c) }},
	{"outposts", "only one zone of each region has members", func(c *Config, _ dice) {
		for peer := range c.Peers {
			c.Places[peer].Zone = c.Places[0].Zone
		}
	}},
	{"orphans", "a third of the followers come with an old seed, once every member is gone", func(c *Config, d dice) {
		c.OldSeed, c.Leave, c.Join = d.part(c.Peers, c.nodes(), c.Followers/3), false, true
		c.Faults = append(c.Faults, Fault{Kind: Kill, At: 2 * crowdFloor, For: Forever, Peers: first(c.Peers)},
			Fault{Kind: Kill, For: 3 * crowdFloor, Peers: c.OldSeed})
	}},
}

// part picks so many of the hosts from from to to-1.
func (d dice) part(from, to, count int) []int {
	some := d.Perm(to - from)[:count]
	for n := range some {
		some[n] += from
	}
	return some
}

// churn kills half of its victims, and takes the power from the rest, so that their links fall silent.
func churn(c *Config, d dice) {
	joining := min(c.nodes()/3, c.Followers/2)
	followers := d.part(c.Peers, c.nodes(), joining+c.Followers/5)
	for _, id := range followers[:joining] {
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: oneOf(d, crowdFloor/4, crowdFloor/2, d.upTo(crowdFloor)) + d.upTo(time.Second), Peers: []int{id}})
	}
	for _, id := range slices.Concat(d.part(0, c.Peers, c.Peers/5), followers[joining:]) {
		c.Faults = append(c.Faults, Fault{Kind: oneOf(d, Kill, PowerLoss), At: crowdFloor * oneOf[time.Duration](d, 1, 4, 7) / 10, For: Forever, Peers: []int{id}})
	}
}

// Crowds describes the nights that Crowd knows, a line each.
func Crowds() (text string) {
	for _, n := range crowds {
		text += fmt.Sprintf("  %-12s %s\n", n.name, n.about)
	}
	return text
}

// Crowd is Named for a fleet with followers. trusted declares that no member lies.
func Crowd(name string, rule job.Rule, members, followers int, trusted bool) (func(seed uint64) Config, error) {
	for _, n := range crowds {
		if n.name != name {
			continue
		} else if !slices.Contains(rules, rule) || rule == job.Direct || rule == job.Crash && name == "hostile" {
			return nil, fmt.Errorf("a %s crowd cannot be played under the rule %q", name, rule)
		}
		return func(seed uint64) Config {
			c, d := crowd(seed, rule, members, followers), dice{rand.New(stream(seed, "crowd"))}
			if trusted {
				c.Declaration.Liars = 0
			}
			for id := range c.nodes() {
				c.Faults = append(c.Faults, Fault{Kind: Kill, For: d.upTo(time.Second), Peers: []int{id}})
			}
			n.set(&c, d)
			return c
		}, nil
	}
	return nil, fmt.Errorf("no night with followers is called %q; there are:\n%s", name, Crowds())
}

// crowd has downlinks no wider than uplinks. Together the members can read six copies in a floor, for each reader that a piece needs.
func crowd(seed uint64, rule job.Rule, members, followers int) Config {
	const pieces, pieceChunks, chunkSize = 1024, 4, 2000
	c := Quiet(seed, rule, members, 0)
	c.Followers, c.LightDisks, c.Leave, c.Brief, c.Regions, c.Zones = followers, true, true, true, 3, 3
	c.ChunkSize, c.PieceChunks, c.Files[0].Size = chunkSize, pieceChunks, pieces*pieceChunks*chunkSize
	c.LinkRate = float64(c.Files[0].Size) / crowdFloor.Seconds()
	c.VaultRate = 6 * pieces * pieceChunks / float64(members) / crowdFloor.Seconds()
	if rule == job.Quorum {
		c.VaultRate *= max(float64(members)/3, 1)
	}
	c.Downlinks = map[int]float64{}
	for id := range c.nodes() {
		c.Downlinks[id] = c.LinkRate
	}
	c.inRacks(crowdRack, 5)
	// Each member changes racks with some node of its zone.
	d, zones := dice{rand.New(stream(seed, "racks"))}, c.Regions*c.Zones
	for peer := range members {
		other := peer + zones*d.IntN((c.nodes()-1-peer)/zones+1)
		c.Places[peer], c.Places[other] = c.Places[other], c.Places[peer]
	}
	return c
}

// SlowestFloors is the longest that an honest node took from its own start, in copies at the usual link's speed.
func (r *Result) SlowestFloors() float64 {
	return r.worst(func(o Outcome) int64 { return int64(o.Done - o.Started) }) / float64(r.Copy)
}

// MostIntoAZone is the most copies that entered one zone, from other zones and from the vault.
func (r *Result) MostIntoAZone() (most float64) {
	bytes := map[place.Place]float64{}
	for _, o := range r.Peers {
		if zone := o.Place.WholeZone(); !o.Liar {
			bytes[zone] += float64(o.FarBytes + o.ZoneBytes + o.Reads*int64(r.Job.ChunkSize))
			most = max(most, bytes[zone])
		}
	}
	return most / float64(max(r.Job.Layout.Bytes(), 1))
}

// OfFollowers returns a quantile of a figure over the honest followers that finished.
func (r *Result) OfFollowers(quantile float64, of func(Outcome) float64) float64 {
	var values []float64
	for _, o := range r.Peers[r.Job.Peers:] {
		if !o.Liar && o.Done > 0 {
			values = append(values, of(o))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[int(quantile*float64(len(values)-1))]
}

func ofFollowers(quantile float64, of func(Outcome) float64) func(*Result) float64 {
	return func(r *Result) float64 { return r.OfFollowers(quantile, of) }
}

var followerFigures = []figure{
	{"slowest node, floors", (*Result).SlowestFloors},
	{"median follower, floors", func(r *Result) float64 {
		return r.OfFollowers(0.5, func(o Outcome) float64 { return float64(o.Done-o.Started) / float64(r.Copy) })
	}},
	{"most into a zone, copies", (*Result).MostIntoAZone},
	{"follower's handshakes", ofFollowers(0.5, func(o Outcome) float64 { return float64(o.Handshakes) })},
	{"  at most", ofFollowers(1, func(o Outcome) float64 { return float64(o.Handshakes) })},
	{"follower's control, kB", ofFollowers(0.5, func(o Outcome) float64 { return float64(o.ControlBytes) / 1e3 })},
	{"  at most", ofFollowers(1, func(o Outcome) float64 { return float64(o.ControlBytes) / 1e3 })},
	{"follower's core, kB", ofFollowers(0.5, func(o Outcome) float64 { return float64(o.Memory) / 1e3 })},
	{"  at most", ofFollowers(1, func(o Outcome) float64 { return float64(o.Memory) / 1e3 })},
}

// footprint is about how many bytes can be reached from a value, leaving out the job, which all cores share.
func footprint(v reflect.Value, seen map[uintptr]bool) (size int) {
	switch v.Kind() {
	case reflect.String:
		return v.Len()
	case reflect.Pointer:
		if v.IsNil() || seen[v.Pointer()] || strings.HasSuffix(v.Type().Elem().PkgPath(), "/job") {
			return 0
		}
		seen[v.Pointer()] = true
		return int(v.Type().Elem().Size()) + footprint(v.Elem(), seen)
	case reflect.Interface:
		return footprint(v.Elem(), seen)
	case reflect.Struct:
		for n := range v.NumField() {
			size += footprint(v.Field(n), seen)
		}
	case reflect.Slice:
		element := v.Type().Elem()
		size = v.Cap() * int(element.Size())
		for n := 0; n < v.Len() && element.Kind() > reflect.Array; n++ {
			size += footprint(v.Index(n), seen)
		}
	case reflect.Map:
		size = 2 * v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
	}
	return size
}
