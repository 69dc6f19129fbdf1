package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/replica"
	"mete/internal/repo"
	"mete/internal/resolve"
	"mete/internal/runner"
)

// This file serves the releases that a node keeps, beside the one that it syncs. Each is a job of its own, on the same port.
//
// Such a job must first read its version back, and needs memory for its list of files. So it starts only if the pointer
// names its release, or once a peer has asked for it. It ends when the next sync begins, or when its version is pruned.
// Only the goroutine of the running sync starts and stops these jobs.

// keptJobs are the jobs of the kept releases, during one try at a sync.
type keptJobs struct {
	asked sync.Map // of job IDs that peers have asked for; true once the agent has acted on that

	running map[version]*keptJob
}

// A keptJob is the runner.Target of a kept release.
type keptJob struct {
	main    *target
	version version
	host    *mesh.Host
	stop    func()
	ended   chan struct{}
	// needed says that the job is to run even if no peer has asked for its ID.
	needed bool
}

// termsOf stands for all that a release's job ID covers, besides the release.
func termsOf(j *job.Job, s *observation) string {
	return fmt.Sprintf("%s %x %v %s %s %s", job.Version, j.Roster, j.Declaration, j.Rule, s.terms.Seed, s.terms.Selection.ID())
}

// noteStranger remembers the job of a node that has asked for another release by its name. The node's reports of strangers are few, even among liars.
func (k *keptJobs) noteStranger(e event.Event) {
	if e.ID != "" {
		k.asked.LoadOrStore(e.ID, false)
	}
}

// serveKept starts the jobs that are wanted. It costs nothing unless that has changed.
func (t *target) serveKept(ctx context.Context) {
	if t.release.named.Name == "" {
		return
	}
	first, news, anyAsked := t.kept.running == nil, false, false
	for id, handled := range t.kept.asked.Range {
		if anyAsked = true; !handled.(bool) {
			t.kept.asked.Store(id, true)
			news = true
		}
	}
	if first {
		t.kept.running = map[version]*keptJob{}
	} else if !news {
		return
	}
	all, _ := t.versions.list()
	for _, v := range all {
		l := t.versions.labelOf(v)
		if k := t.kept.running[v]; k != nil && k.hasEnded() {
			t.stopKept(v)
		}
		if t.kept.running[v] != nil || l.Release.Name == "" || l.Release.Name == t.release.named.Name || t.versions.folderOf(l.Release.Name) != v || gone(t.versions.path(v)) {
			continue
		}
		_, asked := t.kept.asked.Load(l.Job)
		needed := l.Release.Name == t.release.named.other
		if needed || asked || anyAsked && l.Terms != termsOf(t.job, t.release) { // under new terms its ID must be worked out again
			k := &keptJob{main: t, version: v, host: t.borrowHost(), needed: needed, ended: make(chan struct{})}
			k.stop = background(ctx, func(ctx context.Context) { k.serve(ctx, l.Release) })
			t.kept.running[v] = k
		}
	}
}

// borrowHost returns a further Host of the agent's dataset. Calls reach it only if they name its job.
func (a *agent) borrowHost() *mesh.Host {
	if n := len(a.idleHosts); n > 0 {
		defer func() { a.idleHosts = a.idleHosts[:n-1] }()
		return a.idleHosts[n-1]
	}
	return a.host.Dataset(a.host.Name())
}

// stopKept ends the job of a version, if it has one.
func (t *target) stopKept(v version) {
	if k := t.kept.running[v]; k != nil {
		k.stop()
		t.idleHosts = append(t.idleHosts, k.host)
		delete(t.kept.running, v)
	}
}

func (t *target) stopAllKept() {
	for v := range t.kept.running {
		t.stopKept(v)
	}
	t.kept.running = nil
}

func (k *keptJob) hasEnded() bool {
	select {
	case <-k.ended:
		return true
	default:
		return false
	}
}

var (
	errUnwanted = errors.New("nobody has asked for this release")
	errNoPlace  = errors.New("its folder was made under other flags, and cannot serve the present job")
	errKeptGone = errors.New("its folder has been removed")
)

// serve runs the job until ctx ends, or until it is clear that the job cannot run.
func (k *keptJob) serve(ctx context.Context, r repo.Release) {
	defer close(k.ended)
	t := k.main
	log := t.Log.With("release", r.Name)
	s := observation{peer: t.release.peer, terms: t.release.terms, named: namedRelease{Release: r}}
	s.useSource(s.peer.Source)
	s.peer.Host, s.peer.Began, s.peer.Linger, s.peer.FailedLinger = k.host, time.Time{}, node.Forever, failedPatiences*s.peer.Patience
	s.peer.Log, s.peer.Report = slog.New(slog.DiscardHandler), func(e event.Event) {
		if e.Event == event.SetAside || e.Event == event.Convicted {
			t.Report(e)
		}
	}
	start := func(cfg node.Config) (*node.Node, func(), error) {
		n, err := node.New(cfg)
		return n, func() {}, err
	}
	for failures := 0; ; failures++ {
		home := t.versions.path(k.version) // which keeps this release's seal, and leaves that of the running sync alone
		l, err := resolve.Release(ctx, s.peer.Source, s.terms, home, log)
		if err == nil {
			err = (&runner.Runner{Peer: s.peer, Terms: s.terms, Listing: l, Home: home, Start: start, Target: k}).Run(ctx)
		}
		if ctx.Err() != nil || errors.Is(err, errUnwanted) {
			return
		}
		log.Warn("cannot serve a kept release", "err", err)
		if errors.Is(err, errKeptGone) && k.needed {
			t.freshness.ask() // the pointer names it, so it is fetched again
		}
		if errors.Is(err, errNoPlace) || errors.Is(err, errKeptGone) || errors.Is(err, repo.ErrNoRelease) ||
			backoff.Sleep(ctx, backoff.Doubled(t.Every, max(longestRetry, t.Every), failures)) != nil {
			return
		}
	}
}

func (k *keptJob) Prepare(ctx context.Context, j *job.Job, p *runner.Place) error {
	t, s := k.main, k.main.versions
	p.Out = ""
	if gone(s.path(k.version)) {
		return errKeptGone
	}
	l := s.labelOf(k.version)
	l.Job, l.Terms = fmt.Sprintf("%.16x", j.FleetID()), termsOf(j, t.release)
	if err := s.setLabel(k.version, l); err != nil {
		return err
	} else if _, asked := t.kept.asked.Load(l.Job); !asked && !k.needed {
		return errUnwanted
	} else if !s.runsIn(ctx, k.version, j, p.Policy) {
		return errNoPlace
	}
	err := t.fillPlace(p, nil, k.version)
	p.Policy.Like, p.Base = p.Out, p.Out
	return err
}

func (k *keptJob) Begin(node.Config, replica.Imported) error { return nil }

func (k *keptJob) Check(context.Context) (time.Duration, error) {
	if gone(k.main.versions.path(k.version)) {
		return 0, errKeptGone
	}
	return min(k.main.Every, checkWhileServing), nil
}

func (k *keptJob) Commit(context.Context, string) error {
	k.main.Log.Info("serving a kept release", "release", k.main.versions.nameOf(k.version))
	return nil
}

func (k *keptJob) Recover(context.Context, runner.Failure) bool { return false }
