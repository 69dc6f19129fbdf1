package node

import (
	"fmt"

	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// stranger tells the operator why another node cannot work with this one.
func (n *Node) stranger(e step.Stranger) {
	var reason string
	if e.Hello.Foreign != "" {
		reason = fmt.Sprintf("it runs another release of mete, which speaks the protocol %.20q, and this node speaks only %q; "+
			"run the same release on every node", e.Hello.Protocol(), job.Version)
	} else {
		reason = job.Difference(job.Party{Name: "it", Terms: e.Hello.Terms}, job.Party{Name: "this node", Terms: n.job.Terms()}) +
			". So it works on another job, and counts as crashed here until the two agree"
	}
	if tag, only := n.job.OtherVersions(e.Hello.Terms); only {
		if n.mirrored.Store(tag, true); e.Peer != step.Follower {
			n.memberApart.Store(true)
		}
		reason += ". If the two read mirrors that have the same bytes under other ETags or times, give all peers --seal, or a hash for every file and --ignore-etags"
	}
	mismatch := event.Event{Event: event.Mismatch, Peer: n.nameOf(e.Peer, e.Name), Reason: reason}
	if job.OtherRequests(e.Hello.Terms, n.job.Terms()) { // otherwise it is only ahead of this node, or behind it
		mismatch.ID = fmt.Sprintf("%.16x", e.Hello.Job)
	}
	n.report(mismatch)
}
