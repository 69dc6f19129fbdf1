package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh/memnet"
	"mete/internal/wire"
)

// A site is two members, a and b, on a network in memory. a's Host has a service that says who called.
type site struct {
	*testing.T
	net    *memnet.Net
	roster *fleet.Roster
	keys   []ed25519.PrivateKey
	hosts  []*Host
}

const whoProtocol = "who"

func onSite(t *testing.T, test func(*site)) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		s := &site{T: t, net: memnet.New(), roster: new(fleet.Roster)}
		for _, name := range []string{"a", "b"} {
			public, key, _ := ed25519.GenerateKey(nil)
			h, err := NewHost(Network{Transport: s.net.Machine(name)})
			must(t, err)
			t.Cleanup(h.Close)
			s.roster.Peers = append(s.roster.Peers, fleet.Peer{Name: name, Addr: name + ":7946", Key: public})
			s.keys, s.hosts = append(s.keys, key), append(s.hosts, h)
		}
		s.hosts[0].Handle(whoProtocol, func(_ context.Context, from Remote, conn net.Conn) {
			time.Sleep(time.Second)
			fmt.Fprint(conn, from.Name, " ", from.Self)
		})
		test(s)
	})
}

func (s *site) identity(peer int) *fleet.Identity {
	id, err := fleet.NewIdentity(s.roster, s.keys[peer])
	must(s, err)
	return id
}

func (s *site) join(peer int) *end {
	e := &end{up: make(chan *Link, 8), down: make(chan *Link, 8), failed: make(chan error, 8), messages: make(chan wire.Message, 8)}
	var err error
	e.Mesh, err = s.hosts[peer].Join(Config{Roster: s.roster, Identity: s.identity(peer), Handler: e})
	must(s, err)
	s.Cleanup(e.Close)
	return e
}

// ask calls a's service from a peer.
func (s *site) ask(from int) (answer string, err error) {
	err = NewCall(s.identity(from), Member(0), whoProtocol).Request(s.Context(), s.hosts[from].dialer, "", func(conn *tls.Conn) error {
		text, err := io.ReadAll(conn)
		answer = string(text)
		return err
	})
	return answer, err
}

func (s *site) answers(from int, want string) {
	s.Helper()
	if got, err := s.ask(from); got != want || err != nil {
		s.Errorf("the service says %q, %v; want %q", got, err, want)
	}
}

func (s *site) refuses() {
	s.Helper()
	if _, err := s.ask(1); !errors.Is(err, syscall.ECONNREFUSED) {
		s.Errorf("the port does not refuse: %v", err)
	}
}

// moveA gives a another port, in a new roster.
func (s *site) moveA() {
	s.roster = &fleet.Roster{Peers: slices.Clone(s.roster.Peers)}
	s.roster.Peers[0].Addr = "a:8000"
}

func TestThePortIsClosedWhileThereIsNoJob(t *testing.T) {
	onSite(t, func(s *site) {
		for range 2 {
			s.refuses()
			a := s.join(0)
			s.answers(1, "b false")
			s.answers(0, "a true")
			a.Close()
		}
		s.refuses()
	})
}

func TestACallToAHostThatStaysOutlastsItsJobs(t *testing.T) {
	onSite(t, func(s *site) {
		must(s, s.hosts[0].Stay(s.identity(0)))
		time.AfterFunc(time.Second/2, func() { s.join(0).Close() })
		s.answers(1, "b false")
		s.hosts[0].Close()
		s.refuses()
	})
}

func TestLinksExistOnlyFromStartToClose(t *testing.T) {
	onSite(t, func(s *site) {
		must(s, s.hosts[0].Stay(s.identity(0)))
		b := s.join(1)
		for range 2 {
			b.Dial(0)
			if err := next(s, b.failed); b.cfg.Refused(err) {
				s.Error("the port is closed between jobs")
			}
			a := s.join(0)
			b.Dial(0)
			if time.Sleep(time.Second); len(a.up)+len(b.up)+len(b.failed) > 0 {
				s.Fatal("the call did not wait for Start")
			}
			a.Start()
			next(s, a.up)
			next(s, b.up)
			if a.Close(); len(a.down) != 1 {
				s.Error("Close returned before the Handler's last call")
			}
			next(s, b.down)
		}
	})
}

func TestThePortMovesToANewRosterOnceTheOldJobHasLeft(t *testing.T) {
	onSite(t, func(s *site) {
		a := s.join(0)
		s.moveA()
		must(s, s.hosts[0].Stay(s.identity(0)))
		s.refuses()
		a.Close()
		s.answers(1, "b false")
		s.roster = a.cfg.Roster
		s.refuses()
	})
}

func TestAJoinThatFailsLeavesTheHostUsable(t *testing.T) {
	onSite(t, func(s *site) {
		cfg := Config{Roster: s.roster, Identity: s.identity(0)}
		squatter, err := s.net.Machine("a").Listen(":7946")
		must(s, err)
		if _, err := s.hosts[0].Join(cfg); !errors.Is(err, syscall.EADDRINUSE) {
			s.Errorf("with the port taken: %v", err)
		}
		squatter.Close()
		s.join(0)
		if _, err := s.hosts[0].Join(cfg); !errors.Is(err, ErrJoined) {
			s.Errorf("beside another job: %v", err)
		}
		s.answers(1, "b false")
	})
}
