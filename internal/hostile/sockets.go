package hostile

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"mete/internal/fleet"
	"mete/internal/wire"
)

// Sockets attacks the ports of the fleet, beside whatever the liar's core does.
type Sockets struct {
	Roster *fleet.Roster
	Key    ed25519.PrivateKey
	Allies []int
	Proxy  string // as for mesh.Network
}

// A raid is one connection's worth of an attack. The connection is closed for it after raidLasts.
type raid struct {
	name, about string
	every       time.Duration
	run         func(s Sockets, conn net.Conn, peer int) error
}

const raidLasts = 5 * time.Second

var raids = []raid{
	{"flood-sockets", "opens connections to one victim, and never finishes a handshake", 50 * time.Millisecond, idle},
	{"oversize", "sends frames that are too long, or malformed", 500 * time.Millisecond, oversize},
	{"stranger", "tries to join with a key that is not on the roster", 500 * time.Millisecond, stranger},
}

// Split parts a list of behaviours into those for Wrap and those for Sockets.
func Split(names []string) (wrapped, raw []string, err error) {
	for _, name := range names {
		switch {
		case name == Mixed || find(name) >= 0:
			wrapped = append(wrapped, name)
		case slices.ContainsFunc(raids, func(r raid) bool { return r.name == name }):
			raw = append(raw, name)
		default:
			return nil, nil, fmt.Errorf("no behaviour is called %q; 'mete-lab peer --help' lists them", name)
		}
	}
	return wrapped, raw, nil
}

// Attack runs the named attacks until ctx ends.
func (s Sockets) Attack(ctx context.Context, names []string) {
	var honest []int
	for peer := range s.Roster.Peers {
		if !slices.Contains(s.Allies, peer) {
			honest = append(honest, peer)
		}
	}
	var running sync.WaitGroup
	for _, r := range raids {
		if len(honest) == 0 || !slices.Contains(names, r.name) {
			continue
		}
		running.Go(func() {
			for tick := time.Tick(r.every); ctx.Err() == nil; <-tick {
				peer := honest[rand.IntN(len(honest))]
				if r.name == "flood-sockets" {
					peer = honest[0]
				}
				running.Go(func() { s.raid(ctx, r, peer) })
			}
		})
	}
	running.Wait()
}

// raid returns nil if the victim ended the connection, as it should.
func (s Sockets) raid(ctx context.Context, r raid, peer int) error {
	ctx, cancel := context.WithTimeout(ctx, raidLasts)
	defer cancel()
	conn, err := s.dial(ctx, s.Roster.Peers[peer].Addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := r.run(s, conn, peer); err != nil {
		return err
	}
	return ctx.Err()
}

func (s Sockets) dial(ctx context.Context, addr string) (net.Conn, error) {
	var dialer proxy.Dialer = proxy.Direct
	if s.Proxy != "" {
		u, err := url.Parse(s.Proxy)
		if err == nil {
			dialer, err = proxy.FromURL(u, dialer)
		}
		if err != nil {
			return nil, err
		}
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
}

// say writes some bytes, and waits for the connection to end.
func say(conn net.Conn, b []byte) {
	conn.Write(b)
	io.Copy(io.Discard, conn)
}

func idle(_ Sockets, conn net.Conn, _ int) error {
	say(conn, []byte{22, 3, 1, 0x40, 0}) // the head of a long TLS record
	return nil
}

func oversize(s Sockets, conn net.Conn, peer int) error {
	identity, err := fleet.NewIdentity(s.Roster, s.Key)
	if err != nil {
		return err
	}
	frames := [][]byte{binary.AppendUvarint(nil, 1<<31), binary.AppendUvarint(nil, 1<<63), slices.Repeat([]byte{0xff}, 11), {0}, {2, 0xff, 0}}
	say(tls.Client(conn, identity.Client(peer)), frames[rand.IntN(len(frames))])
	return nil
}

func stranger(s Sockets, conn net.Conn, peer int) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	// A roster of its own, on which it has taken the place of somebody else.
	peers := slices.Clone(s.Roster.Peers)
	peers[(peer+1)%len(peers)].Key = public
	identity, err := fleet.NewIdentity(&fleet.Roster{Peers: peers}, key)
	if err != nil {
		return err
	}
	say(tls.Client(conn, identity.Client(peer)), wire.AppendFrame(nil, &wire.Hello{About: "a stranger"}))
	return nil
}
