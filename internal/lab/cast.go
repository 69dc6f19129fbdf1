package lab

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A role is one peer's part in a scenario.
type role struct {
	name    string
	region  int // from 1
	zone    int // from 0
	follows bool
	group   *Group
	link    Link
}

// cast gives out the roles, in roster order. Regions are equal runs of the
// roster, and the seed draws the groups.
func (sc *Scenario) cast() ([]role, error) {
	rest := &Group{Name: "rest"}
	roles := make([]role, sc.Peers)
	for i := range roles {
		roles[i] = role{name: fmt.Sprint("p", i), region: 1 + i*sc.Regions/sc.Peers, zone: i % max(sc.Zones, 1), follows: sc.follows(i), group: rest, link: sc.Link}
	}
	shuffled := rand.New(rand.NewPCG(sc.Seed, 0)).Perm(sc.Peers)
	for _, regional := range []bool{true, false} { // so that no other group empties a region first
		for i := range sc.Groups {
			g := &sc.Groups[i]
			if (g.Region != 0) != regional {
				continue
			}
			wanted := g.Count
			for _, at := range shuffled {
				if r := &roles[at]; wanted > 0 && r.group == rest && r.follows == (sc.Members > 0) && (!regional || r.region == g.Region) {
					wanted--
					r.group = g
					if g.Link != nil {
						r.link = *g.Link
					}
				}
			}
			if wanted > 0 {
				return nil, fmt.Errorf("group %q is %d peers short; groups cannot overlap, or exceed their region", g.Name, wanted)
			}
		}
	}
	return roles, nil
}

// among reports whether a step's "who" includes the role.
func (r role) among(who []string) bool {
	return slices.ContainsFunc(who, func(name string) bool {
		return name == "all" || name == r.group.Name || name == regionName(r.region)
	})
}
