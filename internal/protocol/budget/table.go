package budget

import (
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// A seal may come after most members have left, so that the gate never opens. One that has all its data then lacks only
// the table, which it cannot work out under a selection. Most tables are so short that Ceiling allows for every page.

// Deserted says that this peer is stalled, and has found more than f members gone.
func (b *Budget) Deserted() {
	j := b.view.Job
	if first, end := j.Pages(); j.Rule == job.Seal && !b.view.Follows() && b.view.Held().Count(0, first) == first {
		b.wholeTable = mostGated(j, end-first) >= end-first
	}
}

// ungated reports whether a piece is a page that this peer may read at any rank.
func (b *Budget) ungated(i int) bool { return b.wholeTable && b.view.Kind(i) == verify.Page }
