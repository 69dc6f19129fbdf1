package sections

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

const (
	// fanout is how many nodes a meeting point refers to one, and how many other callers a node serves at once.
	fanout = 4
	// mostCalls bounds a node's callers, those that were referred to it included. Members and followers each have so many, so neither can crowd out the other.
	mostCalls = 32
	// A caller that is being sent a section keeps its place for leastTurn against those that were referred here, and for longestTurn against any.
	// It loses only time with its place, since another node goes on at the same byte.
	leastTurn, longestTurn = 5 * time.Second, time.Minute

	// A meeting point has so many queues, of which so many were begun by one member, and half by followers. Each has so many nodes.
	mostQueues, queuesEach, queueLength = 256, 8, 256
	// queueLife is how long a queue outlasts its latest caller.
	queueLife = 10 * time.Minute
	// returnsWithin is the longest that a caller may take to call again, or once it has been served to begin its job.
	returnsWithin = 10 * time.Second
	// A caller that waits for a section or reads it sends a byte in each beatEvery, and is dropped after goneAfter without one.
	// Nothing else shows that it has frozen or lost power, since all that it has yet to read may be in its buffers.
	beatEvery, goneAfter = 5 * time.Second, 20 * time.Second
)

// An Exchange passes the sections of one output between this node and the others of its fleet. Its methods may be called concurrently.
type Exchange struct {
	shelf Shelf
	host  *mesh.Host
	place atomic.Pointer[Place]
	held  atomic.Pointer[heldSection]

	mu       sync.Mutex
	searches []*search
	calls    []*call
	queues   []*queue // the one that was last used comes last
}

// Sought reports whether a node that has asked for a section which this one has may still be on its way to the job.
// It is in no job yet, and on no roster, so nothing else makes this node stay for it.
func (x *Exchange) Sought() bool {
	return slices.ContainsFunc(x.host.Expected(), func(id dataset.Hash) bool {
		b := x.peek(id)
		if b != nil {
			b.Close()
		}
		return b != nil
	})
}

// A Place says where a node stands in its fleet.
type Place struct {
	Roster   *fleet.Roster
	Identity *fleet.Identity
	Network  mesh.Network
	// Region and Advertise are those of a follower, and may be empty.
	Region, Advertise string
	// Listen, if not nil, is called before each search, so that a node whose port is closed can open it.
	Listen func()
}

// NewExchange returns an Exchange that answers at a Host, whenever its port is open. It calls nobody until it has a Place.
func NewExchange(host *mesh.Host, out string) *Exchange {
	x := &Exchange{shelf: ShelfOf(out), host: host}
	host.Handle(Protocol, x.answer)
	return x
}

// Use sets the Place for later searches, and returns x, which may be nil.
func (x *Exchange) Use(p Place) *Exchange {
	if x != nil {
		x.place.Store(&p)
	}
	return x
}

// A call is one that waits for a section, or is being sent one.
type call struct {
	key   string    // the member's; it is empty for all followers, who could make new ones without end
	since time.Time // when the sending began; zero until then
	end   context.CancelFunc
}

// answer is the mesh.Service for Protocol.
func (x *Exchange) answer(ctx context.Context, from mesh.Remote, conn net.Conn) {
	if from.Viewer {
		return
	}
	r, err := readRequest(bufio.NewReaderSize(conn, 64))
	if err != nil {
		return
	}
	if from.Index == fleet.NoMember {
		defer x.host.Expect(from.Name, r.Section, returnsWithin)()
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	c := &call{key: string(from.Key), end: end}
	awaited := x.awaitable(r) // first, since a search ends only once its section is on the shelf
	var body *Body
	if from.Route != mesh.Unnamed || x.host.Name() == "" { // for another dataset this node is only a meeting point
		body = x.peek(r.Section)
	}
	defer func() {
		if body != nil {
			body.Close()
		}
	}()
	admitted := (body != nil || awaited != nil) && x.admit(c, r.Purpose)
	var refused refusal
	if r.Purpose >= firstCircle {
		refused = x.meet(r, c.key, askerOf(r, from, conn), !admitted)
	}
	if !admitted {
		v := lacking
		if body != nil || awaited != nil {
			v = busy
		}
		conn.Write(refused.encode(v)) // a caller that has gone needs no answer
		return
	}
	defer x.dismiss(c)
	stream := x.host.Stream(ctx, from, conn)
	go func() {
		awaitLastBeat(conn, end)
		end()
	}()
	if body == nil {
		conn.Write([]byte{byte(coming)})
		select {
		case <-awaited.ended:
		case <-ctx.Done():
			return
		}
		if body = x.peek(r.Section); body == nil {
			conn.Write(refusal{}.encode(lacking))
			return
		}
	}
	x.mu.Lock()
	c.since = time.Now()
	x.mu.Unlock()
	rest := span{Size: body.size}
	if r.Size == body.size && 0 <= r.Have && r.Have <= body.size {
		rest.Offset = r.Have
	}
	out := bufio.NewWriterSize(stream, 32<<10)
	out.Write(appendFixed([]byte{byte(sending)}, rest)) // Flush reports a failure
	if _, err := io.Copy(out, io.NewSectionReader(body, rest.Offset, rest.Size-rest.Offset)); err == nil && out.Flush() == nil {
		<-ctx.Done() // the caller hangs up once it has read all, which its own limit on bandwidth may make much later
	}
}

// awaitLastBeat returns when a caller hangs up, or once cut has closed the call of one that is silent.
func awaitLastBeat(conn net.Conn, cut func()) {
	silence := time.AfterFunc(goneAfter, cut)
	defer silence.Stop()
	for beats := make([]byte, 16); ; silence.Reset(goneAfter) {
		if _, err := conn.Read(beats); err != nil {
			return
		}
	}
}

// beat shows the callee that this node is alive, until ctx or the call ends.
func beat(ctx context.Context, conn net.Conn) {
	for backoff.Sleep(ctx, beatEvery) == nil {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
	}
}

// awaitable returns this node's search that a caller may wait for, if any. A node waits only for one that asked the same
// meeting point before it, and it never goes back to an earlier meeting point. So no honest nodes wait in a ring.
func (x *Exchange) awaitable(r request) *search {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range x.searches {
		if s.section.ID == r.Section && r.Purpose == following && s.id == r.Search {
			return s
		}
	}
	return nil
}

// admit gives a call a place, if there is one or another call has had its turn.
func (x *Exchange) admit(c *call, why purpose) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	most, turn, alike := fanout, longestTurn, 0
	if why == following {
		most, turn = mostCalls, leastTurn
	}
	var served *call
	for _, other := range x.calls {
		if (other.key == "") != (c.key == "") {
			continue
		}
		if alike++; other.key == c.key && c.key != "" && alike >= fanout { // one member cannot take many places
			return false
		} else if served == nil && !other.since.IsZero() && time.Since(other.since) >= turn {
			served = other
		}
	}
	if alike >= most && served == nil {
		return false
	} else if alike >= most {
		served.end()
		served.since = time.Time{} // so that it makes way only once
	}
	x.calls = append(x.calls, c)
	return true
}

