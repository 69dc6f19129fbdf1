package node

import (
	"crypto/ed25519"
	"slices"

	"mete/internal/fleet"
)

// A key that has left the roster can no longer connect, but any follower can still pass on what it signs.

// verifySignature is the core's ed25519.Verify. It refuses a retired key until the copy is complete, when no signature can change it. The lock is held.
func (n *Node) verifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	return (n.cfg.Access.Enrolled(key) || n.core.Status().Complete) && ed25519.Verify(key, message, signature)
}

// DistrustsRoster reports whether this node refuses the signatures of a member of its job. Honest nodes pass those on, so it may not finish that job.
func (n *Node) DistrustsRoster() bool {
	retired := func(p fleet.Peer) bool { return !n.cfg.Access.Enrolled(p.Key) }
	return n.job.Rule.Signed() && slices.ContainsFunc(n.cfg.Roster.Peers, retired) && !n.Status().Complete
}
