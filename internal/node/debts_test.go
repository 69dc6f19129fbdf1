package node

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/protocol"
)

func TestANodeTakesOverTheDebtsOfTheLastJob(t *testing.T) {
	t.Parallel()
	l, last := newLoner(t), dataset.Hash{1}
	l.cfg.Debts = protocol.Debts{Jobs: []dataset.Hash{last}, Followers: true}
	var owed []dataset.Hash
	_, err := l.run(0, func(n *Node, _ func()) { owed = n.Debts().Jobs })
	if l.must(err); !slices.Contains(owed, last) {
		t.Error("the last job's debts are forgotten")
	}
}
