package plan

import (
	"maps"
	"math"
	"slices"

	"mete/internal/job"
)

// A Place is where a peer is.
type Place struct{ Region, Zone string }

// What crosses a border is a matter of the swarm's heuristics, so these are fitted
// to runs, not derived; journal/whole-bill.md has the figures.
const (
	// perCrossing is the copies that it takes to bring one into a region or zone.
	perCrossing = 1.1
	// These are the part of its data that a peer takes from its region at large, though its zone has it.
	checksumStraying, usualStraying = 0.125, 0.05
	// Nothing strays into a zone that is sent exports. These are the swarm's conditions for that.
	largeRegion, smallPart = 64, 16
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
	straying := usualStraying
	if j.Rule == job.Checksum {
		straying = checksumStraying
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
	all := q.regions()
	for _, name := range slices.Sorted(maps.Keys(all)) { // so that the sums come out the same each time
		peers := float64(sum(all[name]))
		regions += perCrossing * ((bytes-voted)*(1-peers/k) + unread(peers))
		for _, n := range slices.Sorted(maps.Values(all[name])) {
			entering := perCrossing * (bytes - voted + unread(float64(n)))
			if q.Declaration.Byzantine || peers < largeRegion || float64(n*smallPart) < peers {
				entering += straying * float64(n) * bytes
			}
			zones += (1 - float64(n)/peers) * entering
		}
	}
	return zones, regions
}
