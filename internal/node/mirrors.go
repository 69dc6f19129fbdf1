package node

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"mete/internal/fleet"
	"mete/internal/mesh"
)

// ShouldUnite reports whether this node should move to the job that leaves out its files' versions. It does if another node has
// moved there, or if it has met a reader of another mirror and cannot otherwise finish or exit.
func (n *Node) ShouldUnite() bool {
	if n.metUnited.Load() || !n.metMirror.Load() {
		return n.metUnited.Load()
	}
	s := n.Status()
	return s.Deserted || s.Complete && n.cfg.Linger != Forever && n.memberApart.Load()
}

// VersionsWorthJoining counts the jobs that this node has met which differ from its own only in their files' versions.
// Such a job must be read anew, for which too few members may be left. So those that no member has shown count only if the move risks nothing.
func (n *Node) VersionsWorthJoining() (count int) {
	for range n.mirrored.Range {
		count++
	}
	if count > 0 && (n.memberApart.Load() || n.freeToMove()) {
		return count
	}
	return 0
}

// freeToMove reports whether this node could read for another job, and would give up neither a follower's source nor its own exit.
func (n *Node) freeToMove() bool {
	if n.cfg.Follows() && !n.job.Seats {
		return false
	}
	s, owed := n.Status(), n.Debts()
	fleetStays := len(owed.Members)+len(owed.Holders) > 0 // for a partner that has yet to finish
	if !s.Complete {
		return fleetStays || s.Waiting != ""
	}
	return !owed.Followers && (fleetStays || n.cfg.Linger != UntilFleetDone)
}

// MayReadAnew is the last condition for that move. Unless a member needs it, enough nodes to finish a job must answer a call.
func (n *Node) MayReadAnew(ctx context.Context) bool {
	return n.memberApart.Load() || n.enoughAnswer(ctx, n.cfg.Roster, n.job.Peers-n.job.Faulty-1)
}

// enoughAnswer reports whether so many other readers under a roster answer a call.
func (n *Node) enoughAnswer(ctx context.Context, roster *fleet.Roster, enough int) bool {
	const atOnce = 16
	id, err := n.cfg.Access.Identity(roster, n.cfg.Key)
	if err != nil {
		return false
	}
	var lacking atomic.Int64
	lacking.Store(int64(enough))
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, to := range n.otherReaders(id) {
		calls.Go(func() error {
			if lacking.Load() > 0 && n.mesh.Answers(ctx, id, to) {
				lacking.Add(-1)
			}
			return nil
		})
	}
	return calls.Wait() == nil && lacking.Load() <= 0
}

// otherReaders returns the other members or, with no roster, some nodes that could take seats.
func (n *Node) otherReaders(id *fleet.Identity) (others []mesh.Target) {
	if n.job.Seats {
		for _, address := range n.mesh.Host().Known(4 * n.job.Peers) {
			others = append(others, mesh.At(address))
		}
		return others
	}
	for peer := range id.Members() {
		if peer != id.Self {
			others = append(others, mesh.Member(peer))
		}
	}
	return others
}
