package leave_test

import (
	"errors"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/knownbug"
	"mete/internal/protocol/leave"
	"mete/internal/wire"
)

// A peer stays for a node that still calls about an earlier job, so it must know those jobs.
func TestEarlierJobsOutlastTheReadingOfTheRecord(t *testing.T) {
	t.Parallel()
	recoverWith := func(holders ...wire.Holder) error {
		l, earlier := leaverOfALargeFleet(true), dataset.Hash{1}
		l.Owe(leave.Debts{Jobs: []dataset.Hash{earlier}, Holders: holders})
		if l.Recover(nil); !slices.Contains(l.Debts().Jobs, earlier) {
			return errors.New("the earlier job is forgotten")
		}
		return nil
	}
	if err := recoverWith(wire.Holder{ID: 2, Node: wire.Node{Address: "there:1"}}); err != nil {
		t.Errorf("with an unfinished partner: %v", err)
	}
	knownbug.Expect(t, "debtless-move-forgets-old-job", recoverWith())
}
