package adversary

import (
	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// replay sends peers away before a latecomer arrives. A second run of the same
// version is the same job, so the farewell that the latecomer signed in the first looks new.
func replay(l *liar) {
	for _, farewell := range append([]*wire.Farewell{l.notary.SignFarewell(dataset.Hash{})}, l.farewells...) {
		l.publish(ledger.NoteAbout(ledger.FarewellNote, farewell.Peer), func() wire.Message { return farewell }, everyone)
	}
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Pulse) { m.Parting = true })
}
