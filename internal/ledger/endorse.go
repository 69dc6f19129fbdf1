package ledger

import (
	"mete/internal/dataset"
	"mete/internal/wire"
)

// Endorsed returns the list of roots that an honest peer must have endorsed, if there is one.
// The caller has checked the farewells, of which it has one or nil for each peer.
func (l *Ledger) Endorsed(farewells []*wire.Done) (dataset.Hash, bool) {
	endorsers := map[dataset.Hash]int{}
	for _, d := range farewells {
		if d == nil || d.Contents == (dataset.Hash{}) || l.Convicted(d.Peer) {
			continue
		}
		if endorsers[d.Contents]++; endorsers[d.Contents] > l.liarsAtLarge() {
			return d.Contents, true
		}
	}
	return dataset.Hash{}, false
}
