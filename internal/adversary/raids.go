package adversary

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/wire"
)

// A raider attacks the ports of the fleet.
type raider struct {
	roster  *fleet.Roster
	key     ed25519.PrivateKey
	victims []int
	proxy   string // as for mesh.Network
}

// A raid is one connection's worth of an attack. The connection is closed for it after raidLasts.
type raid struct {
	name, about string
	every       time.Duration
	run         func(s raider, conn net.Conn, peer int) error
}

const raidLasts = 5 * time.Second

var raids = []raid{
	{"flood-sockets", "opens connections to one victim, and never finishes a handshake", 50 * time.Millisecond, idle},
	{"oversize", "sends frames that are too long, or malformed", 500 * time.Millisecond, oversize},
	{"stranger", "tries to join with a key that is not on the roster", 500 * time.Millisecond, stranger},
}

func isRaid(name string) bool {
	return slices.ContainsFunc(raids, func(r raid) bool { return r.name == name })
}

// attack runs the raids among some attacks until ctx ends.
func (s raider) attack(ctx context.Context, names []string) {
	var running sync.WaitGroup
	for _, r := range raids {
		if len(s.victims) == 0 || !slices.Contains(names, r.name) {
			continue
		}
		running.Go(func() {
			for tick := time.Tick(r.every); ctx.Err() == nil; <-tick {
				peer := s.victims[rand.IntN(len(s.victims))]
				if r.name == "flood-sockets" {
					peer = s.victims[0]
				}
				running.Go(func() { s.raid(ctx, r, peer) })
			}
		})
	}
	running.Wait()
}

// raid returns nil if the victim ended the connection, as it should.
func (s raider) raid(ctx context.Context, r raid, peer int) error {
	ctx, cancel := context.WithTimeout(ctx, raidLasts)
	defer cancel()
	dialer, err := mesh.Network{Proxy: s.proxy}.Dialer()
	if err != nil {
		return err
	}
	conn, err := dialer.DialContext(ctx, "tcp", s.roster.Peers[peer].Addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := r.run(s, conn, peer); err != nil {
		return err
	}
	return ctx.Err()
}

// say writes some bytes, and waits for the connection to end.
func say(conn net.Conn, b []byte) {
	conn.Write(b)
	io.Copy(io.Discard, conn)
}

func idle(_ raider, conn net.Conn, _ int) error {
	say(conn, []byte{22, 3, 1, 0x40, 0}) // the head of a long TLS record
	return nil
}

func oversize(s raider, conn net.Conn, peer int) error {
	identity, err := fleet.NewIdentity(s.roster, s.key)
	if err != nil {
		return err
	}
	frames := [][]byte{binary.AppendUvarint(nil, 1<<31), binary.AppendUvarint(nil, 1<<63), slices.Repeat([]byte{0xff}, 11), {0}, {2, 0xff, 0}}
	say(tls.Client(conn, identity.Client(peer)), frames[rand.IntN(len(frames))])
	return nil
}

func stranger(s raider, conn net.Conn, peer int) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	// A roster of its own, on which it has taken the place of somebody else.
	peers := slices.Clone(s.roster.Peers)
	peers[(peer+1)%len(peers)].Key = public
	identity, err := fleet.NewIdentity(&fleet.Roster{Peers: peers}, key)
	if err != nil {
		return err
	}
	say(tls.Client(conn, identity.Client(peer)), wire.AppendFrame(nil, &wire.Hello{}))
	return nil
}
