package fetch

import (
	"mete/internal/runner"
	"mete/internal/sections"
)

// shareSections has the fetch take a seal's list of files and its history from other nodes, and pass them on.
// That comes before the job, so the port is opened for it.
func (f *Fetch) shareSections() {
	host := f.Peer.Host
	place, err := runner.PlaceOf(f.Peer)
	if host == nil || err != nil { // the job reports a key that does not fit
		return
	}
	place.Listen = func() {
		if f.mayListen.Load() && f.node.Load() == nil {
			_ = host.Stay(place.Identity) // the job reports a port that is taken
		}
	}
	f.Terms.Sections = sections.NewExchange(host, f.Peer.Out).Use(place)
	f.Peer.Sought = f.Terms.Sections.Sought
}

// leavePortToJob has the port open only while a job runs, since other nodes take a closed one to mean that this node has left.
func (f *Fetch) leavePortToJob() {
	if f.Terms.Sections != nil {
		_ = f.Peer.Host.Stay(nil) // which can only close it
	}
}
