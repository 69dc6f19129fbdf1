package budget

import "mete/internal/job"

// Repeat pays for asking the vault again for some chunks whose request is far slower than usual, and reports whether it could.
//
// A repeat is a read on credit, so it leaves the ceiling where it is. A peer that must read everything has no room under its ceiling, and makes none.
// One that may have to read everything has only the room that other peers' pieces have spared it.
// Under MaxReads a repeat must also leave room for all the other reads that the credit could still be spent on, since
// a quicker answer is not worth a job that cannot finish.
func (b *Budget) Repeat(chunks int64) bool {
	others := b.priced(b.view.Job.Layout.Chunks()) - b.spent + b.resolving + b.repeated + b.checks
	left := b.Credit() - (b.spent - b.checks) - chunks
	if j := b.view.Job; j.Rule == job.Direct || j.Peers == 1 || left < 0 || !b.fitsUnderOneCopy(chunks) {
		return false
	}
	others = min(others, left)
	if b.limits.MaxReads > 0 && max(b.spent, b.count)+chunks+max(others, 0) > b.limits.MaxReads {
		return false
	}
	b.spent, b.repeated = b.spent+chunks, b.repeated+chunks
	return true
}

// fitsUnderOneCopy reports whether some more chunks keep to a Ceiling that is cut down to one copy of the data, should this peer have to read all that it lacks.
func (b *Budget) fitsUnderOneCopy(chunks int64) bool {
	j := b.view.Job
	if b.ceiling == 0 {
		b.ceiling = Ceiling(j) + RegionalCredit(j, b.limits.Region)
	}
	if b.ceiling < j.Layout.Chunks() {
		return true
	}
	room := b.priced(j.Layout.Chunks()) - (b.spent - b.resolving) - chunks
	for i := range b.view.Unfinished() {
		if !b.Reading(i) && !b.view.Own(i) {
			room -= b.chunks(i)
		}
	}
	return room >= 0
}
