package node

import (
	"fmt"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// loanExpected is how long a follower looks for a lender, before it reports the nodes that work on other jobs.
const loanExpected = 3 * time.Second

// releaseSpreads is how long an agent gives the others to notice a release. It warns of them only if it is then still waiting.
const releaseSpreads = time.Minute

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
		if shares, united := n.job.SharesUnitedJob(e.Hello.Terms); shares {
			n.meetKin(e.Peer, united)
			reason += ". The two have the same hashes, and join up by those if either has to wait for the other"
		} else if !n.job.AnyVersion {
			reason += ". If the two read mirrors that have the same bytes under other ETags or times, give all peers --seal, or a hash for every file"
		}
	}
	n.loans.metOther.Store(true)
	// A follower may ask for another release or other files than its fleet. That is no fault if a loan follows.
	if n.job.Rule == job.Seal && job.OtherRequests(e.Hello.Terms, n.job.Terms()) && (e.Peer == step.Follower || n.cfg.Follows()) {
		n.loans.apart.Store(n.cfg.Follows() && n.job.IsChoice())
		if backoff.Sleep(n.ctx, loanExpected) != nil || n.loans.active() || !n.cfg.Follows() {
			return
		}
	}
	mismatch := event.Event{Event: event.Mismatch, Peer: n.nameOf(e.Peer, e.Name), Reason: reason,
		Passing: n.cfg.Linger == Forever && job.OtherSeals(e.Hello.Terms, n.job.Terms())}
	if n.report(mismatch); mismatch.Passing && backoff.Sleep(n.ctx, releaseSpreads) == nil && n.Status().Waiting != "" {
		n.cfg.Log.Warn("a peer disagrees", "peer", mismatch.Peer, "how", reason)
	}
}
