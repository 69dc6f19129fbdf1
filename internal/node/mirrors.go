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
