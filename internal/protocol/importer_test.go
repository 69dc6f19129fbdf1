package protocol_test

import (
	"testing"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// An importer that starts late is starving, and asks for all offers before it has been made the importer.
// If a piece is not offered to it as fresh, its whole region goes without until the end of the night.
func TestALateImporterIsOfferedEveryExport(t *testing.T) {
	const importer = 2
	for late := range 4 {
		r := newRig(t, job.Crash, 40*rigPeers)
		r.say(r.connect(1, true, false), &wire.Heartbeat{})
		for r.view.Progress().Held == 0 {
			r.tick(step.TickEvery)
		}
		for range late {
			r.tick(step.TickEvery)
		}
		l := r.connect(importer, true, false)
		r.say(l, &wire.Widen{})
		for range 30 {
			r.tick(step.TickEvery)
		}
		fresh := bitset.New(r.pieces)
		for _, m := range l.inbox {
			if have, ok := m.(*wire.Have); ok {
				for _, run := range have.Runs {
					if fresh.RemoveRange(run.From, run.To); have.Fresh {
						fresh.AddRange(run.From, run.To)
					}
				}
			}
		}
		if got, want := fresh.Count(0, r.pieces), r.view.Progress().Held; got != want {
			t.Errorf("%d ticks late, it is offered %d of %d as fresh", late, got, want)
		}
	}
}
