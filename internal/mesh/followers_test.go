package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

// follower makes the site's roster trust a secret, and returns a holder of it on machine c.
func (s *site) follower() (*Host, *fleet.Identity) {
	path := filepath.Join(s.TempDir(), "secret")
	must(s, os.WriteFile(path, []byte(fleet.NewSecret()), 0o600))
	secret, err := fleet.LoadSecret(path)
	must(s, err)
	s.roster.Trust = secret.Roster(0).Trust
	access, err := fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return s.roster, nil },
		Credential: func() (*fleet.Credential, error) { return secret.Issue("c") }})
	must(s, err)
	id, err := access.Identity(s.roster, nil)
	must(s, err)
	h, err := NewHost(Network{Transport: s.net.Machine("c"), Join: []string{"c:7000"}})
	must(s, err)
	s.Cleanup(h.Close)
	return h, id
}

func (s *site) start(h *Host, id *fleet.Identity, job byte) *end {
	e := &end{up: make(chan *Link, 8), down: make(chan *Link, 8), failed: make(chan error, 8), messages: make(chan wire.Message, 8)}
	var err error
	e.Mesh, err = h.Join(Config{Job: dataset.Hash{job}, Identity: id, Handler: e})
	must(s, err)
	s.Cleanup(e.Close)
	e.Start()
	return e
}

func TestAFloodOfFollowersNeitherDelaysNorOustsAMember(t *testing.T) {
	onSite(t, func(s *site) {
		h, follower := s.follower()
		a, b := s.start(s.hosts[0], s.identity(0), 1), s.start(s.hosts[1], s.identity(1), 1)
		for range 2 * maxHandshakes { // each stalls once it has sent its hello
			conn, err := h.dialer.DialContext(s.Context(), "tcp", "a:7946")
			must(s, err)
			go tls.Client(&slowConn{Conn: conn, before: func(writes int, _ net.Conn) {
				if writes == 1 {
					<-s.Context().Done()
				}
			}}, Client(follower, 0, SwarmProtocol)).Handshake()
		}
		began := time.Now()
		for range 2 * memberBurst {
			b.Dial(0)
			next(s, a.up)
			next(s, b.up).Close()
			next(s, a.down)
			next(s, b.down)
		}
		d := a.host.admission
		d.mu.Lock()
		defer d.mu.Unlock()
		if took := time.Since(began); took > time.Second/5 || len(d.unknown.callers) > 0 {
			s.Errorf("a member's calls took %v, and followers hold %d of the common places", took, len(d.unknown.callers))
		}
	})
}

func TestACallByAddressFindsWhoeverIsThere(t *testing.T) {
	onSite(t, func(s *site) {
		h, follower := s.follower()
		a, c := s.start(s.hosts[0], s.identity(0), 1), s.start(h, follower, 1)
		c.DialAt("a:7946")
		if out, in := next(s, c.up), next(s, a.up); out.Peer != 0 || out.Address != "a:7946" || in.Peer != fleet.NoMember || !strings.HasPrefix(in.Remote.Name, "c#") {
			s.Errorf("the follower sees %+v, and the member %+v", out.Remote, in.Remote)
		}
		// The network is in memory, so no call could reach a real address.
		for address, want := range map[string]string{"c:7000": "this node itself", "169.254.1.1:80": "cannot be", "[::ffff:224.0.0.1]:80": "cannot be", "0.0.0.0:80": "cannot be"} {
			c.DialAt(address)
			if err, _ := errors.AsType[AddressError](next(s, c.failed)); err.Address != address || !strings.Contains(err.Error(), want) {
				s.Errorf("a call to %s fails with %+v", address, err)
			}
		}
		ctx, err := NewCall(follower, At("name.test:80"), SwarmProtocol).guard(context.Background())
		if err != nil || refuseSpecial(ctx, "tcp", "[fe80::1]:80", nil) == nil {
			s.Errorf("a name may lead to a link-local address (%v)", err)
		}
	})
}

func TestACallGoesToTheDatasetWithItsJobOrElseItsName(t *testing.T) {
	onSite(t, func(s *site) {
		x, y := s.start(s.hosts[0].Dataset("x"), s.identity(0), 1), s.start(s.hosts[0].Dataset("y"), s.identity(0), 2)
		for _, c := range []struct {
			name string
			job  byte
			want *end
		}{{"x", 1, x}, {"", 2, y}, {"y", 3, y}, {"z", 3, nil}} {
			caller := s.start(s.hosts[1].Dataset(c.name), s.identity(1), c.job)
			if caller.Dial(0); c.want == nil {
				next(s, caller.failed)
			} else {
				next(s, c.want.up)
			}
		}
	})
}
