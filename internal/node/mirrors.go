package node

// ShouldUnite reports whether this node can finish, or leave, only in the job that leaves out its files' versions:
// those have split the fleet so that no part can finish, or others have found that and moved on.
func (n *Node) ShouldUnite() bool {
	s := n.Status()
	if !s.Deserted && !s.Split && !s.Complete || n.job.AnyVersion {
		return false
	}
	for about := range n.mirrored.Range {
		if n.job.MayUnite() && (s.Split || n.job.IsUnitedIn(about.(string))) {
			return true
		}
	}
	return false
}

// MetMemberWithOtherVersions reports whether some member's job has differed from this one only in its files' versions.
func (n *Node) MetMemberWithOtherVersions() bool { return n.memberApart.Load() }
