// Package stage copies one dataset to many hosts with one command, as 'mete stage' does.
//
// The coordinator starts a peer on each host through a launcher, such as ssh or srun. Each peer makes a key and takes a
// port, and the coordinator hands out a roster of them. No data passes through the coordinator, and it has no key.
//
//	stage.go     the coordinator's loop, and its result
//	rounds.go    each host's state, and when the hosts begin again with a new roster
//	tries.go     how often they may do so because the data changes
//	session.go   keeps a peer running on one host
//	hold.go      keeps the copies in place while a command runs
//	launch.go    runs the launcher
//	program.go   sends this program to a host that lacks it
//	messages.go  what the two sides say
//	task.go      what the hosts are to do, and the files that go with it
//	peer.go      the side that runs on a host
//	orphan.go    waits for an earlier peer on the same host
//	port.go      a peer's port and address
//	hosts.go     lists of hosts
//	slurm.go     the hosts and the launcher of a Slurm job
package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/event"
)

// Config describes a run. Its functions, but for Command, are called from one goroutine.
type Config struct {
	Hosts []Host
	// Launcher is a shell script whose arguments are a host and a command to run there. See Launcher and SlurmJob.
	Launcher string
	Version  string // of this program
	Task     Task
	Port     int  // on every host; 0 lets each take any
	OwnSeed  bool // the Task has a seed, so none is drawn
	// Piecemeal says that each file of one upload can end a round, and that a manifest will show when that is whole.
	Piecemeal bool
	SeedLife  time.Duration // of a seed that is drawn
	// Patience is how long the first round waits for one more host to be ready.
	Patience time.Duration
	// MayLie says that some hosts may lie. The roster then never shrinks, so the
	// run ends if the peers are stranded while more than Tolerated hosts have failed for good.
	MayLie    bool
	Tolerated int
	// Command, if not nil, is called once every host is done, and their copies stay until it returns. The first host to fail then ends the run.
	Command func() error

	Log      *slog.Logger
	Event    func(host string, e event.Event)
	PeerLog  func(host string, record []byte)
	Progress func(Progress) // once a second
	Done     func()         // every host is, and has sent its last event
}

// Progress sums up the hosts.
type Progress struct {
	Hosts, Done, Failed int
	Size                int64 // of one copy, or 0 while that is unknown
	Held                int64 // bytes, on all hosts that have not failed
}

type coordinator struct {
	Config
	drawn     Round // the last roster and seed
	drawnAt   time.Time
	witnessed string // the last job that more hosts have found than may lie
	seedSpent bool   // that job needs a newer seed
	build     string
	task      []byte // as it is sent
	turns     chan struct{}
	updates   chan update
	// keepHosts keeps the end of the run's context from stopping them, unless it has already.
	keepHosts func() bool

	hosts     []*host
	round     int
	lastReady time.Time             // when a host last became ready
	splits    int                   // rounds in which the hosts found different versions
	fruitless int                   // those of them since the last new version; see tries.go
	versions  map[dataset.Hash]bool // that honest hosts have found
	lastSplit string                // how they differed in the last of those
	outdated  string                // why the hosts' versions differ in this round, if a peer has said so
	moved     bool                  // hosts that find no release are to wait for an upload; see Round.Moved
	lastJob   time.Time             // when a host last began one
	begun     bool                  // some host has had a job
	ran       bool                  // the Command has begun
}

// Run returns nil once every host has the same copy. Otherwise it returns an *Incomplete, once the other hosts
// are done or ctx has ended. If ctx has a deadline, hosts that cannot be reached are tried until then.
// ctx has no bearing on a Command that has begun, whose error is returned if no host has failed.
func Run(ctx context.Context, cfg Config) (err error) {
	c := &coordinator{Config: cfg, task: cfg.Task.encode(), turns: make(chan struct{}, launchesAtOnce), updates: make(chan update, len(cfg.Hosts))}
	if c.build, err = buildOf(cfg.Version); err != nil {
		return err
	}
	var sessions sync.WaitGroup
	_, persistent := ctx.Deadline()
	for _, given := range cfg.Hosts {
		ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
		h := &host{Host: given, stop: stop, heard: time.Now()}
		c.hosts = append(c.hosts, h)
		sessions.Go(func() { c.attend(ctx, h, persistent) })
	}
	c.keepHosts = context.AfterFunc(ctx, c.stopHosts) // this goroutine may be stuck on the log
	for c.copyAll(ctx); c.Command != nil; c.copyAll(ctx) {
		if err = c.runHeld(ctx); c.ran || ctx.Err() != nil || !c.relaunchHolders() {
			break
		}
	}
	c.stopHosts()
	go func() {
		sessions.Wait()
		close(c.updates)
	}()
	for u := range c.updates {
		c.apply(u, true)
	}
	if c.ran {
		c.failUnheld("it may not have held its copy until the command ended", kept)
		return cmp.Or(c.result(), err)
	}
	if err = c.result(); err == nil && c.Command != nil {
		return errors.New("every host is done, but the command has not been run")
	} else if err == nil {
		c.Done()
	}
	return err
}

