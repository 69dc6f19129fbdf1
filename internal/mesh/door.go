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

	"golang.org/x/time/rate"

	"mete/internal/fleet"
)

const (
	maxSilent     = 2048 // callers whose first TLS record has yet to come
	maxHandshakes = 128  // callers that are past it, and have no seat
	maxEntering   = 16   // links for which the Handler's Up has yet to return

	// A handshake costs kilobytes of the uplink, and as much processor as a megabyte of data.
	memberPace, memberBurst = 4 * time.Second, 6    // for one member's links, and again for its visits
	commonPace              = 20 * time.Millisecond // for all other calls together
)

// A door bounds the inbound connections that are not yet links. Addresses say little, since a
// whole fleet may share one, so a member signs its first packet (see fleet.Identity.Knock).
// That earns it its own seat, where it may take as long as it needs and nobody else can oust it.
// Every other caller waits in a room, and may have to make way for a newcomer.
type door struct {
	mu              sync.Mutex
	silent, unknown room
	seats           map[int]*caller // by member
	paces           map[pass]*pace  // by member and purpose, with no stamp
	common          *rate.Limiter
	burst           int // of a new pace
}

// A pace limits one member's handshakes for one purpose.
type pace struct {
	*rate.Limiter
	latest int64 // stamp
}

// A caller is in at most one room or seat, and in none once it has been ousted or has left.
type caller struct {
	*socket
	from netip.Addr

	room  *room
	at    int // its index in room.callers
	pass  *pass
	paced bool // by its member's own pace
}

// A pass is a knock that has been checked.
type pass struct {
	member  int
	purpose string
	stamp   int64
}

// outranks says which of one member's calls gets its seat. Visits go first, because finishing
// depends on them. Then the later goes first, so that a replayed knock unseats nobody.
func (p *pass) outranks(other *pass) bool {
	if visit := p.purpose == VisitProtocol; visit != (other.purpose == VisitProtocol) {
		return visit
	}
	return p.stamp > other.stamp
}

func newDoor() *door {
	silent := maxSilent
	if limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil {
		silent = int(min(maxSilent, limit.Cur/4)) // strangers must not take the descriptors
	}
	return &door{silent: newRoom(silent), unknown: newRoom(maxHandshakes), seats: map[int]*caller{},
		paces: map[pass]*pace{}, common: rate.NewLimiter(rate.Every(commonPace), maxHandshakes), burst: memberBurst}
}

// arrive takes in a new connection.
func (d *door) arrive(s *socket) *caller {
	c := &caller{socket: s, from: s.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()}
	d.mu.Lock()
	ousted := d.silent.add(c)
	d.mu.Unlock()
	ousted.turnAway()
	return c
}

// greet moves on a caller that has said hello, with a pass or without, and returns when it may be answered.
func (d *door) greet(c *caller, p *pass) {
	var ousted *caller
	d.mu.Lock()
	if c.room == &d.silent {
		d.silent.remove(c)
		c.pass = p
		unseated := c
		if p != nil {
			if sitter := d.seats[p.member]; sitter == nil || p.outranks(sitter.pass) {
				d.seats[p.member], unseated = c, sitter
			}
		}
		if unseated != nil {
			ousted = d.unknown.add(unseated)
		}
	}
	limiter := d.limiterFor(p)
	d.mu.Unlock()
	ousted.turnAway()
	c.paced = limiter != d.common
	c.await(limiter)
}

// admit holds a member to its pace after the handshake, if it came without a new knock to be known by before.
func (d *door) admit(c *caller, member int, purpose string) {
	if !c.paced {
		d.mu.Lock()
		own := d.paceOf(member, purpose)
		d.mu.Unlock()
		c.await(own.Limiter)
	}
}

func (c *caller) await(limiter *rate.Limiter) {
	for c.ctx.Err() == nil && !limiter.Allow() { // a reservation would outlast a caller that is ousted
		select {
		case <-c.ctx.Done():
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// limiterFor charges a member only for a new knock, or whoever overheard one could use up its calls.
func (d *door) limiterFor(p *pass) *rate.Limiter {
	if p == nil || p.purpose != SwarmProtocol && p.purpose != VisitProtocol {
		return d.common
	}
	own := d.paceOf(p.member, p.purpose)
	if p.stamp <= own.latest {
		return d.common
	}
	own.latest = p.stamp
	return own.Limiter
}

func (d *door) paceOf(member int, purpose string) *pace {
	key := pass{member: member, purpose: purpose}
	if d.paces[key] == nil {
		d.paces[key] = &pace{Limiter: rate.NewLimiter(rate.Every(memberPace), d.burst)}
	}
	return d.paces[key]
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
func (m *Mesh) passOf(hello *tls.ClientHelloInfo) *pass {
	names := hello.SupportedProtos
	if len(names) != 2 {
		return nil
	}
	member, stamp, ok := m.cfg.Identity.WhoKnocked([]byte(names[1]), names[0])
	if !ok {
		return nil
	}
	return &pass{member: member, purpose: names[0], stamp: stamp}
}
