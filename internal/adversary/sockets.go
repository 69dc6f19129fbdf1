package adversary

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mete/internal/fleet"
	"mete/internal/lend"
	"mete/internal/mesh"
	"mete/internal/wire"
)

// Serve plays the liars on real connections, each through its own port and proxy,
// until ctx ends. It calls ready once all the ports are open.
func Serve(ctx context.Context, cfg Config, roster *fleet.Roster, networks map[int]mesh.Network, ready func()) error {
	ctx, stop := context.WithCancelCause(ctx)
	s := &sockets{amongAgents: cfg.AmongAgents, began: time.Now(), stop: stop, meshes: map[int]*mesh.Mesh{}, links: map[*mesh.Link]*Link{}}
	var err error
	if s.adversary, err = New(cfg, s); err != nil {
		return err
	}
	defer s.close()
	for _, l := range cfg.Liars {
		identity, err := fleet.NewIdentity(roster, l.Key)
		if err != nil {
			return err
		}
		m, err := mesh.Listen(mesh.Config{Network: networks[l.Peer], Roster: roster, Identity: identity,
			PieceSize: cfg.Job.Layout.PieceSize(), MaxPoll: wire.MaxPoll(cfg.Job.Layout.Pieces()), Handler: port{s, l.Peer}})
		if err != nil {
			return err
		}
		s.meshes[l.Peer] = m
		m.Host().Handle(lend.Protocol, lendFalsely(m.Host()))
	}
	for _, m := range s.meshes {
		m.Start()
	}
	for _, l := range cfg.Liars {
		go raider{roster, l.Key, s.adversary.victims, networks[l.Peer].Proxy}.attack(ctx, l.Attacks)
	}
	ready()
	for tick := time.Tick(TickEvery); ctx.Err() == nil; <-tick {
		s.locked(func() { s.adversary.Tick(time.Since(s.began)) })
	}
	return context.Cause(ctx)
}

// sockets is the Network of real connections.
type sockets struct {
	began       time.Time
	stop        context.CancelCauseFunc
	meshes      map[int]*mesh.Mesh // by liar
	amongAgents bool
	ignored     sync.Map // of links; see port.ignore

	mu        sync.Mutex
	adversary *Adversary
	links     map[*mesh.Link]*Link
	closing   bool
}

func (s *sockets) Dial(liar, peer int, visit bool) {
	if visit {
		s.meshes[liar].Visit(peer, 20*time.Second)
	} else {
		s.meshes[liar].Dial(peer)
	}
}

func (s *sockets) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closing {
		do()
	}
}

func (s *sockets) close() {
	s.locked(func() { s.closing = true })
	for _, m := range s.meshes {
		m.Close()
	}
}

// A port is the mesh.Handler of one liar.
type port struct {
	*sockets
	liar int
}

func (p port) Up(l *mesh.Link) {
	p.locked(func() { p.links[l] = p.adversary.Up(p.liar, l.Peer, l.Dialed, l.Visit, socket{l}) })
}

func (p port) Message(l *mesh.Link, m wire.Message) {
	if poll, ok := m.(*wire.Poll); ok && poll.Job != p.adversary.job.FleetID() && p.amongAgents {
		p.ignore(l)
	} else if hello, ok := m.(*wire.Hello); ok && hello.Job != p.adversary.job.FleetID() && p.amongAgents {
		p.ignore(l)
	} else if ok && hello.Job != p.adversary.job.FleetID() {
		// Its victims would ignore it, and seem to have withstood the attack.
		p.stop(fmt.Errorf("the adversary's job is %v, but a peer's is %v", p.adversary.job, hello.Terms))
	}
	if _, ignored := p.ignored.Load(l); !ignored {
		p.locked(func() { p.links[l].Receive(time.Since(p.began), m) })
	}
}

// ignore closes a link of another job. Its later messages would name pieces that this job lacks.
func (p port) ignore(l *mesh.Link) {
	p.ignored.Store(l, true)
	socket{l}.Close()
}

func (p port) Down(l *mesh.Link) {
	p.ignored.Delete(l)
	p.locked(func() {
		p.links[l].Down()
		delete(p.links, l)
	})
}

func (p port) DialFailed(peer int, visit bool, _ error) {
	p.locked(func() { p.adversary.DialFailed(p.liar, peer, visit) })
}

func (port) Trickle(*mesh.Link, float64)     {}
func (port) ReadPiece(int, int, []byte) bool { return false } // liars Send their pieces

type socket struct{ *mesh.Link }

func (s socket) Send(m wire.Message) {
	s.Link.Send(m)
	s.Flush()
}
