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
	maxHandshakes = 128  // callers that have sent it, and have no slot
	maxFollowers  = 512  // the same, under FollowerProtocol
	maxEntering   = 16   // links for which the Handler's Up has yet to return
)

// admission bounds the inbound connections that are not yet links. Addresses say little, since a
// whole fleet may share one, so a member puts a signed token in its first packet (see fleet.Identity.Token).
// That earns the member its own slot, where its handshake may take any time and nobody else can evict it.
// Every other caller waits in a pool of fixed size, and may be evicted by a newcomer.
// Followers have a pool and a pace of their own, so that no number of them holds up a member.
type admission struct {
	mu              sync.Mutex
	silent, unknown pool
	followers       pool
	slots           map[string]*caller // by member
}

// A caller is in at most one pool or slot, and in none once it has been evicted or has left.
type caller struct {
	*socket
	from netip.Addr

	pool  *pool
	at    int // its index in pool.callers
	token *token
}

// A token is what a caller's verified fleet.Identity.Token says.
type token struct {
	member string // the caller's key
	visit  bool
	swarm  bool
	stamp  int64
}

// outranks says which of one member's calls gets its slot. Visits go first, because finishing
// depends on them. Then the later goes first, so that a replayed token evicts nobody.
func (p *token) outranks(other *token) bool {
	if p.visit != other.visit {
		return p.visit
	}
	return p.stamp > other.stamp
}

// shareOfDescriptors lowers a number of connections to a quarter of what the process may open, so that one kind of caller cannot take all.
func shareOfDescriptors(wanted int) int {
	if limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil {
		return int(min(uint64(wanted), limit.Cur/4))
	}
	return wanted
}

func newAdmission() *admission {
	silent := shareOfDescriptors(maxSilent)
	return &admission{silent: newPool(silent), unknown: newPool(maxHandshakes), followers: newPool(min(maxFollowers, silent)), slots: map[string]*caller{}}
}

// arrive takes in a new connection.
func (d *admission) arrive(s *socket) *caller {
	addr, _ := s.RemoteAddr().(*net.TCPAddr) // callers with no IP address count as one
	c := &caller{socket: s, from: addr.AddrPort().Addr()}
	d.mu.Lock()
	evicted := d.silent.add(c)
	d.mu.Unlock()
	evicted.evict()
	return c
}

// greet moves a caller whose hello has arrived to its member's slot, or else to the pool of unknown callers. p may be nil.
func (d *admission) greet(c *caller, p *token) {
	var evicted *caller
	d.mu.Lock()
	if c.pool == &d.silent {
		d.silent.remove(c)
		c.token = p
		if p != nil {
			if holder := d.slots[p.member]; holder == nil || p.outranks(holder.token) {
				d.slots[p.member], c = c, holder
			}
		}
		if c != nil {
			evicted = d.unknown.add(c)
		}
	}
	d.mu.Unlock()
	evicted.evict()
}

// greetFollower moves a caller whose hello has arrived to the followers' pool.
func (d *admission) greetFollower(c *caller) {
	var evicted *caller
	d.mu.Lock()
	if c.pool == &d.silent {
		d.silent.remove(c)
		evicted = d.followers.add(c)
	}
	d.mu.Unlock()
	evicted.evict()
}

// newOpenPace returns the pace of followers' handshakes. It lets 10,000 that start together each call four of 64 members within a second.
func newOpenPace() *pace {
	p := newPace()
	p.common = rate.NewLimiter(250, maxFollowers)
	return p
}

// leave frees a caller's place, if it has one.
func (d *admission) leave(c *caller) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.pool != nil {
		c.pool.remove(c)
	} else if c.token != nil && d.slots[c.token.member] == c {
		delete(d.slots, c.token.member)
	}
}

// evict hangs up on a caller, which may be nil. It returns once the descriptor is free, which keeps a flood from using up descriptors.
func (c *caller) evict() {
	if c != nil {
		c.hangUp()
	}
}

// A pool holds up to size callers, in no order.
type pool struct {
	size    int
	callers []*caller
	from    map[netip.Addr]int // how many of them
}

func newPool(size int) pool { return pool{size: size, from: map[netip.Addr]int{}} }

// add returns the caller that had to make way, if any: of a few drawn at random, the one from
// the busiest address. Were it the oldest, a steady flood would shut out every slow caller.
func (r *pool) add(c *caller) (evicted *caller) {
	const draws = 8
	if len(r.callers) >= r.size {
		for range draws {
			drawn := r.callers[rand.IntN(len(r.callers))]
			if evicted == nil || r.from[drawn.from] > r.from[evicted.from] {
				evicted = drawn
			}
		}
		r.remove(evicted)
	}
	c.pool, c.at = r, len(r.callers)
	r.callers = append(r.callers, c)
	r.from[c.from]++
	return evicted
}

func (r *pool) remove(c *caller) {
	last := len(r.callers) - 1
	r.callers[c.at] = r.callers[last]
	r.callers[c.at].at = c.at
	r.callers, c.pool = slices.Delete(r.callers, last, last+1), nil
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

// Client returns the settings for one call to a member. They offer two ALPN names: the purpose, and a token or FollowerProtocol.
func Client(id *fleet.Identity, peer int, purpose string) *tls.Config {
	config := id.Client(peer)
	if config.NextProtos = []string{purpose, FollowerProtocol}; id.Self != fleet.NoMember {
		config.NextProtos[1] = string(id.Token(peer, purpose, time.Now().UnixNano()))
	}
	return config
}

// tokenOf verifies the token in a hello from a Client. It returns nil if there is no valid one.
func tokenOf(id *fleet.Identity, hello *tls.ClientHelloInfo) *token {
	names := hello.SupportedProtos
	if len(names) != 2 {
		return nil
	}
	member, stamp, ok := id.VerifyToken([]byte(names[1]), names[0])
	if !ok {
		return nil
	}
	return &token{member: string(id.Peer(member).Key), visit: names[0] == VisitProtocol, swarm: names[0] == SwarmProtocol, stamp: stamp}
}
