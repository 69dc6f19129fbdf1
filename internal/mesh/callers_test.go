package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"mete/internal/fleet"
)

// Every kind of caller tries every kind of callee, for every purpose. Only admitted nodes that reach the node they meant get in,
// and the callee outlives all the rest.
func TestEveryCallerAtEveryCallee(t *testing.T) {
	onSite(t, func(s *site) {
		h, follower := s.follower()
		member, outsider := s.identity(1), s.outsider()
		unsigned := string(slices.Concat(s.roster.Peers[1].Key, make([]byte, 8+ed25519.SignatureSize)))
		for address, callee := range map[string]*end{"a:7946": s.start(s.hosts[0], s.identity(0), 1), "c:7000": s.start(h, follower, 1)} {
			callee.host.Handle(StatusProtocol, func(_ context.Context, _ Remote, conn net.Conn) { fmt.Fprint(conn, "!") })
			isMember := address == "a:7946"
			for _, purpose := range []string{SwarmProtocol, VisitProtocol, LaneProtocol, NudgeProtocol, DirectoryProtocol, StatusProtocol} {
				for _, c := range []struct {
					who      string
					config   *tls.Config
					admitted bool
				}{
					{"a caller with no key that quotes a member's", &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}, NextProtos: []string{purpose, unsigned}}, false},
					{"a member of another roster", Client(outsider, 0, purpose), false},
					{"a member of another roster, by address", NewCall(outsider, At(address), purpose).Config, false},
					{"a member that wants member a", Client(member, 0, purpose), isMember},
					{"a follower that wants member a", Client(follower, 0, purpose), isMember},
					{"a member, by address", NewCall(member, At(address), purpose).Config, true},
					{"a follower, by address", NewCall(follower, At(address), purpose).Config, true},
				} {
					conn, err := s.hosts[1].dialer.DialContext(s.Context(), "tcp", address)
					must(s, err)
					secure := tls.Client(conn, c.config)
					switch err = secure.Handshake(); {
					case !c.admitted:
						if answer, err := io.ReadAll(secure); err == nil || len(answer)+len(callee.up) > 0 {
							s.Errorf("%s got in at %s for %s", c.who, address, purpose)
						}
					case err != nil:
						s.Errorf("%s was refused at %s for %s: %v", c.who, address, purpose, err)
					case purpose == StatusProtocol:
						_, err := io.ReadFull(secure, make([]byte, 1))
						must(s, err)
					case purpose == SwarmProtocol, purpose == VisitProtocol:
						next(s, callee.up)
						conn.Close()
						next(s, callee.down)
					}
					conn.Close()
				}
			}
		}
	})
}

// outsider returns a member of a roster that has one more than the site's.
func (s *site) outsider() *fleet.Identity {
	public, key, _ := ed25519.GenerateKey(nil)
	id, err := fleet.NewIdentity(&fleet.Roster{Trust: s.roster.Trust, Peers: append(slices.Clone(s.roster.Peers), fleet.Peer{Name: "x", Key: public})}, key)
	must(s, err)
	return id
}

// An address may lead to another node at each call, as a load balancer's or a hostile relay's does.
func TestALaneIsTakenOnlyFromTheLinksOwnNode(t *testing.T) {
	onSite(t, func(s *site) {
		h, follower := s.follower()
		s.start(s.hosts[0], s.identity(0), 1)
		s.start(h, follower, 1)
		b := s.start(s.hosts[1], s.identity(1), 1)
		for _, c := range []struct {
			link, lane string
			impostor   *Host
		}{{"a:7946", "c:7000", h}, {"c:7000", "a:7946", s.hosts[0]}} {
			c.impostor.Handle(LaneProtocol, func(_ context.Context, _ Remote, conn net.Conn) {
				if n, _ := conn.Read(make([]byte, len(linkName{}))); n > 0 {
					s.Errorf("%s was told the name of a link with %s", c.lane, c.link)
					conn.Write([]byte{1})
				}
			})
			b.DialAt(c.link)
			link := next(s, b.up)
			if link.Address = c.lane; link.dialLane() != nil {
				s.Errorf("a link with %s took a lane from %s", c.link, c.lane)
			}
		}
	})
}

// A follower that passed a call on to a member would sit in that link, and its delays and cuts would be held against the member.
func TestAMemberIsReachedOnlyAtAnAddressThatTheOperatorGave(t *testing.T) {
	onSite(t, func(s *site) {
		h, follower := s.follower()
		s.start(s.hosts[0], s.identity(0), 1)
		c := s.start(h, follower, 1)
		s.roster.Peers[0].Addr = "behind-nat:7946"
		c.DialAt("a:7946")
		c.VisitAt("a:7946", handshakeTimeout)
		next(s, c.failed)
		next(s, c.failed)

		c.cfg.Join = []string{"a:7946"}
		addresses, _ := c.LookUpJoin(s.Context())
		c.DialAt(addresses[0])
		next(s, c.up)
	})
}
