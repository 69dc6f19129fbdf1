package budget

import (
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// A seal may come after most members have left, so that the gate never opens. A member that has all its data then lacks only
// the table, which it cannot work out under a selection. It reads all of the table if that keeps it within its Ceiling.

// HadFinished says that this peer had finished the same data in its last job.
func (b *Budget) HadFinished() { b.hadFinished = true }

// Deserted says that this peer is stalled, and has found more than f members gone.
func (b *Budget) Deserted() {
	j := b.view.Job
	first, end := j.Pages()
	if j.Rule != job.Seal || b.view.Follows() && !b.seated || b.view.Held().Count(0, first) < first || b.wholeTable {
		return
	}
	// What it holds may be a guess that the table refutes, and then it needs the rest of its ceiling for the data.
	b.wholeTable = !j.Seats && mostGated(j, end-first) >= end-first
	if b.hadFinished {
		needed := b.spent - b.resolving + int64(j.Liars*j.PieceChunks) // a false report from each
		for page := range b.lacking(verify.Page).All() {
			needed += b.chunks(page)
		}
		b.wholeTable = b.wholeTable || needed <= b.priced(Ceiling(j))
	}
}

// ungated reports whether a piece is a page that this peer may read at any rank.
func (b *Budget) ungated(i int) bool { return b.wholeTable && b.view.Kind(i) == verify.Page }
