package sections

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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
	// silence is how long a node waits for the answer of one, before it asks the next too.
	silence time.Duration
	regions int // see requestHead
}

const (
	groupOfRegion = firstCircle + iota
	region
	groupOfFleet
	wholeFleet
	groupOfKnown
	groupOfJoin
	wholeJoin
	wholeKnown
)

const (
	// groupSize is about how many members share the meeting point of a group.
	groupSize = 24
	// mostJoinGroups is among how many addresses of --join the nodes are spread.
	mostJoinGroups = 16
	// mostPoints is how many meeting points of a circle a node tries.
	mostPoints = 24
	// enoughKnown is how many followers a node must know, for their groups to shield the addresses of --join.
	enoughKnown = 4
	// mostRegions is how many have queues to themselves at one meeting point.
	mostRegions = 16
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

// circles returns the node's circles, the narrowest first. join and known are from search.joined.
func (p *Place) circles(s Section, join, known []mesh.Target) (circles []circle) {
	// A group takes its points from the end of the order, since the wider circle has those at the beginning.
	addGroup := func(c circle, points []mesh.Target, groups int) {
		if groups < 2 {
			return
		}
		own := slices.Index(points, mesh.Member(p.Identity.Self))
		if own < 0 {
			own = rand.IntN(groups)
		}
		for n := own % groups; n < len(points); n += groups {
			c.points = append(c.points, points[n])
		}
		slices.Reverse(c.points)
		circles = append(circles, c)
	}
	near, all := p.members(s)
	addGroup(circle{name: groupOfRegion, needed: 1, silence: nearSilence}, near, len(near)/groupSize)
	circles = append(circles, circle{name: region, points: near, needed: 3, silence: nearSilence})
	// A large region buys a short section for itself. That costs its members less than a chunk each, and spares all of them the calls to other regions.
	if len(near) < len(all) && int64(len(near)) < max(s.Chunks(), groupSize) {
		if len(near) == 0 {
			addGroup(circle{name: groupOfFleet, needed: 1, silence: farSilence}, all, len(all)/groupSize)
		}
		circles = append(circles, circle{name: wholeFleet, points: all, needed: 2, silence: farSilence})
	}
	// The few nodes of --join answer all of the fleet's introductions too, and cannot take a call from each node in time.
	// So nodes first meet at the best ranked of those that they know, which is also the best for most others that know it.
	if len(all) == 0 && len(known) >= enoughKnown {
		circles = append(circles, circle{groupOfKnown, known[:2], 1, farSilence, mostRegions})
	} else { // these are silent for longer, since all are calling them
		addGroup(circle{name: groupOfJoin, needed: 1, silence: 2 * farSilence, regions: mostRegions}, join, min(len(join), mostJoinGroups))
	}
	return append(circles, circle{wholeJoin, join, 2, farSilence, buyingRegions(s.Chunks(), p.Roster.Seats)})
}

// buyingRegions is how many regions of a fleet with no roster may buy a section for themselves, at less than a chunk for each node.
func buyingRegions(chunks int64, nodes int) int {
	return int(min(int64(nodes)/max(chunks, groupSize), mostRegions))
}

// joined returns the addresses of --join, and the other followers that this one has met, each in the order of a section. A member has neither.
func (s *search) joined(ctx context.Context) (join, known []mesh.Target) {
	if s.Identity.Self != fleet.NoMember {
		return nil, nil
	}
	addresses, _ := s.Network.JoinAddresses(ctx) // the job reports a name that has none
	for _, address := range addresses {
		join = append(join, mesh.At(address))
	}
	for _, address := range s.host.Known(mesh.MaxDirectory) {
		if !slices.Contains(addresses, address) {
			known = append(known, mesh.At(address))
		}
	}
	return ranked(join, s.section), ranked(known, s.section)
}
