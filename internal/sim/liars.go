package sim

import (
	"maps"
	"slices"
	"time"

	"mete/internal/adversary"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// enlist hands the liars to the adversary, which acts for them whether or not their machines are paused.
func (w *World) enlist() (err error) {
	cfg := adversary.Config{Job: w.Job, Piece: w.Piece, Victims: w.cfg.Victims, Farewells: w.cfg.OldFarewells, Rogues: w.nodesOf(w.cfg.Rogues)}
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

func (n liarsNetwork) Dial(liar, peer int, visit bool) {
	if p := n.w.hosts[liar].process; p != nil {
		p.machine.(*puppet).dialing[call{peer, visit}] = true
		p.dial(step.Dial{Peer: peer}, visit, dialTimeout)
	} else {
		n.w.after(time.Second, func() { n.w.adversary.DialFailed(liar, peer, visit) })
	}
}

// A puppet stands where a liar's core would, and passes what happens on its links to the adversary.
type puppet struct {
	*process
	links   map[step.LinkID]*adversary.Link
	dialing map[call]bool
}

type call struct {
	peer  int
	visit bool
}

func newPuppet(p *process) *puppet {
	return &puppet{p, map[step.LinkID]*adversary.Link{}, map[call]bool{}}
}

func (p *puppet) Step(_ time.Duration, event step.Event) []step.Effect {
	a, self := p.w.adversary, p.host.id
	switch e := event.(type) {
	case step.LinkUp:
		if e.Dialed {
			delete(p.dialing, call{e.Peer, e.Visit})
		}
		p.links[e.Link] = a.Up(self, e.Peer, e.Dialed, e.Visit, liarsEnd{p.end(e.Link)})
	case step.DialFailed:
		delete(p.dialing, call{e.Peer, e.Visit})
		a.DialFailed(self, e.Peer, e.Visit)
	case step.LinkDown:
		if l := p.links[e.Link]; l != nil {
			l.Down()
			delete(p.links, e.Link)
		}
	case step.Received:
		p.links[e.Link].Receive(p.w.now, e.Message)
	}
	return nil
}

// cutStrings tells the adversary that a liar's process has died.
func (p *puppet) cutStrings() {
	for _, id := range slices.Sorted(maps.Keys(p.links)) {
		p.links[id].Down()
	}
	for c := range p.dialing {
		p.w.adversary.DialFailed(p.host.id, c.peer, c.visit)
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
