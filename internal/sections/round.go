package sections

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

// No timeout can tell a slow vault from a buyer that has stalled or lies, nor a busy meeting point from a dead one. So a node hangs up on neither.
// It only stops waiting, and goes on to the next meeting point, or after the last to the vault. Its place in the queue says when, so few nodes do.

// A round is a search's way through its circles.
type round struct {
	promises atomic.Int32 // calls on which the section is said to be coming

	mu        sync.Mutex
	visits    []*visit
	waits     []context.Context     // the round goes on when all have ended
	queued    map[purpose]time.Time // when the node was first told to wait in each circle
	notBefore time.Time             // for a purchase, since some node was too busy to send the section
	heard     []mesh.Target         // referrals, and callees that were busy
}

// A visit is one call to a meeting point.
type visit struct {
	circle  purpose
	point   mesh.Target
	outcome outcome
}

type outcome int

const (
	silent outcome = iota // so far
	failed
	answered
	itself // the point is this node
)

// longestSilence ends a call that the round has long stopped waiting for.
const longestSilence = 20 * time.Second

// goRound asks the meeting points of each circle, and returns when the node has nobody left to wait for.
func (s *search) goRound(ctx context.Context) {
	r, circles := &s.round, s.circles(s.section, s.join, s.known)
	for began, gap := time.Now(), firstPoll/2; ; gap = min(2*gap, longestPoll) {
		for _, c := range circles {
			s.askCircle(ctx, c)
		}
		// A follower whose meeting points have all gone may still know other nodes. Those have no common order, so more of them are needed.
		if r.count(func(v *visit) bool { return v.outcome >= answered && v.circle != groupOfKnown }) == 0 {
			s.askCircle(ctx, circle{wholeKnown, s.known, 4, farSilence, 0})
		}
		// Unless each node is a meeting point, the few that are may be starting too, or be silent only because all are calling them.
		few := s.Identity.Self == fleet.NoMember || s.nodes() >= smallIs
		if r.count(func(v *visit) bool { return v.outcome >= answered }) > 0 || !few ||
			r.count(isSilent) == 0 && time.Since(began) > startsWithin || backoff.Sleep(ctx, gap) != nil {
			break
		}
	}
	r.mu.Lock()
	rest := time.Until(r.notBefore)
	r.mu.Unlock()
	_ = backoff.Sleep(ctx, rest) // the search sees that ctx has ended
	s.settle(ctx)
}

func isSilent(v *visit) bool { return v.outcome == silent }

func (r *round) count(which func(*visit) bool) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.visits {
		if which(v) {
			n++
		}
	}
	return n
}

func (r *round) change(alter func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	alter()
}

func (r *round) referred() []mesh.Target {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.heard)
}

// lastAnswered returns the meeting point of the widest circle so far.
func (r *round) lastAnswered() (point mesh.Target, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range slices.Backward(r.visits) {
		if v.outcome == answered {
			return v.point, true
		}
	}
	return point, false
}

// askCircle visits a circle's meeting points in order, until enough have answered. It calls none that has yet to answer an earlier call.
func (s *search) askCircle(ctx context.Context, c circle) {
	r := &s.round
	for _, point := range c.points[:min(len(c.points), mostPoints)] {
		if r.count(func(v *visit) bool { return v.circle == c.name && v.outcome == answered }) >= c.needed ||
			r.count(func(v *visit) bool { return isSilent(v) && (v.circle == wholeKnown) == (c.name == wholeKnown) }) >= mostSilent || ctx.Err() != nil {
			return
		} else if r.count(func(v *visit) bool {
			return v.point == point && (isSilent(v) || v.circle == c.name && v.outcome != failed)
		}) > 0 {
			continue
		}
		v := &visit{circle: c.name, point: point}
		r.change(func() { r.visits = append(r.visits, v) })
		over := r.wait(ctx, time.Now().Add(c.silence))
		s.calls.Go(func() { s.visit(ctx, c, v, over) })
		s.settle(ctx)
	}
}

