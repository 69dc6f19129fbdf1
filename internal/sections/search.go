package sections

import (
	"bufio"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

const (
	// A node waits so long for the first word of a meeting point in its own region, and of any other callee.
	// Each meeting point that stays silent lengthens the wait for the next by a half, and mostSilent of them end the round of the circles.
	nearSilence, farSilence = 600 * time.Millisecond, 1500 * time.Millisecond
	mostSilent              = 5
	// startsWithin is how long a node goes on calling meeting points whose ports are all closed.
	startsWithin = 3 * time.Second

	// Beside that round, a node polls so many others at a time, at gaps that double from the first to the longest.
	polled, firstPoll, longestPoll = 2, 250 * time.Millisecond, 2 * time.Second

	// A section is expected to take a buyer leastPurchase, and the time that it needs at a slow vault's pace.
	leastPurchase         = time.Second
	slowChunks, slowBytes = 50, 500_000 // in a second

	followersAssumed = 1024 // since nobody knows how many a fleet has
	smallIs          = 32   // a fleet of fewer nodes is small
)

// A search is one node's effort to get a section from the others.
type search struct {
	*Exchange
	*Place
	id      uint64
	section Section
	address string
	ended   chan struct{} // closed once the section is on the shelf, or will not come
	buying  atomic.Bool

	receiver receiver
	calls    sync.WaitGroup

	silent   int         // meeting points that have not answered in time
	answered bool        // some meeting point has
	offered  atomic.Bool // some node has the section or buys it, and was too busy

	heardMu sync.Mutex
	heard   []mesh.Target // referrals
}

// Get returns a section from another node, or else buys it. It keeps the section, and passes it on to the nodes that wait for this one.
// x may be nil. If instead is not nil, it is called before anything is bought, and an error from it ends the search.
//
// A node buys at once if it is the first at all its meeting points. Otherwise it buys only when its patience ends, and even then goes on asking.
func (x *Exchange) Get(ctx context.Context, shelf Shelf, section Section, read Read, instead func() error) (*Body, error) {
	buy := func(ctx context.Context) (*Body, error) {
		if instead != nil {
			if err := instead(); err != nil {
				return nil, err
			}
		}
		return shelf.Buy(ctx, section, read)
	}
	if s := x.begin(section); s != nil {
		return s.run(ctx, s.round, buy)
	}
	return buy(ctx)
}

// Borrow returns a section that one of this node's meeting points has now, or nil. It waits for nobody, and buys nothing. x may be nil.
func (x *Exchange) Borrow(ctx context.Context, section Section) *Body {
	s := x.begin(section)
	if s == nil {
		return nil
	}
	b, _ := s.run(ctx, s.pollCircles, func(context.Context) (*Body, error) { return nil, errors.ErrUnsupported })
	return b
}

// begin returns nil if the node has no fleet, or a small one in which a single chunk is not worth a call.
func (x *Exchange) begin(section Section) *search {
	if x == nil {
		return nil
	}
	p := x.place.Load()
	if p == nil || p.nodes() < 2 || section.Chunks() < 2 && p.nodes() < smallIs {
		return nil
	} else if p.Listen != nil {
		p.Listen()
	}
	s := &search{Exchange: x, Place: p, id: rand.Uint64(), section: section, address: x.host.Address(p.Advertise), ended: make(chan struct{})}
	s.receiver.init(x.shelf, section)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.searches = append(x.searches, s)
	return s
}

// nodes is about how many may want a section together with this one.
func (p *Place) nodes() int {
	if p.Identity.Self == fleet.NoMember && p.Roster.Seats == 0 {
		return followersAssumed
	}
	return p.Roster.Members()
}

// run ends a search. ask returns true once there is nobody to wait for.
func (s *search) run(ctx context.Context, ask func(context.Context) bool, buy func(context.Context) (*Body, error)) (b *Body, err error) {
	asking, stop := context.WithCancel(ctx)
	s.receiver.found = stop
	alone := make(chan struct{})
	s.calls.Go(func() {
		if ask(asking) {
			close(alone)
		}
	})
	s.calls.Go(func() { s.poll(asking) })
	patience := time.NewTimer(s.patience())
	defer patience.Stop()
	select {
	case <-asking.Done():
	case <-alone:
	case <-patience.C:
	}
	if err = asking.Err(); err == nil {
		s.buying.Store(true)
		b, err = buy(asking)
	}
	stop()
	s.calls.Wait()
	if received := s.receiver.end(); received != nil && b == nil {
		b, err = received, nil
	} else if received != nil {
		received.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.searches = slices.DeleteFunc(s.searches, func(other *search) bool { return other == s })
	close(s.ended)
	return b, err
}

// patience draws how long the node waits before it buys. No timeout can tell a slow buyer from one that has stalled or lies, and if all had the
// same, all would buy at once. So one node is expected to buy after the time that a purchase should take, and their number doubles in each further such time.
func (s *search) patience() time.Duration {
	purchase := leastPurchase.Seconds() + max(float64(s.section.Chunks())/slowChunks, float64(s.section.Size)/slowBytes)
	rank := 1 + rand.Float64()*float64(s.nodes())
	return time.Duration(purchase * (1 + math.Log2(rank)) * float64(time.Second))
}

// round goes through the circles, and waits for each node that it is referred to.
func (s *search) round(ctx context.Context) (alone bool) {
	circles := s.circles(ctx, s.section)
	for began, gap := time.Now(), firstPoll/2; ; gap = min(2*gap, longestPoll/2) {
		silent := s.silent
		for _, c := range circles {
			s.askCircle(ctx, c)
		}
		// Unless each node is a meeting point, the few that are may be starting too, or be silent only because all are calling them.
		few := s.Identity.Self == fleet.NoMember || s.nodes() >= smallIs
		if s.answered || !few || s.silent == silent && time.Since(began) > startsWithin || backoff.Sleep(ctx, gap) != nil {
			break
		}
	}
	// A follower whose meeting points have all gone may still know other nodes, which have no order. Its patience then keeps them from all buying at once.
	return (s.answered || !s.pollAll(ctx, s.known())) && !s.offered.Load() && !s.receiver.active()
}

func (s *search) askCircle(ctx context.Context, c circle) {
	for n, needed := 0, c.needed; n < min(len(c.points), mostPoints) && needed > 0 && s.silent < mostSilent && ctx.Err() == nil; n++ {
		limit := farSilence
		if c.name == groupOfRegion || c.name == region {
			limit = nearSilence
		}
		point := c.points[n]
		referrals, err := s.ask(ctx, time.Duration(float64(limit)*math.Pow(1.5, float64(s.silent))), point, c.name, s.id)
		switch {
		case errors.Is(err, mesh.ErrSelf):
			self := &asker{referral: referral{referralHead: referralHead{callee, s.id}}, region: s.region(), member: s.Identity.Self != fleet.NoMember, reached: true}
			referrals, s.answered = s.meet(request{requestHead: requestHead{Section: s.section.ID, Purpose: c.name}}, "self", self, true), true
		case errors.Is(err, errSilent):
			s.silent++
		case err == nil:
			needed, s.answered = needed-1, true
		}
		s.follow(ctx, point, referrals)
	}
}

// follow waits for the nodes that a meeting point has named, one after another.
func (s *search) follow(ctx context.Context, point mesh.Target, referrals []referral) {
	var targets []mesh.Target
	referrals = slices.DeleteFunc(referrals, func(r referral) bool {
		switch member := int(r.Member); {
		case member == callee:
			targets = append(targets, point)
		case member >= 0 && member < len(s.Roster.Peers):
			targets = append(targets, mesh.Member(member))
		case member == fleet.NoMember && s.Identity.Self == fleet.NoMember && fleet.CheckAddress(r.address) == nil:
			targets = append(targets, mesh.At(r.address))
		default:
			return true
		}
		return false
	})
	s.heardMu.Lock()
	s.heard = append(s.heard, targets...)
	s.heardMu.Unlock()
	for n, to := range targets {
		_, _ = s.ask(ctx, farSilence, to, following, referrals[n].Search) // the next may do better
	}
}

// pollCircles asks the first meeting points of each circle whether they have the section.
func (s *search) pollCircles(ctx context.Context) (alone bool) {
	points := s.known()
	for _, c := range s.circles(ctx, s.section) {
		points = append(points, c.points[:min(len(c.points), c.needed+1)]...)
	}
	s.pollAll(ctx, points)
	return true
}

// pollAll asks some nodes at once whether they have the section, and reports whether any has answered.
func (s *search) pollAll(ctx context.Context, nodes []mesh.Target) bool {
	var calls sync.WaitGroup
	var answered atomic.Bool
	for n, to := range nodes {
		if slices.Index(nodes, to) < n {
			continue
		}
		calls.Go(func() {
			if _, err := s.ask(ctx, farSilence, to, polling, s.id); err == nil {
				answered.Store(true)
			}
		})
	}
	calls.Wait()
	return answered.Load()
}

// known returns some followers that a follower has met.
func (s *search) known() (targets []mesh.Target) {
	if s.Identity.Self == fleet.NoMember {
		for _, address := range s.host.Known(4 * polled) {
			targets = append(targets, mesh.At(address))
		}
	}
	return targets
}

// poll asks nodes at random, unless the section is coming at a fair pace. So once any honest node has it, it spreads past every liar and every stalled node.
func (s *search) poll(ctx context.Context) {
	near, all := s.members(s.section)
	for gap := firstPoll; backoff.Sleep(ctx, gap) == nil; gap = min(2*gap, longestPoll) {
		if !s.receiver.needsSender() {
			continue
		}
		s.heardMu.Lock()
		followers := append(s.known(), s.heard...)
		s.heardMu.Unlock()
		lists := slices.DeleteFunc([][]mesh.Target{near, near, all, followers}, func(list []mesh.Target) bool { return len(list) == 0 })
		for n := 0; n < polled && len(lists) > 0; n++ {
			list := lists[rand.IntN(len(lists))]
			to := list[rand.IntN(len(list))]
			s.calls.Go(func() { _, _ = s.ask(ctx, 2*longestPoll, to, polling, s.id) }) // the next poll goes elsewhere
		}
	}
}

var errSilent = errors.New("the node has not answered in time")

// ask makes one call. The limit is for the callee's first word. If that offers the section, the call lasts until it has come or has failed to.
func (s *search) ask(ctx context.Context, limit time.Duration, to mesh.Target, why purpose, id uint64) (referrals []referral, err error) {
	if to.Peer != fleet.NoMember && to.Peer == s.Identity.Self {
		return nil, mesh.ErrSelf
	} else if s.receiver.shuns(to) {
		return nil, ErrDamaged
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := time.AfterFunc(limit, func() { end(errSilent) })
	defer silence.Stop()
	err = s.host.CallStream(ctx, s.Identity, to, Protocol, [32]byte{}, func(conn mesh.Stream) error {
		r := request{requestHead{Section: s.section.ID, Purpose: why, Search: id}, s.address, s.region()}
		r.Size, r.Have = s.receiver.held()
		if _, err := conn.Conn.Write(r.encode()); err != nil { // which is too short to wait its turn under a limit on bandwidth
			return err
		}
		head := bufio.NewReaderSize(conn.Conn, 16)
		v, err := head.ReadByte()
		if err == nil && verdict(v) == coming && why != polling {
			silence.Stop()
			v, err = head.ReadByte()
		}
		switch {
		case err != nil:
			return err
		case verdict(v) == sending:
			silence.Stop()
			return s.receiver.take(ctx, to, head, conn, func() { end(nil) })
		case verdict(v) == busy:
			s.offered.Store(true)
		}
		referrals, err = readReferrals(head)
		return err
	})
	if err != nil && context.Cause(ctx) == errSilent {
		err = errSilent
	}
	return referrals, err
}
