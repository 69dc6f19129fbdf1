package hostile

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// A guise is a false account of the liar's own state, and goes with any behaviour.
// Mixed draws none, so a new guise leaves the night of every seed as it was.
var guises = []behaviour{
	{"feign-thin", "says that its uplink is thin, and by turns swamped, and has every neighbour carry every piece abroad", feignThin},
	{"feign-ample", "says that it is far ahead with uplink to spare, and takes a thin peer's pieces nowhere", feignAmple},
	{"feign-parting", "signs its farewell at once, and tells some that it has all the others, but never the rest", feignParting},
	{"wild-clock", "dates its pulses decades apart, and says that some peers were just heard of", wildClock},
}

// Guises lists the guises that Wrap knows.
func Guises() []string { return names(guises) }

// pose alters a copy of every Pulse.
func (l *liar) pose(alter func(to *link, m *wire.Pulse)) {
	rewrite(l, func(c *link, m *wire.Pulse) wire.Message {
		altered := *m
		alter(c, &altered)
		return &altered
	})
}

func feignThin(l *liar) {
	l.pose(func(c *link, m *wire.Pulse) { m.Thin, m.Swamped = true, (c.peer+int(l.now/(10*time.Second)))%3 != 0 })
	l.every(time.Second, func() {
		for _, c := range l.honestLinks() {
			for range min(l.job.Layout.Pieces(), 16) {
				if i := l.rand.IntN(l.job.Layout.Pieces()); l.held.Has(i) {
					l.send(c, &wire.Have{Fresh: true, Runs: []wire.Run{{From: i, To: i + 1}}})
				}
			}
		}
	})
}

func feignAmple(l *liar) {
	l.pose(func(_ *link, m *wire.Pulse) { m.Ample, m.Held = true, 1<<30 })
	l.onReceive = append(l.onReceive, func(c *link, m wire.Message) wire.Message {
		if have, ok := m.(*wire.Have); ok && have.Fresh && !l.allied.Has(c.peer) {
			l.send(c, &wire.Have{Runs: have.Runs}) // a receipt
			return &wire.Have{Runs: have.Runs}
		}
		return m
	})
}

func feignParting(l *liar) {
	l.pose(func(c *link, m *wire.Pulse) { m.Parting = c.peer%2 == 0 })
	signed := false
	l.every(time.Second, func() {
		if !signed {
			signed = true
			l.publish(ledger.NoteAbout(ledger.FarewellNote, l.cfg.Self), l.notary.SignFarewell(dataset.Hash{}), everyone)
		}
	})
}

// wildClock vouches for every other peer, so that the usual silence seems short.
func wildClock(l *liar) {
	l.pose(func(_ *link, m *wire.Pulse) {
		m.Clock = l.rand.Int64N(1<<52) - 1<<51 + 1
		m.Ages = append([]byte(nil), m.Ages...)
		for peer := 0; peer < len(m.Ages); peer += 2 {
			m.Ages[peer] = 0
		}
	})
}
