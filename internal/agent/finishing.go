package agent

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/runner"
)

// An agent drops a sync for a newer version, since that is the quickest way to the newest data. But if versions keep coming
// faster than a sync, it would never switch. So once one version has been overtaken, it finishes the next before it moves on.
//
// It does so only while that sync gains. An agent that is left alone on a version, or that can get some of it neither from
// the vault nor from its peers, goes to the newest. That is also where the others go once they have finished.
// Nothing shows whether --prepare gains, so that has a bound; see preparation.

const (
	// checkFinishing is how often an agent asks whether the sync that it is finishing still deserves that.
	checkFinishing = 250 * time.Millisecond
	// gatherTime is how long it takes to hear of the others that are in a job. An agent that waited longer for them would fall out of step.
	gatherTime = 2 * time.Second
)

// finishing is what the main loop knows of the sync that is under way.
type finishing struct {
	running atomic.Pointer[syncProgress] // nil while that sync has no node
	begun   atomic.Pointer[time.Time]    // when the agent turned to its version

	overtaken atomic.Bool // the last version was not in place when its successor came
	holds     bool        // a newer version waits for this one
	held      bool        // one has, since this one was begun

	preparing preparation
}

// A preparation times the runs of --prepare. A run may take twice as long as the last one that ended, or twice the patience.
// A run that is cut short doubles that too, so a command that is only slow gets to finish in the end.
type preparation struct {
	mu      sync.Mutex
	began   time.Time     // zero between runs
	longest time.Duration // the time of the last run that ended, or the last bound that was passed
	bound   time.Duration // as last applied
}

// begin notes the start of a run, and returns the function that notes its end. That takes the run's context.
func (p *preparation) begin() (end func(context.Context)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.began = time.Now()
	return func(ctx context.Context) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if took := time.Since(p.began); ctx.Err() == nil {
			p.longest = took
		} else if took >= p.bound {
			p.longest = max(p.longest, p.bound)
		}
		p.began = time.Time{}
	}
}

// overdue reports whether a run is under way, and has passed its bound.
func (p *preparation) overdue(patience time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bound = 2 * max(p.longest, patience)
	return !p.began.IsZero() && time.Since(p.began) >= p.bound
}

// A syncProgress follows one node.
type syncProgress struct {
	node     *node.Node
	patience time.Duration
	total    int64 // bytes
	began    time.Time
	gathered time.Time // by when the others should have shown up, as they have had the same import to make
	done     time.Time // only the main loop uses it

	mu       sync.Mutex
	held     int64 // bytes, when last asked
	arrivals int64 // from the vault, likewise
	gained   time.Time
	flowed   time.Time // when the vault last sent something
}

// watch returns a runner.Start that notes each node on the agent's own host. The jobs of kept releases have other hosts.
func (f *finishing) watch(start runner.Start, host *mesh.Host) runner.Start {
	return func(cfg node.Config) (*node.Node, func(), error) {
		if cfg.Host != host {
			return start(cfg)
		}
		p := &syncProgress{patience: cfg.Patience, total: cfg.Job.Layout.Bytes(), began: time.Now(), gained: time.Now()}
		p.gathered = p.began.Add(gatherTime + p.began.Sub(*cmp.Or(f.begun.Load(), &p.began)))
		cfg.AwaitPeers = func(wanted context.Context) {
			for f.overtaken.Load() && cfg.Job.Peers > 1 && p.gains() && backoff.Sleep(wanted, checkFinishing) == nil {
			}
		}
		n, stopped, err := start(cfg)
		if err != nil {
			return nil, nil, err
		}
		p.node = n
		f.running.Store(p)
		return n, func() { f.running.Store(nil); stopped() }, nil
	}
}

// finishesFirst reports whether a version that is ready to be begun must wait for the sync that is under way, and says so if it must.
func (a *agent) finishesFirst(s *observation) bool {
	f := &a.finishing
	overtakes := a.syncing != nil && a.isSuccessor(s)
	if f.holds = overtakes && f.overtaken.Load() && (f.held || !a.isInPlace()) && a.worthFinishing(); !f.holds {
		f.overtaken.Store(overtakes && (f.held || !a.isInPlace()))
		f.begun.Store(new(time.Now()))
		f.held = false
		return false
	}
	if !f.held {
		const why = "versions are coming faster than a sync, so the newest waits until the one under way is in place"
		a.Log.Info(why)
		a.Report(event.Event{Event: event.Postponed, Reason: why})
	}
	f.held = true
	return true
}

// isSuccessor reports whether s is simply newer data than that which is being synced. It is not if it takes that data
// back, or comes with a change of the fleet, which may be urgent. Releases are dated to the second, so a tie counts as a rollback.
func (a *agent) isSuccessor(s *observation) bool {
	last := a.syncing
	rollback := s.named.Name != "" && !s.named.Time.After(last.named.Time) || a.versions.keeps(s.named.Release) || a.versions.latestHas(s.listing.Files)
	return !rollback && !last.named.withheld && s.sameFleet(last)
}

// isInPlace reports whether the sync under way has done all that it will to Current.
func (a *agent) isInPlace() bool {
	p := a.finishing.running.Load()
	return p != nil && (a.serving.Load() || a.stalled.Load()) && p.node.Status().Complete
}

// worthFinishing reports whether the sync under way is getting on. After the switch it still is while neighbours
// are pulling, so that the fleet moves on together, but for no longer than the sync took.
func (a *agent) worthFinishing() bool {
	p := a.finishing.running.Load()
	if p == nil {
		return a.atWork.Load() != nil // it is importing what the disk has
	}
	if !a.isInPlace() {
		return p.gains() && !a.finishing.preparing.overdue(p.patience)
	}
	if p.done.IsZero() {
		p.done = time.Now()
	}
	return p.node.Status().Needed && time.Since(p.done) < p.done.Sub(p.began)
}

// getsOn reports whether the agent is about to begin a sync, or has one that is unfinished and has gained within some time.
func (a *agent) getsOn(within time.Duration) bool {
	p := a.finishing.running.Load()
	if p == nil {
		return a.atWork.Load() != nil || !a.stalled.Load()
	} else if a.isInPlace() || a.finishing.preparing.overdue(p.patience) {
		return false
	}
	gains := p.gains()
	p.mu.Lock()
	defer p.mu.Unlock()
	return gains || time.Since(p.gained) < within
}

// gains reports whether the node has all its pieces, or has lately got some data and has enough of a fleet to get the rest.
func (p *syncProgress) gains() bool {
	status, now := p.node.Status(), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if status.HeldBytes != p.held { // it falls when a seal refutes what was taken for unchanged
		p.held, p.gained = status.HeldBytes, now
	}
	if arrivals := p.node.Arrivals(); arrivals != p.arrivals {
		p.arrivals, p.flowed, p.gained = arrivals, now, now
	}
	waits := status.Waiting != "" && now.Sub(p.flowed) >= p.patience // the core counts only whole pieces, which a slow link can take long to bring
	return status.Failed == "" && (status.Complete || !waits && (p.held >= p.total || now.Sub(p.gained) < 2*p.patience && (status.Company || now.Before(p.gathered))))
}
