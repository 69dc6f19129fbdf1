package agent

import (
	"context"
	"net"
	"sync/atomic"

	"mete/internal/mesh"
	"mete/internal/status"
)

// freshness tells 'mete status' whether a job that is done is also the last word on the vault.
// Without it, a script that publishes a release and then waits for the fleet would be told that the previous release is done.
type freshness struct {
	wanted chan struct{} // asks the main loop for a look, which unlike an order vouches for nothing
	// asked counts the requests for a look, and answered those that came before the last finished look began.
	asked, answered atomic.Int64
	settling        atomic.Bool                 // the last look found something other than the release that was begun
	unswitched      atomic.Pointer[observation] // the release that was begun, until Current leads to it
}

// serveStatus answers 'mete status' at the agent's port.
func (a *agent) serveStatus() {
	f := &a.freshness
	f.wanted, a.Status.Behind = make(chan struct{}, 1), f.behind
	f.asked.Store(1) // the first look, which may be long
	a.Status.Met = a.host.Followers
	a.host.Handle(mesh.StatusProtocol, a.Status.Answer)
	a.host.Handle(status.FreshProtocol, func(ctx context.Context, from mesh.Remote, conn net.Conn) {
		if from.Self || a.notifier.noRoster.Load() { // on a roster, any other member could run up this one's bill
			f.asked.Add(1)
			poke(f.wanted)
		}
		a.Status.Answer(ctx, from, conn)
	})
}

// behind says why Current may not be the vault's latest version, if so. A release passes through
// these cases in order, and enters each before it leaves the last, so it cannot slip between them.
func (f *freshness) behind() string {
	switch {
	case f.answered.Load() < f.asked.Load():
		return "it is checking the vault for a new version"
	case f.settling.Load():
		return "it has seen a change in the vault, and is waiting for that to settle (--settle)"
	case f.unswitched.Load() != nil:
		return "it has yet to switch to the new version"
	}
	return ""
}
