package budget

import (
	"slices"

	"mete/internal/job"
)

// Rank 0 of the gate is always open, and each roster or seed draws new orders. So a peer that is cut off from its fleet would read
// another part of the data for each of them. Therefore a peer that has used up its credit, and has read under other orders,
// reads nothing more at the gate until it has reached its fleet. Without the fleet it could not finish in any case.
// The same holds for the picks of a node with no roster, which each --members draws anew.

// InheritedRecord is the record that a job's count includes reads of an earlier job.
var InheritedRecord = []byte{'I', 0}

func (b *Budget) recoverInherited(records [][]byte) {
	j := b.view.Job
	b.overspent = b.spent-b.resolving+int64(j.PieceChunks) > b.credit.Calm && j.Peers-j.Faulty > 1 && j.Rule != job.Direct &&
		slices.ContainsFunc(records, func(r []byte) bool { return slices.Equal(r, InheritedRecord) })
}

// awaitsFleet reports whether a read that the gate allows must wait. It need not if the gate is open past
// rank 0: then at most f members owe this peer anything, and it may be able to finish without them.
func (b *Budget) awaitsFleet(i int) bool {
	return b.overspent && !b.ungated(i) && b.spent-b.checks+b.chunks(i) > b.Credit() && b.gates[b.view.Kind(i)].open <= 1
}

// Attended says that this peer has reached the k-f members that its fleet needs.
func (b *Budget) Attended() { b.overspent = false }
