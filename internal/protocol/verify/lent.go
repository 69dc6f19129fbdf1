package verify

import (
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// Sealed reports whether the seal's table has given a piece this root.
func (v *View) Sealed(i int, root dataset.Hash) bool {
	return v.Job.Rule == job.Seal && v.confirmed.Has(i) && v.truth[i] == root
}

// Borrow is Offer for the bytes of a node outside the job, whom the declaration of faults does not cover. It reports whether they were taken.
func (s *State) Borrow(c step.Copy) bool { return s.Sealed(c.Piece(), c.Root()) && s.Offer(c) }
