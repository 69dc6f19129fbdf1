package agent

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/mesh"
	"mete/internal/source"
	"mete/internal/status"
	"mete/internal/watch"
)

// Where nodes may lie, other nodes get so many checks of the vault at once. Further checks are put off, and never refused, so a liar
// cannot use up the operator's. They come as often as an idle agent would go over the same pages, within these bounds.
const (
	strangersChecks = 10
	leastCheckGap   = time.Minute // or Config.Every, if that is shorter
	longestCheckGap = 10 * time.Minute
)

// checkSlack is how much longer than Config.Every an agent may go without an answer from the vault, and still count as current.
const checkSlack = time.Minute

// freshness tells 'mete status' whether a job that is done is also the last word on the vault.
// Without it, a script that publishes a release and then waits for the fleet would be told that the previous release is done.
type freshness struct {
	wanted chan struct{} // asks the main loop for a look, which unlike an order vouches for nothing
	// asked numbers the requests for a look. answered is the last that came before the last finished look began,
	// and needed the last that the agent made itself, because it had a reason to.
	asked, answered, needed atomic.Int64
	strangers               *rate.Limiter               // paces the requests of nodes that may lie
	deferred                atomic.Bool                 // one of those is waiting for its turn
	settling                atomic.Bool                 // the last look found something other than the release that was begun
	unswitched              atomic.Pointer[observation] // the release that was begun, until Current leads to it
	switched                atomic.Pointer[version]     // that Current was last pointed at
}

// serveStatus answers 'mete status' at the agent's port.
func (a *agent) serveStatus() {
	f := &a.freshness
	f.wanted, f.strangers = make(chan struct{}, 1), rate.NewLimiter(rate.Every(min(a.Every, leastCheckGap)), strangersChecks)
	// This stands for the first look. Its number is above those that an earlier process gave out, so it answers those requests too.
	f.asked.Store(time.Now().UnixMicro())
	f.needed.Store(f.asked.Load())
	a.Status.ServeAgent(a.host, f.answered.Load, a.behind)
	a.host.Handle(status.FreshProtocol, func(_ context.Context, from mesh.Remote, conn net.Conn) {
		next := f.asked.Load() + 1
		if from.Self || !a.notifier.liars.Load() {
			f.request()
		} else if !f.deferred.Swap(true) {
			time.AfterFunc(f.strangers.Reserve().Delay(), func() {
				f.deferred.Store(false)
				f.request()
			})
		}
		status.AcceptCheck(conn, next)
	})
}

// paceChecks sets how often other nodes can have the vault listed, by what a listing costs.
func (a *agent) paceChecks(pages []source.Page) {
	if limiter := a.freshness.strangers; limiter != nil {
		pace := watch.Pace{Every: min(a.Every, leastCheckGap), Peers: a.roster.Members()}
		limiter.SetLimit(rate.Every(min(pace.Round(pages), longestCheckGap)))
	}
}

// request has the main loop look at the vault, and returns the number of the request.
func (f *freshness) request() int64 {
	defer poke(f.wanted)
	return f.asked.Add(1)
}

// ask is request for an agent that expects the look to find something, and so is behind until then.
// The need is on record before the request, which a mere check of the pointer could otherwise answer.
func (f *freshness) ask() {
	f.needed.Store(math.MaxInt64)
	f.needed.Store(f.asked.Add(1))
	poke(f.wanted)
}

// upToDate reports whether every look that was asked for is over, and no release that was begun is unfinished.
func (f *freshness) upToDate() bool {
	return f.answered.Load() >= f.asked.Load() && f.unswitched.Load() == nil
}

// behind says why Current may not be the vault's latest version, if so. A release passes through
// these cases in order, and enters each before it leaves the last, so it cannot slip between them.
func (a *agent) behind() string {
	switch f := &a.freshness; {
	case f.answered.Load() < f.needed.Load():
		return "it is checking the vault for a new version"
	case a.Status.SinceLook()-checkSlack > a.Every: // a call to a mount that hangs never returns an error
		return fmt.Sprintf("it has not finished a check of the vault for %v", a.Status.SinceLook().Round(time.Second))
	case f.settling.Load() && a.Turn.Waits():
		return "it has a new version to fetch, which waits for other datasets (priority)"
	case f.settling.Load():
		return "it has seen a change in the vault, and is waiting for that to settle (--settle)"
	case a.standing.rejectionOf(func(r *rejection) bool { return r.release == f.unswitched.Load() && !r.release.named.interim }) != nil:
		return status.HasRejected
	case f.unswitched.Load() != nil:
		return "it has yet to switch to the new version"
	}
	switch v := a.freshness.switched.Load(); {
	case v == nil || !a.versions.leadsTo(*v):
		return "its link " + Current + " no longer leads to the latest version"
	case !a.inOrder(*v):
		return "the version in use is damaged, or has yet to be read back"
	}
	return ""
}