func (x *Exchange) dismiss(c *call) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.calls = slices.DeleteFunc(x.calls, func(other *call) bool { return other == c })
}

// A queue has the nodes of one circle that have asked this one for a section, in order.
type queue struct {
	section dataset.Hash
	circle  purpose
	founder string // as a call's key
	used    time.Time
	askers  []*asker
	leaves  int // so many more have asked, whom nobody can call
}

type asker struct {
	referral
	region   string
	member   bool
	reached  bool // other nodes can call it
	referred int  // so many have been told to
}

func askerOf(r request, from mesh.Remote, conn net.Conn) *asker {
	a := &asker{referral: referral{referralHead: referralHead{int32(from.Index), r.Search}}, region: r.region, member: from.Index != fleet.NoMember, reached: r.address != ""}
	if !a.member {
		host, port, err := net.SplitHostPort(r.address)
		seen, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		a.address = net.JoinHostPort(cmp.Or(host, seen), port)
		a.reached = err == nil && fleet.CheckAddress(a.address) == nil
	}
	return a
}

// meet puts a node in its circle's queue. If refer is set, it returns earlier nodes for it to wait for: first its parent in a tree, and then others in case that fails.
func (x *Exchange) meet(r request, key string, a *asker, refer bool) (answer refusal) {
	x.mu.Lock()
	defer x.mu.Unlock()
	q := x.queueFor(r, key)
	place := slices.IndexFunc(q.askers, func(old *asker) bool { return old.referral == a.referral }) // a search that asks again keeps its place, as others may wait for it
	if place < 0 {
		q.askers = slices.DeleteFunc(q.askers, func(old *asker) bool { return old.Member == a.Member && old.address == a.address })
		q.askers = q.askers[max(len(q.askers)+1-queueLength, 0):]
		if place = len(q.askers); a.reached {
			q.askers = append(q.askers, a)
		}
	}
	earlier := slices.Clone(q.askers[:place])
	var regions []string // that have their own queues
	for _, old := range q.askers {
		if len(regions) < int(r.Regions) && !slices.Contains(regions, old.region) {
			regions = append(regions, old.region)
		}
	}
	earlier = slices.DeleteFunc(earlier, func(old *asker) bool {
		return a.member && !old.member || // a member calls no address that is only a follower's word
			old.region != a.region && slices.Contains(regions, a.region)
	})
	if answer.place = len(earlier); !a.reached {
		answer.place += q.leaves
		q.leaves++
	}
	if len(earlier) == 0 || !refer {
		return answer
	}
	parent := slices.IndexFunc(earlier, func(old *asker) bool { return old.referred < fanout && old.region == a.region })
	if parent < 0 {
		parent = slices.IndexFunc(earlier, func(old *asker) bool { return old.referred < fanout })
	}
	if parent >= 0 && a.reached { // a node that nobody can call is a leaf, and must not use up the tree
		earlier[parent].referred++
	}
	for _, n := range []int{parent, len(earlier) - 1, rand.IntN(len(earlier))} {
		if n >= 0 && !slices.Contains(answer.referrals, earlier[n].referral) {
			answer.referrals = append(answer.referrals, earlier[n].referral)
		}
	}
	return answer
}

// queueFor finds or begins a queue. A caller that begins many pushes out only its own. The lock is held.
func (x *Exchange) queueFor(r request, key string) *queue {
	x.queues = slices.DeleteFunc(x.queues, func(q *queue) bool { return time.Since(q.used) > queueLife })
	q := &queue{section: r.Section, circle: r.Purpose, founder: key}
	leaving := slices.IndexFunc(x.queues, func(old *queue) bool { return old.section == q.section && old.circle == q.circle })
	own := slices.DeleteFunc(slices.Clone(x.queues), func(old *queue) bool { return old.founder != key })
	switch {
	case leaving >= 0:
		q = x.queues[leaving]
	case key != "" && len(own) >= queuesEach, len(own) >= mostQueues/2:
		leaving = slices.Index(x.queues, own[0])
	case len(x.queues) >= mostQueues:
		leaving = 0
	}
	if leaving >= 0 {
		x.queues = slices.Delete(x.queues, leaving, leaving+1)
	}
	q.used, x.queues = time.Now(), append(x.queues, q)
	return q
}
