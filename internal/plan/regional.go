package plan

import (
	"maps"
	"slices"

	"mete/internal/job"
	"mete/internal/protocol/budget"
)

// mayCopyByRegion reports whether --regional-copy would change a job.
func (q Question) mayCopyByRegion(j *job.Job) bool {
	return j.KeepsReaders() && !j.Seats && len(q.regions()) > 1
}

// byRegion turns the reads of one copy for the fleet into those of one copy for each region. The smallest region has the worst peer.
func (q Question) byRegion(j *job.Job, quiet, bad, ceiling *reads) {
	var sizes []int
	for zones := range maps.Values(q.regions()) {
		sizes = append(sizes, sum(zones))
	}
	copies, smallest := float64(len(sizes)), slices.Min(sizes)
	for _, r := range []*reads{quiet, bad} {
		r.mean, r.requests, r.worst = copies*r.mean, copies*r.requests, r.worst*float64(j.Peers)/float64(smallest)
	}
	var more float64
	for _, size := range sizes {
		more += float64(budget.RegionalCredit(j, size)) * float64(size) / float64(j.Peers)
	}
	*ceiling = ceiling.plus(reads{more, float64(budget.RegionalCredit(j, smallest)), more * ceiling.requests / max(ceiling.mean, 1)})
}

// otherCopies prices the quiet night that --regional-copy would give, or that leaving it out would.
func (q Question) otherCopies(j *job.Job) *Night {
	if !q.mayCopyByRegion(j) {
		return nil
	}
	q.RegionalCopy = !q.RegionalCopy
	return new(q.forecast(j).Quiet)
}
