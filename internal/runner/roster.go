package runner

import (
	"context"
	"errors"
	"slices"

	"mete/internal/backoff"
	"mete/internal/fleet"
	"mete/internal/node"
)

// The roster is part of a job's name, so a member that is added would find nobody in its job. A peer therefore moves
// to the operator's new roster, but only once it has met a node that may be using it. An edit alone disturbs no job.

// ErrNewRoster ends a Run that follows the roster. The next Run joins the new roster's job, with all that was saved.
var ErrNewRoster = errors.New("the roster has changed; joining the peers that use the new one")

// awaitRoster returns the roster to move to, or nil when ctx ends.
func (t *try) awaitRoster(ctx context.Context, events *events) *fleet.Roster {
	access, current := t.peer.Access, t.peer.Roster
	for access != nil && backoff.Sleep(ctx, leastGap) == nil {
		next := access.Roster()
		if next == current || !events.metStranger.Load() && !access.HeardNewcomer(next) {
			continue
		}
		if _, err := access.Identity(next, t.peer.Key); err == nil && next.ID() != t.peer.Job.Roster {
			return next
		}
		current = next // which need not be looked at again
	}
	<-ctx.Done()
	return nil
}

// moveTo makes next the roster of later tries. Members may have finished under the old one and left, and
// no later job will see that. So of the old members it waits only for those that n was still waiting for.
func (r *Runner) moveTo(next *fleet.Roster, n *node.Node) {
	unfinished := n.Unfinished()
	r.Peer.Excused = nil
	for peer, p := range r.Peer.Roster.Peers {
		if now, stays := next.Find(p.Key); stays && !slices.Contains(unfinished, peer) {
			r.Peer.Excused = append(r.Peer.Excused, now)
		}
	}
	r.Peer.Roster = next
}
