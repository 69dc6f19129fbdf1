// Package place says where nodes stand, and which borders between them the swarm respects.
// The swarm lays its links by it, and package plan prices them by it. See journal/zones.md.
package place

import (
	"cmp"
	"strings"
)

// A Place is where a node stands. Zone and Rack may be empty.
type Place struct{ Region, Zone, Rack string }

// Parse splits REGION[/ZONE[/RACK]]. It does not check the names.
func Parse(text string) Place {
	region, rest, _ := strings.Cut(text, "/")
	zone, rack, _ := strings.Cut(rest, "/")
	return Place{region, zone, rack}
}

// String is the inverse of Parse.
func (p Place) String() string {
	switch {
	case p.Rack != "":
		return p.Region + "/" + p.Zone + "/" + p.Rack
	case p.Zone != "":
		return p.Region + "/" + p.Zone
	}
	return p.Region
}

// WholeZone returns the place without its rack.
func (p Place) WholeZone() Place { return Place{Region: p.Region, Zone: p.Zone} }

// A Distance says which borders lie between two places. Each is dearer than the one before.
type Distance int

// The distances.
const (
	SameRack    Distance = iota // or in the same zone, and neither in a rack that counts
	SameZone                    // in different racks
	SameSite                    // in different zones
	OtherSite                   // of the same region
	OtherRegion                 // and so in another site too
)

// Apart is the distance between two places if every border counts.
func Apart(a, b Place) Distance {
	switch {
	case a.Region != b.Region:
		return OtherRegion
	case a.Zone != b.Zone:
		return OtherSite
	case a.Rack != b.Rack:
		return SameZone
	}
	return SameRack
}

// Sizes has the fewest members with which each kind of place is kept apart from those around it.
type Sizes struct {
	Region int // to be split into sites
	Zone   int // to be a site
	Rack   int // to keep its traffic inside
}

// Smaller places than these would lose more time than they save bytes.
var defaultSizes = Sizes{Region: 64, Zone: 16, Rack: 8}

// smallPart bounds the exporters that call one importer: nothing is exported to
// a region under this fraction of the fleet, or to a zone under this fraction of its region.
const smallPart = 16

// A Map divides a fleet into sites, each of which is sent about one copy of the data.
// A site is a whole region, or a large zone of a large region. Small zones belong to the
// site of their region's largest. A Map also answers for places that no member is in.
type Map struct {
	sizes        Sizes
	liars        bool
	followed     bool
	members      int
	regions      map[string]int
	zones, racks map[Place]int
	largest      map[string]Place // each region's largest zone
}

// NewMap maps a fleet by the places of its members, and by whether any of them may lie.
// Zero sizes stand for the defaults.
func NewMap(members []Place, liars bool, sizes Sizes) *Map {
	m := &Map{sizes: cmp.Or(sizes, defaultSizes), liars: liars, members: len(members),
		regions: map[string]int{}, zones: map[Place]int{}, racks: map[Place]int{}, largest: map[string]Place{}}
	for _, p := range members {
		zone := p.WholeZone()
		m.regions[p.Region]++
		m.zones[zone]++
		m.racks[p]++
		if largest, ok := m.largest[p.Region]; !ok || m.zones[zone] > m.zones[largest] {
			m.largest[p.Region] = zone
		}
	}
	return m
}

// NewFollowedMap is NewMap for a roster that admits followers. A few members may then stand for
// thousands of nodes, so a zone needs only enough of them to share its imports, even among liars.
func NewFollowedMap(members []Place, liars bool, sizes Sizes) *Map {
	m := NewMap(members, liars, cmp.Or(sizes, Sizes{Zone: 3, Rack: defaultSizes.Rack}))
	m.followed = true
	return m
}

// Small reports whether a region is sent no exports, and so must fetch for itself.
func (m *Map) Small(region string) bool { return m.regions[region]*smallPart < m.members }

// Sparse reports whether a zone has members, but too few to supply its followers. The few others of its site must help.
func (m *Map) Sparse(p Place) bool {
	zone := m.zones[p.WholeZone()]
	return m.followed && zone > 0 && zone < m.sizes.Zone && zone < m.regions[p.Region] && m.regions[p.Region] <= smallPart
}

// Site names the site of a place by the largest zone in it.
func (m *Map) Site(p Place) Place {
	region, zone := m.regions[p.Region], m.zones[p.WholeZone()]
	// In a split region a piece passes two importers, which gives liars two chances to hold it up.
	split := (m.followed || !m.liars) && region >= m.sizes.Region && !m.Small(p.Region)
	if split && zone >= m.sizes.Zone && zone*smallPart >= region {
		return p.WholeZone()
	}
	return cmp.Or(m.largest[p.Region], Place{Region: p.Region})
}

// rack returns the name of a place's rack, or "" if that does not count.
// Among liars none does, since a rack has too few neighbours to choose from.
func (m *Map) rack(p Place) string {
	if m.liars || m.racks[p] < m.sizes.Rack {
		return ""
	}
	return p.Rack
}

// Distance is the same both ways.
func (m *Map) Distance(a, b Place) Distance {
	switch {
	case a.Region != b.Region:
		return OtherRegion
	case a.Zone != b.Zone && m.Site(a) != m.Site(b):
		return OtherSite
	case a.Zone != b.Zone:
		return SameSite
	case a.Rack != b.Rack && m.rack(a) != m.rack(b):
		return SameZone
	}
	return SameRack
}
