package status

// This file sums up the peers of a View, for the fleet and for each region and zone.

import (
	"cmp"
	"maps"
	"slices"
)

// A Group sums up a zone, a region, or the whole fleet.
type Group struct {
	Name   string        `json:"name,omitempty"`
	Size   int           `json:"size"`
	States map[State]int `json:"states"`
	Part   float64       `json:"part"` // of the dataset, on average over the peers that are present or done
	// Slowest names the peer that holds least, of those that are present and not done.
	Slowest     string  `json:"slowest,omitempty"`
	SlowestPart float64 `json:"slowest_part,omitempty"`

	present int
}

// Reads are in chunks, as the peers count them. Only the vault's meter is beyond doubt.
type Reads struct {
	Total  int64 `json:"total"`
	Median int64 `json:"median"` // among members, as is Credit
	Most   int64 `json:"most"`
	// Credit is what the median peer may read on hints alone. Beyond it, only its own progress permits more.
	Credit int64 `json:"credit"`
	// MostCredits is the most that any peer has read, in multiples of its own credit. A follower has none, and is held to Credit.
	MostCredits float64 `json:"most_credits"`
	// Direct is what the same peers would read for the whole job, without mete.
	Direct float64 `json:"direct"`
}

func (v *View) sumUp(records []peerRecord) {
	regions, zones := groups{}, groups{}
	var reads, credits, reused, moved, succeeded []int64
	var left []float64
	for i, p := range v.Peers {
		regions.add(p.Region, &p)
		zones.add(p.zone(), &p)
		*v.Nodes.of(p.Standing)++
		if v.Group.add(&p); p.Follower {
			v.Followers++
		}
		if p.Left > 0 || p.Standing == current {
			left = append(left, p.Left)
		}
		if p.Counted {
			v.Reads.Direct += float64(v.Job.Chunks)
		}
		if i >= v.voters && v.followersMayLie() {
			if p.Counted || p.apart {
				v.FollowersCost = v.FollowersCost.plus(records[i].report.Cost)
			}
			continue
		}
		if r := records[i].report; r != nil && p.State != Convicted && (i < v.voters || r.Succeeded > 0) {
			succeeded = append(succeeded, r.Succeeded)
		}
		if p.Counted || p.apart {
			v.Cost = v.Cost.plus(records[i].report.Cost)
		}
		if p.Counted {
			if !p.Follower {
				reads, credits = append(reads, p.Reads), append(credits, records[i].report.Credit)
			}
			reused, moved = append(reused, records[i].report.Reused), append(moved, records[i].report.Moved)
			v.Reads.Total = min(v.Reads.Total+p.Reads, maxNumber)
		}
	}
	if v.seats > 0 { // a node that needs no data takes no member slot, as after a rollback
		v.Followers = min(v.Followers, max(v.Size-v.seats, 0))
	}
	v.Nodes.Down += v.unmet()
	v.Regions, v.Zones = regions.sorted(), zones.sorted()
	if len(succeeded) > 0 {
		v.Succeeded = slices.Min(succeeded)
	}
	v.Reads.Median, v.Reads.Most = medianAndMost(reads)
	v.Reads.Credit, _ = medianAndMost(credits)
	for i, p := range v.Peers {
		if !p.Counted && !p.apart || i >= v.voters && v.followersMayLie() {
			continue
		} else if credit := cmp.Or(records[i].report.Credit, v.Reads.Credit); credit > 0 {
			v.Reads.MostCredits = max(v.Reads.MostCredits, float64(p.Reads)/float64(credit))
		}
	}
	v.Reused, _ = medianAndMost(reused)
	v.Moved, _ = medianAndMost(moved)
	v.TypicalLeft, v.LastLeft = medianAndMost(left)
}

type groups map[string]*Group

func (all groups) add(name string, p *Peer) {
	if all[name] == nil {
		all[name] = &Group{Name: name}
	}
	all[name].add(p)
}

func (all groups) sorted() []Group {
	list := []Group{} // which is not null in JSON
	for _, name := range slices.Sorted(maps.Keys(all)) {
		list = append(list, *all[name])
	}
	return list
}

func (g *Group) add(p *Peer) {
	if g.States == nil {
		g.States = map[State]int{}
	}
	g.Size++
	g.States[p.State]++
	if p.present() {
		g.present++
		g.Part += (p.Part - g.Part) / float64(g.present)
	}
	if busy := p.State == Working || p.State == Slow || p.State == Waiting; busy && (g.Slowest == "" || p.Part < g.SlowestPart) {
		g.Slowest, g.SlowestPart = p.Name, p.Part
	}
}

func medianAndMost[N int64 | float64](values []N) (median, most N) {
	if len(values) == 0 {
		return 0, 0
	}
	slices.Sort(values)
	return values[len(values)/2], values[len(values)-1]
}
