package plan

import (
	"cmp"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/place"
)

// A Change is something that the operator could do. None weakens the declaration.
type Change struct {
	What string  `json:"what"`
	Cost float64 `json:"cost"` // of a quiet night afterwards, with what the change itself reads
}

// worthwhile is the least part of the bill that a change must save.
const worthwhile = 0.05

// changes returns those that would save something on a quiet night of j, the cheapest first.
func (q Question) changes(j *job.Job, now Bill) (changes []Change) {
	offer := func(what string, cost float64) {
		if cost < (1-worthwhile)*now.Cost.Total {
			changes = append(changes, Change{what, cost})
		}
	}
	try := func(what string, extra float64, change func(*Question)) {
		changed := q
		change(&changed)
		if rule, _, err := job.Choose(changed.Declaration, dataset.ListOf(changed.Files), changed.Sealed, changed.Rule); err == nil {
			if j, err := changed.job(rule); err == nil {
				offer(what, changed.forecast(j).Quiet.Bill.Cost.Total+extra)
			}
		}
	}
	try("leave out --rule", 0, func(q *Question) { q.Rule = "" })
	if !q.Sealed {
		publisher := q
		publisher.Peers, publisher.Followers, publisher.Places = 1, 0, nil
		try("publish a seal, with 'mete seal'", publisher.download().Cost.Total, func(q *Question) { q.Sealed = true })
	}
	try("give each file's SHA-256, with --sha256 or --checksums", 0, func(q *Question) {
		q.Files = append(dataset.NewList(len(q.Files)), q.Files...)
		sum := dataset.NewChecksum(dataset.SHA256, "")
		for i := range q.Files {
			q.Files[i].Checksum = sum
		}
	})
	if places, ok := zonesAsRegions(q.Places); ok {
		split, b := q, now
		split.Places = places
		_, crossing := split.crossings(j)
		b.BetweenZones, b.BetweenRegions = 0, round(crossing) // priced as if all of it went far
		offer("make each zone a region in the roster, as eu-west-b for eu-west/b", q.Prices.price(b).Cost.Total)
	}
	offer("do without mete, and download directly", q.download().Cost.Total)
	if q.mayMirror() {
		offer("do without mete, and download from a mirror in each region", q.mirrored().Cost.Total)
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Cost, b.Cost) })
	return changes
}

// mayMirror is false where a mirror would bill by the chunk too, or there is nowhere to put one.
func (q Question) mayMirror() bool { return q.Prices.Chunks == 0 && q.abroad() > 0 }

// zonesAsRegions fails if some zone is too small to be sent exports, as a region.
func zonesAsRegions(places []place.Place) (split []place.Place, ok bool) {
	for _, p := range places {
		split = append(split, place.Place{Region: p.WholeZone().String()})
	}
	regions := place.NewMap(split, false, place.Sizes{})
	return split, !slices.ContainsFunc(split, func(p place.Place) bool { return regions.Small(p.Region) })
}
