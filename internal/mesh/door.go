package mesh

import (
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"mete/internal/fleet"
)

const (
	maxSilent     = 2048 // callers whose first TLS record has yet to come
	maxHandshakes = 128  // callers that are past it, and have no seat
	maxEntering   = 16   // links for which the Handler's Up has yet to return
)

// A door bounds the inbound connections that are not yet links. Addresses say little, since a
// whole fleet may share one, so a member signs its first packet (see fleet.Identity.Knock).
// That earns it its own seat, where it may take as long as it needs and nobody else can oust it.
// Every other caller waits in a room, and may have to make way for a newcomer.
type door struct {
	mu              sync.Mutex
	silent, unknown room
	seats           map[string]*caller // by member
}

// A caller is in at most one room or seat, and in none once it has been ousted or has left.
type caller struct {
	*socket
	from netip.Addr

	room *room
	at   int // its index in room.callers
	pass *pass
}

// A pass is a knock that has been checked.
type pass struct {
	member string // its key
	visit  bool
	stamp  int64
}

// outranks says which of one member's calls gets its seat. Visits go first, because finishing
// depends on them. Then the later goes first, so that a replayed knock unseats nobody.
func (p *pass) outranks(other *pass) bool {
	if p.visit != other.visit {
		return p.visit
	}
	return p.stamp > other.stamp
}

func newDoor() *door {
	silent := maxSilent
	if limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil {
		silent = int(min(maxSilent, limit.Cur/4)) // strangers must not take the descriptors
	}
	return &door{silent: newRoom(silent), unknown: newRoom(maxHandshakes), seats: map[string]*caller{}}
}

// arrive takes in a new connection.
func (d *door) arrive(s *socket) *caller {
	addr, _ := s.RemoteAddr().(*net.TCPAddr) // callers with no IP address count as one
	c := &caller{socket: s, from: addr.AddrPort().Addr()}
	d.mu.Lock()
	ousted := d.silent.add(c)
	d.mu.Unlock()
	ousted.turnAway()
	return c
}

// greet moves on a caller that has said hello, with a pass or without.
func (d *door) greet(c *caller, p *pass) {
	var ousted *caller
	d.mu.Lock()
	if c.room == &d.silent {
		d.silent.remove(c)
		c.pass = p
		if p != nil {
			if sitter := d.seats[p.member]; sitter == nil || p.outranks(sitter.pass) {
				d.seats[p.member], c = c, sitter
			}
		}
		if c != nil {
			ousted = d.unknown.add(c)
		}
	}
	d.mu.Unlock()
	ousted.turnAway()
}

// leave frees a caller's place, if it has one.
func (d *door) leave(c *caller) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.room != nil {
		c.room.remove(c)
	} else if c.pass != nil && d.seats[c.pass.member] == c {
		delete(d.seats, c.pass.member)
	}
}

// turnAway returns once the descriptor is free, which keeps a flood from outrunning the door.
func (c *caller) turnAway() {
	if c != nil {
		c.hangUp()
	}
}

// A room holds so many callers, in no order.
type room struct {
	size    int
	callers []*caller
	from    map[netip.Addr]int // how many of them
}

func newRoom(size int) room { return room{size: size, from: map[netip.Addr]int{}} }

// add returns the caller that had to make way, if any: of a few drawn at random, the one from
// the busiest address. Were it the oldest, a steady flood would shut out every slow caller.
func (r *room) add(c *caller) (ousted *caller) {
	const draws = 8
	if len(r.callers) >= r.size {
		for range draws {
			drawn := r.callers[rand.IntN(len(r.callers))]
			if ousted == nil || r.from[drawn.from] > r.from[ousted.from] {
				ousted = drawn
			}
		}
		r.remove(ousted)
	}
	c.room, c.at = r, len(r.callers)
	r.callers = append(r.callers, c)
	r.from[c.from]++
	return ousted
}

func (r *room) remove(c *caller) {
	last := len(r.callers) - 1
	r.callers[c.at] = r.callers[last]
	r.callers[c.at].at = c.at
	r.callers, c.room = slices.Delete(r.callers, last, last+1), nil
	if r.from[c.from]--; r.from[c.from] == 0 {
		delete(r.from, c.from)
	}
}

// readHello reads a first TLS record that holds a whole ClientHello, or returns nil.
// TLS could wait for it too, but at several times the memory.
func readHello(conn io.Reader) []byte {
	const messageHead, handshake = 4, 22
	head := make([]byte, recordHead)
	if _, err := io.ReadFull(conn, head); err != nil {
		return nil
	}
	size := recordLength(head)
	if head[0] != handshake || size < messageHead || size > maxHandshakeBytes {
		return nil
	}
	record := append(head, make([]byte, size)...)
	body := record[recordHead:]
	if _, err := io.ReadFull(conn, body); err != nil {
		return nil
	}
	if int(body[1])<<16|int(body[2])<<8|int(body[3]) != size-messageHead {
		return nil
	}
	return record
}

// Client returns the settings for one call to a peer. They offer two ALPN names: the purpose, and a knock.
func Client(id *fleet.Identity, peer int, purpose string) *tls.Config {
	config := id.Client(peer)
	config.NextProtos = []string{purpose, string(id.Knock(peer, purpose, time.Now().UnixNano()))}
	return config
}

// passOf checks the knock in a hello from a Client.
func passOf(id *fleet.Identity, hello *tls.ClientHelloInfo) *pass {
	names := hello.SupportedProtos
	if len(names) != 2 {
		return nil
	}
	member, stamp, ok := id.WhoKnocked([]byte(names[1]), names[0])
	if !ok {
		return nil
	}
	return &pass{member: string(id.Peer(member).Key), visit: names[0] == VisitProtocol || names[0] == TwinProtocol, stamp: stamp}
}
