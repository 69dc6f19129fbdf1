package sections

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/fleet"
	"mete/internal/mesh"
)

// A circle is a set of nodes that ask the same meeting points in the same order, which the section's ID decides.
// The first to ask goes on to a wider circle, and the others wait for it. So no node has many callers, most calls stay in their region,
// and only the first of the widest circle buys. A meeting point need not know of the section, so nobody waits for a node that has yet to see the release.
type circle struct {
	name   purpose
	points []mesh.Target
	// needed is how many of them must answer. Several keep a liar, or a node that has only just started, from splitting the circle.
	needed int
}

const (
	groupOfRegion = firstCircle + iota
	region
	groupOfFleet
	wholeFleet
	groupOfJoin
	wholeJoin
)

const (
	// groupSize is about how many members share the meeting point of a group.
	groupSize = 24
	// mostJoinGroups is among how many addresses of --join the nodes are spread.
	mostJoinGroups = 16
	// mostPoints is how many meeting points of a circle a node tries.
	mostPoints = 24
)

// region returns the node's own.
func (p *Place) region() string {
	if self := p.Identity.Self; self != fleet.NoMember {
		return p.Roster.Peers[self].Region
	}
	return p.Region
}

// members returns those of the node's region and all, each in the order of a section.
func (p *Place) members(s Section) (near, all []mesh.Target) {
	for n := range p.Roster.Peers {
		all = append(all, mesh.Member(n))
	}
	all = ranked(all, s)
	return slices.DeleteFunc(slices.Clone(all), func(to mesh.Target) bool { return p.Roster.Peers[to.Peer].Region != p.region() }), all
}

func ranked(points []mesh.Target, s Section) []mesh.Target {
	ranks := make(map[mesh.Target]uint64, len(points))
	for _, to := range points {
		ranks[to] = xxh3.Hash(fmt.Append(s.ID[:], to))
	}
	slices.SortFunc(points, func(a, b mesh.Target) int { return cmp.Compare(ranks[a], ranks[b]) })
	return points
}

// circles returns the node's circles, the narrowest first.
func (p *Place) circles(ctx context.Context, s Section) (circles []circle) {
	// A group takes its points from the end of the order, since the wider circle has those at the beginning.
	addGroup := func(name purpose, points []mesh.Target, groups int) {
		if groups < 2 {
			return
		}
		own := slices.Index(points, mesh.Member(p.Identity.Self))
		if own < 0 {
			own = rand.IntN(groups)
		}
		c := circle{name: name, needed: 1}
		for n := own % groups; n < len(points); n += groups {
			c.points = append(c.points, points[n])
		}
		slices.Reverse(c.points)
		circles = append(circles, c)
	}
	near, all := p.members(s)
	addGroup(groupOfRegion, near, len(near)/groupSize)
	circles = append(circles, circle{region, near, 3})
	// A large region buys a short section for itself. That costs its members less than a chunk each, and spares all of them the calls to other regions.
	if len(near) < len(all) && int64(len(near)) < max(s.Chunks(), groupSize) {
		if len(near) == 0 {
			addGroup(groupOfFleet, all, len(all)/groupSize)
		}
		circles = append(circles, circle{wholeFleet, all, 2})
	}
	if p.Identity.Self == fleet.NoMember {
		addresses, _ := p.Network.JoinAddresses(ctx) // the job reports a name that has none
		var join []mesh.Target
		for _, address := range addresses {
			join = append(join, mesh.At(address))
		}
		join = ranked(join, s)
		addGroup(groupOfJoin, join, min(len(join), mostJoinGroups))
		circles = append(circles, circle{wholeJoin, join, 2})
	}
	return circles
}
