package replica

import (
	"mete/internal/depot"
	"mete/internal/protocol/verify"
)

// A job that has blamed a checksum for what its quorums had settled would do so in every run. But they may all have read through one
// stale cache, and only new reads can tell. So it begins again, without that file and without its votes.

// maxRetrials bounds what a wrong hash can cost.
const maxRetrials = 7

func (r *Replica) dueForRetrial() bool {
	runs := len(r.testimony.Blamed)
	return signs(r.Job) && !r.Finished() && runs > 0 && runs <= maxRetrials && r.hasWhole(r.testimony.Blamed[runs-1]) && len(r.mismatched) > 0
}

// inheritBlame keeps the count of a job's failed runs when it begins again.
func (h *importer) inheritBlame(self *Replica) {
	for self := range h.opener.each([]*Replica{self}) {
		for _, file := range self.testimony.Blamed {
			depot.KeepRecord(h.store, verify.Blame(file))
		}
	}
}
