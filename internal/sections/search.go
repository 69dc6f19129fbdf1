package sections

import (
	"bufio"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/source"
)

const (
	// A node waits so long for the first word of a meeting point in its own region, and of any other callee. It stops asking new ones after mostSilent.
	nearSilence, farSilence = 600 * time.Millisecond, time.Second
	mostSilent              = 5
	// startsWithin is how long a node goes on calling meeting points whose ports are all closed.
	startsWithin = 3 * time.Second
	// The second node in a queue waits for the first for deputyWait, and each later one waits deputyFactor times as long as the one before it.
	deputyWait, deputyFactor = time.Second, 3

	// Beside its round, a node polls so many others at a time, at gaps that double from the first to the longest.
	polled, firstPoll, longestPoll = 2, 250 * time.Millisecond, time.Second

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

	join, known []mesh.Target // see joined

	receiver receiver
	calls    sync.WaitGroup
	round    round
}

// Get returns a section from another node, or else buys it. It keeps the section, and passes it on to the nodes that wait for this one.
// x may be nil. If instead is not nil, it is called before anything is bought, and an error from it ends the search.
//
// A node buys once it has been through its circles, or else when its patience ends. Even then it goes on asking.
func (x *Exchange) Get(ctx context.Context, shelf Shelf, section Section, read Read, instead func() error) (*Body, error) {
	buy := func(ctx context.Context) (*Body, error) {
		if instead != nil {
			if err := instead(); err != nil {
				return nil, err
			}
		}
		return shelf.Buy(ctx, section, read)
	}
	if b := x.recall(section); b != nil {
		return b, nil
	} else if s := x.begin(ctx, section); s != nil {
		return s.run(ctx, s.goRound, buy)
	}
	b, err := buy(ctx)
	x.hold(section, b)
	return b, err
}

// Borrow returns a section that one of this node's meeting points has now, or nil. It waits for nobody, and buys nothing. x may be nil.
func (x *Exchange) Borrow(ctx context.Context, section Section) *Body {
	s := x.begin(ctx, section)
	if s == nil {
		return nil
	}
	b, _ := s.run(ctx, s.pollCircles, func(context.Context) (*Body, error) { return nil, errors.ErrUnsupported })
	return b
}

