package listshare

import (
	"sync"
	"time"

	"mete/internal/node"
	"mete/internal/resolve"
)

// longestHold is how long after its listing a node keeps its port open with no job. Other nodes take a closed port to mean that it has left.
const longestHold = time.Minute

// ForOneCopy has a node that makes one copy share its first look at the vault. It replaces the node's Source.
// The caller calls joined once a job has the port, and stop at the end. Later looks have reasons of their own, and are not shared.
func ForOneCopy(peer *node.Config, terms resolve.Terms) (joined, stop func()) {
	f, host := FleetOf(*peer, terms), peer.Host
	if f == nil {
		return func() {}, func() {}
	}
	var (
		mu       sync.Mutex
		over     bool
		deadline *time.Timer // nil until the port has been opened
	)
	release := func() {
		mu.Lock()
		defer mu.Unlock()
		if over = true; deadline != nil {
			deadline.Stop()
			host.Withdraw()
		}
	}
	hold := func() (listed func()) {
		mu.Lock()
		defer mu.Unlock()
		if over {
			return func() {}
		} else if deadline == nil {
			deadline = time.AfterFunc(longestHold, release)
		}
		deadline.Stop()
		_ = host.Stay(f.id) // the job reports a port that is taken
		return func() { deadline.Reset(longestHold) }
	}
	s := New(Config{Source: peer.Source, Host: host, Home: peer.Out, Log: peer.Log, Open: hold})
	if s == nil {
		return func() {}, func() {}
	}
	s.Use(f)
	peer.Source = s
	joined = func() {
		s.Use(nil)
		release()
	}
	return joined, func() {
		release()
		s.Close()
	}
}
