package agent

import (
	"context"

	"mete/internal/node"
	"mete/internal/nudge"
	"mete/internal/runner"
	"mete/internal/turns"
)

// The datasets of one process take turns at new data; see package turns. The version in use is served meanwhile.

// A queued version has settled, and waits for its turn.
type queued struct {
	version *observation // nil if none does
	// fleetBegan says that another node has begun on what this agent has found, or is about to find.
	fleetBegan bool
}

// beginInTurn begins on an observation, without waiting for the link if that will fetch nothing or other nodes need this one for it.
func (a *agent) beginInTurn(ctx context.Context, s *observation) {
	if a.Turn == nil {
		a.beginNow(ctx, s)
		return
	}
	var bytes int64
	for i := range s.listing.Files.Len() {
		bytes += s.listing.Files.Size(i)
	}
	a.queued.version = s
	a.Turn.FollowDisk(a.versions.device(), a.worksOnDisk)
	if a.Turn.Wait(turns.Size{Bytes: bytes, Files: s.listing.Files.Len()}); a.hasData(s) || a.queued.fleetBegan || a.inquiry != nil && a.inquiry.job == s.job && a.inquiry.vouched() {
		a.Turn.Hurry()
	}
	select {
	case <-a.Turn.Granted():
		a.beginNow(ctx, s)
	default:
		if a.ordered {
			a.tell(ctx, 0)
		}
	}
}

func (a *agent) beginNow(ctx context.Context, s *observation) {
	a.queued = queued{}
	a.tell(ctx, nudge.Started)
	a.begin(ctx, s)
}

// worksOnDisk reports whether the sync is importing what the disk has, or has all its pieces and is checking them.
func (a *agent) worksOnDisk() bool {
	p := a.finishing.running.Load()
	if p == nil {
		c := a.Room.tenant(a).claim
		return a.atWork.Load() != nil && !a.stalled.Load() && !(c.made() && c.turn == waitsForTurn)
	}
	s := p.node.Status()
	return s.HeldBytes >= p.total && !s.Complete && s.Waiting == "" && s.Failed == ""
}

// heedStart notes that another node has begun a sync, unless that is of the version which this agent has begun too.
func (a *agent) heedStart(h hint) {
	if h.flags&nudge.Started != 0 && (a.queued.version != nil || !a.due.IsZero() || h.page != nudge.None) {
		a.queued.fleetBegan = true
		a.Turn.Hurry()
	}
}

// metered returns a Start whose nodes the queue follows.
func metered(start runner.Start, place *turns.Place) runner.Start {
	return func(cfg node.Config) (*node.Node, func(), error) {
		n, stopped, err := start(cfg)
		if err != nil {
			return n, stopped, err
		}
		size := cfg.Job.Layout.Bytes()
		unwatch := place.Watch(func() (fetched, left int64) {
			s := n.Status()
			return s.HeldBytes - s.ReusedBytes, max(size-s.HeldBytes, 0)
		})
		return n, func() {
			unwatch()
			stopped()
		}, nil
	}
}
