package adversary

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/protocol/leave"
	"mete/internal/wire"
)

// These attack leaving: they send peers away too soon, or keep them.

// answerCalls has a liar answer its partners' calls.
func (l *liar) answerCalls(answer func(c *Link, m *wire.Done)) {
	on(&l.hosting, func(c *Link, _ *wire.Done) {
		m := &wire.Done{Job: l.job.FleetID()}
		answer(c, m)
		c.send(m)
	})
}

// letGo is the answer of a partner that has finished, and needs nothing.
func letGo(_ *Link, m *wire.Done) { m.Finished, m.Release = true, true }

// replay sends peers away before a latecomer arrives. A second run of the same version is the same job, so the
// farewell that the latecomer signed in the first looks new. The liar also swears that it saw each signer finish.
func replay(l *liar) {
	farewells := append([]*wire.Farewell{l.notary.SignFarewell(dataset.Hash{})}, l.farewells...)
	for _, farewell := range farewells {
		l.publish(farewellOf(farewell.Peer), always(farewell))
	}
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) { m.Parting = true })
	l.answerCalls(func(c *Link, m *wire.Done) {
		letGo(c, m)
		partners := leave.Partners(l.job, c.peer)
		for _, farewell := range farewells {
			if slices.Contains(partners, farewell.Peer) && len(m.Farewells) < wire.MaxFarewells {
				m.Farewells = append(m.Farewells, *farewell)
			}
		}
	})
}

// feignParting keeps half of the fleet waiting for it. It also calls its partners afresh each second, and
// changes its story each time, to see whether that makes them record, sync or dial without bound.
func feignParting(l *liar) {
	farewell := l.notary.SignFarewell(dataset.Hash{})
	l.publish(farewellOf(l.self), always(farewell))
	l.onPulse = append(l.onPulse, func(c *Link, m *wire.Heartbeat) { m.Parting = c.peer%2 == 0 })
	l.answerCalls(func(c *Link, m *wire.Done) {
		m.Release = c.peer%2 == 0
		m.Finished, m.Farewells = m.Release || l.rand.IntN(2) == 0, []wire.Farewell{*farewell}
	})
	l.visiting.onOpen = append(l.visiting.onOpen, func(c *Link) { c.send(&wire.Done{Job: l.job.FleetID(), Finished: l.rand.IntN(2) == 0}) })
	on(&l.visiting, func(c *Link, _ *wire.Done) { c.hangUp() })
	partners := slices.DeleteFunc(leave.Partners(l.job, l.self), func(peer int) bool { return !slices.Contains(l.victims, peer) })
	l.every(time.Second, func() {
		for _, peer := range partners {
			l.call(&l.visiting, peer)
		}
	})
}
