package budget

import "mete/internal/job"

// Repeat pays for asking the vault again for some chunks whose request is far slower than usual, and reports whether it could.
//
// A repeat is a read on credit, so it leaves the ceiling where it is. A peer that must read everything has no room under its ceiling, and makes none.
// Under MaxReads a repeat must also leave room for all the other reads that the credit could still be spent on, since
// a quicker answer is not worth a job that cannot finish.
func (b *Budget) Repeat(chunks int64) bool {
	others := b.priced(b.view.Job.Layout.Chunks()) - b.spent + b.resolving + b.repeated + b.checks
	left := b.Credit() - (b.spent - b.checks) - chunks
	if j := b.view.Job; j.Rule == job.Direct || j.Peers == 1 || left < 0 {
		return false
	}
	others = min(others, left)
	if b.limits.MaxReads > 0 && max(b.spent, b.count)+chunks+max(others, 0) > b.limits.MaxReads {
		return false
	}
	b.spent, b.repeated = b.spent+chunks, b.repeated+chunks
	return true
}
