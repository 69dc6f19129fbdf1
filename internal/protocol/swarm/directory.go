package swarm

import (
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/wire"
)

const (
	maxCallers = 2048 // that a node remembers

	// An answer names so many followers in the asker's rack, in the rest of its zone, and elsewhere.
	namedInRack, namedInZone, namedAbroad = 8, 4, 1
)

// A directory has the followers that have called this node. It takes nobody's word for a third node, and a name has one entry.
type directory struct {
	entries []caller
	byName  map[string]int
}

type caller struct {
	wire.Node
	name   string
	called time.Duration
	turns  int // its calls so far, but for those that pestered
}

// add notes a call, and reports whether the caller is new. In a full directory a new one replaces one at random.
func (d *directory) add(name string, node wire.Node, now time.Duration, random *rand.Rand) bool {
	at, known := d.byName[name]
	switch {
	case known:
	case len(d.entries) < maxCallers:
		at, d.entries = len(d.entries), append(d.entries, caller{})
	default:
		at = random.IntN(maxCallers)
		delete(d.byName, d.entries[at].name)
	}
	turns := 1
	if known {
		turns += d.entries[at].turns
	}
	d.entries[at], d.byName[name] = caller{node, name, now, turns}, at
	return !known
}

// pesters reports whether a follower calls a much-sought member sooner than a hungry one would.
// Where nodes may lie it then gets no link, or those that call most often would win every free place.
// While the member is at work, the wait doubles with each turn that the caller has had, since honest followers seldom need another.
func (s *Swarm) pesters(name string) bool {
	d := &s.open.callers
	at, known := d.byName[name]
	if !known || !s.job.Declaration.Byzantine || s.view.Follows() || len(d.entries) <= maxInbound {
		return false
	}
	wait := hungryAsks * 3 / 4
	if !s.view.Complete() {
		wait = backoff(wait, d.entries[at].turns)
	}
	return s.now-d.entries[at].called < wait
}

// in counts the callers in a place's zone.
func (d *directory) in(p place.Place) (n int) {
	for i := range d.entries {
		if d.entries[i].Place.WholeZone() == p.WholeZone() {
			n++
		}
	}
	return n
}

// referrals names followers for an asker to call: some of this node's callers, and of the neighbours that it dialled.
func (s *Swarm) referrals(asker wire.Node) (nodes []wire.Node) {
	var rack, zone, abroad []*caller
	sort := func(c *caller) {
		switch {
		case c.Address == "" || c.Address == asker.Address:
		case c.Place == asker.Place:
			rack = append(rack, c)
		case c.Place.WholeZone() == asker.Place.WholeZone():
			zone = append(zone, c)
		default:
			abroad = append(abroad, c)
		}
	}
	for i := range s.open.callers.entries {
		sort(&s.open.callers.entries[i])
	}
	for _, l := range s.links {
		if l.open && l.dialed {
			sort(&caller{Node: l.node, called: s.now})
		}
	}
	return slices.Concat(s.drawCallers(rack, namedInRack), s.drawCallers(zone, namedInZone+max(namedInRack-len(rack), 0)), s.drawCallers(abroad, namedAbroad))
}

// drawCallers picks some at random. Each is the later of two, which is likelier to be alive and to have room.
func (s *Swarm) drawCallers(from []*caller, most int) (nodes []wire.Node) {
	for len(from) > 0 && len(nodes) < most {
		at := s.rand.IntN(len(from))
		if other := s.rand.IntN(len(from)); from[other].called > from[at].called {
			at = other
		}
		nodes = append(nodes, from[at].Node)
		from[at], from = from[len(from)-1], from[:len(from)-1]
	}
	return nodes
}

var callable = wire.Callable
