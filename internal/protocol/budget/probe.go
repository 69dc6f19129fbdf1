package budget

import "mete/internal/job"

// A read that misses the seal may mean that the vault is behind it, and then every other read is wasted too. So one piece
// goes first: the one that this peer has reported, or else the first that it reads again. Disputes and reports do not wait.

// ownMisfit returns the piece that this peer has reported in any run, while that is lacking, or one that the job has failed with.
func (b *Budget) ownMisfit() (piece int, ok bool) {
	if b.view.Job.Rule != job.Seal || b.view.Follows() || b.view.Reports() == 0 {
		return 0, false
	} else if piece, ok = b.view.Reported(b.view.Self); ok {
		return piece, true
	}
	piece, ok = b.view.Misfit()
	return piece, ok && !b.view.AwaitsMisfit()
}

// probing reports whether the first piece that missed the seal in this run is having its second read.
func (b *Budget) probing() bool { return b.Reading(b.probe) && b.view.Rereads().Has(b.probe) }

// awaitsPage reports whether a piece's page is on its way from the disk, in a job with a report that cannot be judged without its own.
func (b *Budget) awaitsPage(i int) bool {
	if j := b.view.Job; j.Rule == job.Seal && b.view.Reports() > 0 && !b.view.Sure(i) {
		first, _ := j.Pages()
		for page := range j.TablePages(i) {
			if b.view.Busy(first + page) {
				return true
			}
		}
	}
	return false
}
