package ledger

import (
	"mete/internal/dataset"
	"mete/internal/wire"
)

// Endorsed returns the list of roots that an honest peer must have endorsed, if there is one.
// The caller has checked the farewells, of which it has one or nil for each peer.
func (l *Ledger) Endorsed(farewells []*wire.Farewell) (dataset.Hash, bool) {
	endorsers := map[dataset.Hash]int{}
	for _, f := range farewells {
		if f == nil || f.Contents == (dataset.Hash{}) || l.Convicted(f.Peer) {
			continue
		}
		if endorsers[f.Contents]++; endorsers[f.Contents] > l.liarsAtLarge() {
			return f.Contents, true
		}
	}
	return dataset.Hash{}, false
}
