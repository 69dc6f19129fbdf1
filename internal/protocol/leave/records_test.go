package leave_test

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/protocol/leave"
	"mete/internal/wire"
)

// A peer stays for a node that still calls about an earlier job, so it must know those jobs.
func TestEarlierJobsOutlastTheReadingOfTheRecord(t *testing.T) {
	t.Parallel()
	for _, holders := range [][]wire.Holder{nil, {{ID: 2, Node: wire.Node{Address: "there:1"}}}} {
		l, earlier := leaverOfALargeFleet(true), dataset.Hash{1}
		l.Owe(leave.Debts{Jobs: []dataset.Hash{earlier}, Holders: holders})
		if l.Recover(nil); !slices.Contains(l.Debts().Jobs, earlier) {
			t.Errorf("with %d unfinished partners, the earlier job is forgotten", len(holders))
		}
	}
}
