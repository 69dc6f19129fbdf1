package node

import "crypto/ed25519"

// A key that has left the roster can no longer connect, but any follower can still pass on what it signs.

func (n *Node) hasRetired(peer int) bool { return !n.cfg.Access.Enrolled(n.cfg.Roster.Peers[peer].Key) }

// verifySignature is the core's ed25519.Verify. It refuses a retired key until the copy is complete, when no signature can change it. The lock is held.
func (n *Node) verifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	if !n.cfg.Access.Enrolled(key) && !n.core.Status().Complete {
		n.refusedKey = !n.cfg.Follows() // a follower can finish the next job only if members have signed that
		return false
	}
	return ed25519.Verify(key, message, signature)
}

// RefusedRetiredKey reports whether this member has turned down such a signature. Honest nodes pass those on too, so it may not finish this job.
func (n *Node) RefusedRetiredKey() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.refusedKey
}