// copyAll runs rounds until the copying is over.
func (c *coordinator) copyAll(ctx context.Context) {
	for tick := time.Tick(time.Second); ctx.Err() == nil && !c.advance(time.Now()); {
		select {
		case u := <-c.updates:
			c.apply(u, ctx.Err() != nil)
		case <-tick:
			c.warnOfSilence()
			c.Progress(c.progress())
		case <-ctx.Done():
		}
	}
}

func (c *coordinator) stopHosts() {
	for _, h := range c.hosts {
		h.stop()
	}
}

// silence is how long a host may say nothing before the operator is told. It is still waited for.
const silence = 5 * heartbeat

func (c *coordinator) warnOfSilence() {
	var names []string
	for _, h := range c.hosts {
		if h.phase != failed && h.phase != down && time.Since(h.heard) > silence && !h.silent {
			names, h.silent = append(names, h.Name), true
		}
	}
	if len(names) > 0 {
		c.Log.Warn("waiting for hosts that do not answer; --timeout bounds that", "hosts", strings.Join(names, ","))
	}
}

func (c *coordinator) progress() Progress {
	p := Progress{Hosts: len(c.hosts)}
	for _, h := range c.hosts {
		switch p.Size = max(p.Size, h.size); h.phase {
		case failed:
			p.Failed++
		case done:
			p.Done++
			fallthrough
		default:
			p.Held += h.held
		}
	}
	return p
}

// Incomplete names the hosts that are not done.
type Incomplete struct {
	Hosts    int // in all
	Failures []Failure
	Misused  bool // a host refused the flags, and none is done
	Ran      bool // all were done, and failed while the command ran
}

// A Failure is one reason, with the hosts that gave it.
type Failure struct {
	Hosts  []string
	Reason string
}

func (e *Incomplete) Error() string {
	var lines strings.Builder
	var lacking int
	for _, f := range e.Failures {
		lacking += len(f.Hosts)
		fmt.Fprintf(&lines, "\n  %s: %s", strings.Join(f.Hosts, ","), f.Reason)
	}
	if e.Ran {
		return fmt.Sprintf("%d of %d hosts were lost while the command ran%s", lacking, e.Hosts, &lines)
	}
	return fmt.Sprintf("the copy is not done on %d of %d hosts; the same command resumes%s", lacking, e.Hosts, &lines)
}

func (c *coordinator) result() error {
	if why := c.split(); why != "" {
		c.failSplit(why, func(*host) bool { return true })
	}
	e, places := &Incomplete{Hosts: len(c.hosts), Ran: c.ran}, map[string]int{}
	var anyDone, anyMisused bool
	for _, h := range c.hosts {
		anyDone, anyMisused = anyDone || h.phase == done, anyMisused || h.end.Cause == Misused
		reason := cmp.Or(h.end.Reason, "it was still at work")
		switch {
		case h.phase == done:
			continue
		case h.phase == failed || h.phase == down:
		case h.phase == launching || time.Since(h.heard) > silence:
			reason = "it does not answer"
		case h.phase == ready:
			reason = "it was ready, and waited for other hosts"
		case h.phase == working && c.splits > 0:
			reason += "; all had begun again, since " + c.lastSplit
		}
		reason = strings.Join(strings.Fields(reason), " ") // no host may add a line about another
		if h.phase != failed {
			c.Event(h.Name, event.Event{Event: event.Failed, Reason: reason})
		}
		if _, known := places[reason]; !known {
			places[reason], e.Failures = len(e.Failures), append(e.Failures, Failure{Reason: reason})
		}
		f := &e.Failures[places[reason]]
		f.Hosts = append(f.Hosts, h.Name)
	}
	if e.Misused = anyMisused && !anyDone; len(e.Failures) == 0 {
		return nil
	}
	return e
}
