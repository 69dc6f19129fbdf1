package agent

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/dataset"
	"mete/internal/mesh"
	"mete/internal/status"
)

// Where nodes may lie, the operator's viewers and namesakes get so many checks of the vault at once, and then one in each Config.Every,
// or in each strangersCheckGap if that is shorter. 'mete status' keeps asking meanwhile. All other nodes share a smaller
// allowance, which lets an operator with another agent's key have this agent's mirror checked.
const (
	strangersChecks   = 10
	strangersCheckGap = time.Minute
	othersChecks      = 3
	othersCheckGap    = 10 * time.Minute
)

// freshness tells 'mete status' whether a job that is done is also the last word on the vault.
// Without it, a script that publishes a release and then waits for the fleet would be told that the previous release is done.
type freshness struct {
	wanted chan struct{} // asks the main loop for a look, which unlike an order vouches for nothing
	// asked counts the requests for a look, and answered those that came before the last finished look began.
	asked, answered atomic.Int64
	settling        atomic.Bool                 // the last look found something other than the release that was begun
	unswitched      atomic.Pointer[observation] // the release that was begun, until Current leads to it
	switched        atomic.Pointer[switchedTo]
}

// switchedTo is the version that Current was last pointed at.
type switchedTo struct {
	version
	files []dataset.File
}

// serveStatus answers 'mete status' at the agent's port.
func (a *agent) serveStatus() {
	f, checks := &a.freshness, rate.NewLimiter(rate.Every(min(a.Every, strangersCheckGap)), strangersChecks)
	others := rate.NewLimiter(rate.Every(othersCheckGap), othersChecks)
	f.wanted = make(chan struct{}, 1)
	f.asked.Store(1) // the first look, which may be long
	a.Status.ServeAgent(a.host, a.behind)
	a.host.Handle(status.FreshProtocol, func(_ context.Context, from mesh.Remote, conn net.Conn) {
		// A listing costs requests, so a liar must not be able to ask for them without end.
		if from.Self || !a.notifier.liars.Load() || (from.Viewer || from.Namesake) && checks.Allow() || others.Allow() {
			f.ask()
			status.AcceptCheck(conn)
		}
	})
}

// ask has the main loop look at the vault.
func (f *freshness) ask() {
	f.asked.Add(1)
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
	case f.answered.Load() < f.asked.Load():
		return "it is checking the vault for a new version"
	case f.settling.Load() && a.Turn.Waits():
		return "it has a new version to fetch, which waits for other datasets (priority)"
	case f.settling.Load():
		return "it has seen a change in the vault, and is waiting for that to settle (--settle)"
	case a.standing.rejectionOf(func(r *rejection) bool { return r.release == f.unswitched.Load() && !r.release.named.interim }) != nil:
		return status.HasRejected
	case f.unswitched.Load() != nil:
		return "it has yet to switch to the new version"
	case !a.shows(f.switched.Load()):
		return "its link " + Current + " no longer leads to the latest version"
	}
	return ""
}

// shows reports whether Current leads to a version at this moment. The agent's own checks of that are seconds apart.
func (a *agent) shows(s *switchedTo) bool {
	if s == nil {
		return false
	}
	link := filepath.Join(a.versions.dir, Current)
	want, err := os.Stat(a.versions.path(s.version))
	if err != nil { // the hook may have consumed a single file
		return a.versions.current() == s.version && !a.removed(s.version, s.files) && a.hook.took(s.version)
	}
	got, err := os.Stat(link)
	return err == nil && os.SameFile(got, want) && !a.removed(s.version, s.files)
}
