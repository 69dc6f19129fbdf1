package sim

import (
	"maps"
	"slices"
	"time"

	"mete/internal/adversary"
	"mete/internal/protocol"
	"mete/internal/wire"
)

// enlist hands the liars to the adversary, which acts for them whether or not their machines are paused.
func (w *World) enlist() (err error) {
	cfg := adversary.Config{Job: w.Job, Piece: w.Piece, Farewells: w.cfg.OldFarewells}
	for _, peer := range w.cfg.Liars {
		cfg.Liars = append(cfg.Liars, adversary.Liar{Peer: peer, Key: w.hosts[peer].key, Attacks: w.cfg.Attacks})
	}
	if w.adversary, err = adversary.New(cfg, liarsNetwork{w}); err != nil {
		return err
	}
	var tick func()
	tick = func() {
		w.adversary.Tick(w.now)
		w.after(adversary.TickEvery, tick)
	}
	w.after(0, tick)
	return nil
}

type liarsNetwork struct{ w *World }

func (n liarsNetwork) Dial(liar, peer int) {
	if p := n.w.hosts[liar].process; p != nil {
		p.machine.(*puppet).dialing[peer] = true
		p.dial(peer, dialTimeout)
	} else {
		n.w.after(time.Second, func() { n.w.adversary.DialFailed(liar, peer) })
	}
}

// A puppet stands where a liar's core would, and passes what happens on its links to the adversary.
type puppet struct {
	*process
	links   map[protocol.LinkID]*adversary.Link
	dialing map[int]bool
}

func newPuppet(p *process) *puppet {
	return &puppet{p, map[protocol.LinkID]*adversary.Link{}, map[int]bool{}}
}

func (p *puppet) Step(_ time.Duration, event protocol.Event) []protocol.Effect {
	a, self := p.w.adversary, p.host.id
	switch e := event.(type) {
	case protocol.LinkUp:
		if e.Dialed {
			delete(p.dialing, e.Peer)
		}
		p.links[e.Link] = a.Up(self, e.Peer, e.Dialed, liarsEnd{p.end(e.Link)})
	case protocol.DialFailed:
		delete(p.dialing, e.Peer)
		a.DialFailed(self, e.Peer)
	case protocol.LinkDown:
		if l := p.links[e.Link]; l != nil {
			l.Down()
			delete(p.links, e.Link)
		}
	case protocol.Received:
		p.links[e.Link].Receive(p.w.now, e.Message)
	}
	return nil
}

// cutStrings tells the adversary that a liar's process has died.
func (p *puppet) cutStrings() {
	for _, id := range slices.Sorted(maps.Keys(p.links)) {
		p.links[id].Down()
	}
	for peer := range p.dialing {
		p.w.adversary.DialFailed(p.host.id, peer)
	}
}

// A liar's frames do not queue for its uplink: the adversary has all the bandwidth that it wants.
type liarsEnd struct{ *end }

func (e liarsEnd) Send(m wire.Message) {
	if !e.closed {
		e.send(m)
	}
}

func (e liarsEnd) Close() { e.hangUp() }