// wait holds up the round until a time, or until over is called.
func (r *round) wait(ctx context.Context, until time.Time) (over func()) {
	waiting, over := context.WithDeadline(ctx, until)
	r.change(func() { r.waits = append(r.waits, waiting) })
	return over
}

// settle returns once nothing holds up the round, and the section is not coming at a fair pace.
func (s *search) settle(ctx context.Context) {
	for r := &s.round; ; {
		var waits []context.Context
		r.change(func() { waits, r.waits = r.waits, nil })
		for _, waiting := range waits {
			<-waiting.Done()
		}
		if len(waits) == 0 && (!s.receiver.flows() || backoff.Sleep(ctx, fairTime/8) != nil) {
			return
		}
	}
}

// visit asks a meeting point, and then waits for the nodes that it names. It calls heard once the point has answered.
func (s *search) visit(ctx context.Context, c circle, v *visit, heard func()) {
	defer heard()
	r, head, result := &s.round, requestHead{Section: s.section.ID, Purpose: c.name, Search: s.id, Regions: uint8(c.regions)}, answered
	verdict, queue, err := s.ask(ctx, longestSilence, v.point, head)
	if errors.Is(err, mesh.ErrSelf) {
		self := &asker{referral: referral{referralHead: referralHead{callee, s.id}}, region: s.region(), member: s.Identity.Self != fleet.NoMember, reached: true}
		queue, result = s.meet(request{requestHead: head}, "self", self, true), itself
	} else if err != nil {
		result = failed
	}
	turn := r.turnAt(c.name, queue.place)
	defer r.wait(ctx, turn)()
	r.change(func() { v.outcome = result })
	r.note(v.point, verdict, turn)
	heard()
	targets, searches := s.targets(v.point, queue.referrals)
	r.change(func() { r.heard = append(r.heard, targets...) })
	var calls sync.WaitGroup
	defer calls.Wait()
	for n, to := range targets {
		next, over := context.WithCancel(ctx)
		calls.Go(func() {
			defer over()
			r.note(to, s.follow(ctx, to, searches[n]), turn)
		})
		if n == 0 { // the second is the node just before this one, by way of which a deputy's purchase comes
			defer time.AfterFunc(deputyWait, over).Stop()
		}
		<-next.Done()
	}
}

func (s *search) follow(ctx context.Context, to mesh.Target, search uint64) verdict {
	v, _, _ := s.ask(ctx, 2*farSilence, to, requestHead{Purpose: following, Search: search}) // the next may do better
	return v
}

// turnAt returns when the node at a place in a circle's queue stops waiting for those before it.
func (r *round) turnAt(circle purpose, place int) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if place == 0 {
		return time.Now()
	} else if r.queued == nil {
		r.queued = map[purpose]time.Time{}
	}
	if r.queued[circle].IsZero() {
		r.queued[circle] = time.Now()
	}
	const last = 16 // whose turn comes after any patience has ended
	return r.queued[circle].Add(deputyWait * time.Duration(math.Pow(deputyFactor, float64(min(place, last)-1))))
}

// note keeps the node from buying before its turn, if a callee has the section and is only busy. Meanwhile poll asks that callee again.
func (r *round) note(from mesh.Target, v verdict, turn time.Time) {
	if v != busy {
		return
	}
	r.change(func() {
		if turn.After(r.notBefore) {
			r.notBefore = turn
		}
		if !slices.Contains(r.heard, from) {
			r.heard = append(r.heard, from)
		}
	})
}

// targets returns those of a meeting point's referrals that this node may call, and their searches.
func (s *search) targets(point mesh.Target, referrals []referral) (targets []mesh.Target, searches []uint64) {
	for _, r := range referrals {
		switch member := int(r.Member); {
		case member == callee:
			targets = append(targets, point)
		case member >= 0 && member < len(s.Roster.Peers):
			targets = append(targets, mesh.Member(member))
		case member == fleet.NoMember && s.Identity.Self == fleet.NoMember && fleet.CheckAddress(r.address) == nil:
			targets = append(targets, mesh.At(r.address))
		default:
			continue
		}
		searches = append(searches, r.Search)
	}
	return targets, searches
}
