package node

import (
	"context"
	"math/rand/v2"

	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
)

// ReachesNewcomer calls one of the members that only the next roster has, and reports whether it is running.
func (n *Node) ReachesNewcomer(ctx context.Context, next *fleet.Roster) bool {
	for _, peer := range rand.Perm(len(next.Peers)) {
		if _, known := n.cfg.Roster.Find(next.Peers[peer].Key); !known {
			id, err := n.cfg.Access.Identity(next, n.cfg.Key)
			return err == nil && n.mesh.Answers(ctx, id, mesh.Member(peer))
		}
	}
	return false
}

// MoveStrandsFollowers reports whether followers are fetching from this finished node, and could finish no job of the next roster.
// With no hash they need the members' signatures, so enough members to finish a job must be running to sign anew.
func (n *Node) MoveStrandsFollowers(ctx context.Context, next *fleet.Roster) bool {
	owed := n.Debts()
	return n.job.Rule == job.Quorum && owed.Complete && owed.Followers && !n.enoughAnswer(ctx, next, n.job.Peers-n.job.Faulty-1)
}