// begin returns nil if the node has no fleet, or a small one in which a single chunk is not worth a call.
func (x *Exchange) begin(ctx context.Context, section Section) *search {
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
	s.join, s.known = s.joined(ctx)
	s.receiver.init(x.shelf, section, p.Network.Download)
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

// run ends a search. ask returns once there is nobody to wait for.
func (s *search) run(ctx context.Context, ask func(context.Context), buy func(context.Context) (*Body, error)) (b *Body, err error) {
	asking, stop := context.WithCancel(ctx)
	s.receiver.found = stop
	alone := make(chan struct{})
	s.calls.Go(func() {
		ask(asking)
		close(alone)
	})
	s.calls.Go(func() { s.poll(asking) })
	s.calls.Go(func() { s.remind(asking) })
	due := time.Now().Add(s.patience())
	patience := time.NewTimer(time.Until(due))
	defer patience.Stop()
	select {
	case <-asking.Done():
	case <-alone:
	case <-patience.C:
	}
	if err = asking.Err(); err == nil {
		b, err = buy(asking)
	}
	for errors.Is(err, source.ErrCeiling) && time.Now().Before(due) && (s.round.promises.Load() > 0 || s.receiver.active()) && backoff.Sleep(asking, firstPoll) == nil {
		// It may not buy, but some other node is at work.
	}
	stop()
	s.calls.Wait()
	if received := s.receiver.end(); received != nil && b == nil {
		b, err = received, nil
	} else if received != nil {
		received.Close()
	}
	s.hold(s.section, b)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.searches = slices.DeleteFunc(s.searches, func(other *search) bool { return other == s })
	close(s.ended)
	return b, err
}

// patience draws how long the node waits at most, whatever its meeting points have said or failed to. If all had the
// same, all would buy at once. So one node is expected to buy after the time that a purchase should take, and their number doubles in each further such time.
func (s *search) patience() time.Duration {
	purchase := leastPurchase.Seconds() + max(float64(s.section.Chunks())/slowChunks, float64(s.section.Size)/slowBytes)
	rank := 1 + rand.Float64()*float64(s.nodes())
	return time.Duration(purchase * (1 + math.Log2(rank)) * float64(time.Second))
}

// pollCircles asks some nodes at once whether they have the section: the first meeting points of each circle, and of the followers that are known.
func (s *search) pollCircles(ctx context.Context) {
	points := slices.Clone(s.known[:min(len(s.known), 4*polled)])
	for _, c := range s.circles(s.section, s.join, s.known) {
		points = append(points, c.points[:min(len(c.points), c.needed+1)]...)
	}
	var calls sync.WaitGroup
	for n, to := range points {
		if slices.Index(points, to) == n {
			calls.Go(func() { _, _, _ = s.ask(ctx, 2*farSilence, to, requestHead{Purpose: polling}) }) // the caller buys if all fail
		}
	}
	calls.Wait()
}

// poll asks nodes at random, unless the section is coming at a fair pace. So once any honest node has it, it spreads past every liar and every stalled node.
func (s *search) poll(ctx context.Context) {
	near, all := s.members(s.section)
	for gap := firstPoll; backoff.Sleep(ctx, gap) == nil; gap = min(2*gap, longestPoll) {
		if !s.receiver.needsSender() {
			continue
		}
		lists := slices.DeleteFunc([][]mesh.Target{near, near, all, s.known, s.round.referred()}, func(list []mesh.Target) bool { return len(list) == 0 })
		for n := 0; n < polled && len(lists) > 0; n++ {
			list := lists[rand.IntN(len(lists))]
			to := list[rand.IntN(len(list))]
			s.calls.Go(func() { _, _, _ = s.ask(ctx, 4*farSilence, to, requestHead{Purpose: polling}) }) // the next poll goes elsewhere
		}
	}
}

// remind keeps a node of --join aware of this one, so that it does not finish and leave meanwhile; see Exchange.Sought.
// A roster's members are reminded by the polls, and a node that sends the section by that call. The gaps stay within what mesh.Host.Expect allows.
func (s *search) remind(ctx context.Context) {
	for gap := mesh.SettlesWithin * 3 / 4; len(s.join) > 0 && backoff.Sleep(ctx, gap) == nil; gap = min(2*gap, returnsWithin/2) {
		if point, ok := s.round.lastAnswered(); ok && s.receiver.needsSender() {
			s.calls.Go(func() { _, _, _ = s.ask(ctx, returnsWithin, point, requestHead{Purpose: polling}) }) // the next may do better
		}
	}
}

// ask makes one call. The limit is for the callee's first word. If that offers the section, the call lasts until it has come or has failed to.
func (s *search) ask(ctx context.Context, limit time.Duration, to mesh.Target, head requestHead) (v verdict, refused refusal, err error) {
	if to.Peer != fleet.NoMember && to.Peer == s.Identity.Self {
		return v, refused, mesh.ErrSelf
	} else if s.receiver.shuns(to) {
		return v, refused, ErrDamaged
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	silence := time.AfterFunc(limit, end)
	defer silence.Stop()
	err = s.host.CallStream(ctx, s.Identity, to, Protocol, [32]byte{}, func(conn mesh.Stream) error {
		head.Section = s.section.ID
		head.Size, head.Have = s.receiver.held()
		if _, err := conn.Conn.Write(request{head, s.address, s.region()}.encode()); err != nil { // which is too short to wait its turn under a limit on bandwidth
			return err
		}
		in := bufio.NewReaderSize(conn.Conn, 16)
		word, err := in.ReadByte()
		s.calls.Go(func() { beat(ctx, conn.Conn) })
		if err == nil && verdict(word) == coming && head.Purpose == following {
			silence.Stop()
			s.round.promises.Add(1)
			defer s.round.promises.Add(-1)
			word, err = in.ReadByte()
		}
		switch v = verdict(word); {
		case err != nil:
			return err
		case v == sending:
			silence.Stop()
			return s.receiver.take(ctx, to, in, conn, end)
		}
		refused, err = readRefusal(in)
		return err
	})
	return v, refused, err
}
