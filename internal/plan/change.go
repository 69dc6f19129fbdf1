package plan

import (
	"cmp"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/source"
)

// A Change is something that the operator could do. None weakens the declaration.
type Change struct {
	What string `json:"what"`
	// Cost and Bad are those of a quiet night and a bad one afterwards, with what the change itself reads.
	Cost float64 `json:"cost"`
	Bad  float64 `json:"bad_cost"`
}

// worthwhile is the least part of the bill that a change must save.
const worthwhile = 0.05

// changes returns those that would save something on a quiet night of j, or on a
// bad one at little cost to that. The cheapest on a quiet night comes first.
func (q Question) changes(j *job.Job, now Forecast) (changes []Change) {
	offer := func(what string, quiet, bad float64) {
		if quiet < (1-worthwhile)*now.Quiet.Cost || quiet < (1+worthwhile)*now.Quiet.Cost && bad < (1-worthwhile)*now.Bad.Cost {
			changes = append(changes, Change{what, quiet, bad})
		}
	}
	try := func(what string, extra float64, change func(*Question)) {
		changed := q
		change(&changed)
		if s, _, err := changed.choose(); err == nil {
			if j, err := changed.job(s.Rule); err == nil {
				f := changed.forecast(j)
				offer(what, f.Quiet.Cost+extra, f.Bad.Cost+extra)
			}
		}
	}
	try("leave out --rule", 0, func(q *Question) { q.Rule = "" })
	if !q.Sealed {
		publisher := q
		publisher.Peers, publisher.Places = 1, nil
		try("publish a seal, with 'mete seal'", publisher.download().Cost.Total, func(q *Question) { q.Sealed = true })
	}
	if q.S3 && q.Declaration.Byzantine && q.Parts.Size == 0 {
		try("upload with 'aws s3 cp --checksum-algorithm SHA256'", 0, (*Question).uploadWithHashes)
	}
	try("give each file's SHA-256, with --sha256 or --checksums", 0, func(q *Question) {
		q.Files = slices.Clone(q.Files)
		for i := range q.Files {
			q.Files[i].Checksum = dataset.Checksum{Algorithm: dataset.SHA256}
		}
	})
	if places, ok := zonesAsRegions(q.Places); ok {
		split, b := q, now.Quiet.Bill
		split.Places = places
		_, crossing := split.crossings(j)
		b.BetweenZones, b.BetweenRegions = 0, round(crossing) // priced as if all of it went far
		saving := now.Quiet.Cost - q.Prices.price(b).Cost.Total
		offer("make each zone a region in the roster, as eu-west-b for eu-west/b", now.Quiet.Cost-saving, now.Bad.Cost-saving)
	}
	direct, mirrored := q.download().Cost.Total, q.mirrored().Cost.Total
	offer("do without mete, and download directly", direct, direct)
	if q.mayMirror() {
		offer("do without mete, and download from a mirror in each region", mirrored, mirrored)
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Cost, b.Cost) })
	return changes
}

// uploadWithHashes supposes that awscli has, with parts of its usual size.
func (q *Question) uploadWithHashes() {
	q.Files = slices.Clone(q.Files)
	bySize := make([]*dataset.File, len(q.Files))
	for i := range q.Files {
		bySize[i] = &q.Files[i]
	}
	slices.SortStableFunc(bySize, func(a, b *dataset.File) int { return cmp.Compare(b.Size, a.Size) })
	all, small, sealable := 0, 0, true
	for _, f := range bySize {
		parts := int((f.Size + awsPart - 1) / awsPart)
		switch all += parts; {
		case parts > 1:
			q.Heads += 1 + (min(parts, source.MaxParts)+source.PartsPerPage-1)/source.PartsPerPage
			sealable = sealable && parts <= source.MaxParts // or awscli makes them larger
		case parts == 0:
			continue
		case small == source.MostAsked:
			return // nobody asks for the hashes of the rest
		default:
			small, q.Heads = small+1, q.Heads+1
		}
		f.Checksum = dataset.Checksum{Algorithm: dataset.SHA256}
	}
	if sealable && all > small {
		q.Parts = dataset.Parts{Size: awsPart, Hashes: make([]dataset.Hash, all)}
	}
}

// mayMirror is false where a mirror would bill by the chunk too, or there is nowhere to put one.
func (q Question) mayMirror() bool { return q.Prices.Chunks == 0 && q.abroad() > 0 }

// zonesAsRegions fails if some zone is too small to be sent exports, as a region.
func zonesAsRegions(places []Place) (split []Place, ok bool) {
	peers := map[Place]int{}
	for _, p := range places {
		peers[p]++
		split = append(split, Place{Region: p.Region + "/" + p.Zone})
	}
	return split, !slices.ContainsFunc(places, func(p Place) bool { return peers[p]*smallPart < len(places) })
}
