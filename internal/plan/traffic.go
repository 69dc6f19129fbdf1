package plan

import (
	"maps"
	"math"
	"slices"

	"mete/internal/job"
	"mete/internal/place"
)

// What crosses a border is a matter of the swarm's heuristics, so these are fitted
// to runs, not derived; journal/whole-bill.md and zones.md have the figures.
const (
	// perCrossing is the copies that it takes to bring one into a region or zone.
	perCrossing = 1.1
	// straying is the part of its data that a peer takes from its site at large, though its zone has it.
	straying = 0.05
)

// regions counts the peers of each zone of each region.
func (q Question) regions() map[string]map[string]int {
	regions := map[string]map[string]int{}
	for _, p := range q.Places {
		if regions[p.Region] == nil {
			regions[p.Region] = map[string]int{}
		}
		regions[p.Region][p.Zone]++
	}
	return regions
}

// abroad is the part of the fleet that is not in the vault's region, which is taken to be the largest unless it is named.
func (q Question) abroad() float64 {
	if len(q.Places) == 0 {
		return 0
	}
	home := 0
	for name, zones := range q.regions() {
		if q.VaultRegion == "" || q.VaultRegion == name {
			home = max(home, sum(zones))
		}
	}
	return 1 - float64(home)/float64(len(q.Places))
}

func sum(zones map[string]int) (peers int) {
	for _, n := range zones {
		peers += n
	}
	return peers
}

// crossings returns the bytes that peers send between zones, and between regions.
func (q Question) crossings(j *job.Job) (zones, regions float64) {
	if j.Rule == job.Direct {
		return 0, 0
	}
	var voted float64
	for i, f := range q.Files {
		if j.ByQuorum(i) {
			voted += float64(f.Size)
		}
	}
	bytes, k, readers := float64(q.bytes()), float64(q.Peers), j.QuorumTable().Quiet()
	// unread is how much of what goes by quorum has no reader among so many peers.
	unread := func(peers float64) float64 { return voted * math.Pow(1-peers/k, float64(readers)) }
	entering := func(peers float64) float64 { return perCrossing * (bytes - voted + unread(peers)) }
	all, sites := q.regions(), place.NewMap(q.Places, j.Liars > 0, place.Sizes{})
	if q.Followers > 0 {
		sites = place.NewFollowedMap(q.Places, j.Liars > 0, place.Sizes{})
	}
	inSite := map[place.Place]float64{}
	for _, p := range q.Places {
		inSite[sites.Site(p)]++
	}
	for _, name := range slices.Sorted(maps.Keys(all)) { // so that the sums come out the same each time
		peers := float64(sum(all[name]))
		regions += perCrossing * ((bytes-voted)*(1-peers/k) + unread(peers))
		for _, zone := range slices.Sorted(maps.Keys(all[name])) {
			at, n := place.Place{Region: name, Zone: zone}, float64(all[name][zone])
			site := sites.Site(at)
			zones += (1 - n/inSite[site]) * (entering(n) + straying*n*bytes)
			if at == site { // once for each site: what the region's other sites export to it
				zones += (1 - inSite[site]/peers) * entering(inSite[site])
			}
		}
	}
	return zones, regions
}
