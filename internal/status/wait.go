package status

// 'mete status --wait' succeeds only on positive evidence, and View.Unfinished alone decides whether there is enough:
//
//   - Every node that is known is current, and an agent is that only once it has checked the vault since the command began.
//     Silence is not current. The operator may tolerate some nodes, but not all the agents, nor all those of one mirror.
//   - The job is of the dataset and the roster that were asked for.
//   - Those nodes are done with that job, and with the same digest, under the same move of a repository's pointer.
//     A follower may have a part or a release of its own; see View.apart.
//
// The wait fails before its time is up only if the same evidence shows that nothing but rejections is left to wait for.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"mete/internal/backoff"
)

// HasRejected is the Report.Behind of an agent whose own test has failed on the latest version that it knows of.
const HasRejected = "it has rejected the new version"

// unmet counts the nodes of --members that nobody has heard from.
func (v *View) unmet() int { return max(v.seats-v.Size, 0) }

// Unfinished says what keeps the fleet from being known to show the vault's latest version, or is empty if nothing does.
// The tolerance covers any nodes, but the vault must still have been checked by agents that are done.
func (v *View) Unfinished(tolerated Tolerance) string {
	switch stragglers := v.stragglers(tolerated); {
	case v.Size == 0:
		return "no node answers"
	case v.Doubt != "" && stragglers != "":
		return stragglers + "; " + v.Doubt
	case v.Doubt != "" || stragglers != "":
		return stragglers + v.Doubt
	case !slices.ContainsFunc(v.Peers, func(p Peer) bool { return !p.get }):
	case !slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.agent && p.Standing == current }):
		return "no agent has finished checking the vault for a newer version"
	}
	return v.uncheckedMirror()
}

// stragglers names the nodes that have yet to finish, unless they are all tolerated.
func (v *View) stragglers(tolerated Tolerance) string {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return p.Standing == current })
	unlisted, unknown := !slices.ContainsFunc(peers, func(p Peer) bool { return p.Address == "" }), v.unmet()
	if len(peers)+unknown <= tolerated.of(v.Size+unknown) && len(peers) < v.Size {
		return ""
	}
	var names []string
	for _, p := range peers[:min(len(peers), listed)] {
		names = append(names, p.Name)
	}
	if len(peers) > listed {
		names = append(names, "and others")
	} else if unknown > 0 {
		names = append(names, fmt.Sprintf("%d of --members that nobody has heard from", unknown))
	}
	rest := fmt.Sprintf("%d of %d peers are not done: %s", len(peers)+unknown, v.Size+unknown, strings.Join(names, ", "))
	if i := slices.IndexFunc(peers, func(p Peer) bool { return p.State == Rejected || p.State == Pinned || p.State == Behind }); i >= 0 {
		rest += fmt.Sprintf("; %s is %s: %s", peers[i].Name, peers[i].State, peers[i].Note)
	}
	if unlisted && v.Agreed && v.Job.Byzantine {
		rest += ". Those are followers, which may lie: shut them out with 'mete fleet deny', or give --tolerate"
	}
	return rest
}

// pastRejections returns the View as it would be if every agent had accepted the version. While the tolerance covers
// the agents that have rejected it, the wait can still succeed, and this returns v itself.
func (v *View) pastRejections(tolerated Tolerance) *View {
	past, rejections := *v, 0
	past.Peers = slices.Clone(v.Peers)
	for i := range past.Peers {
		if p := &past.Peers[i]; p.rejects {
			p.Standing = current
			rejections++
		}
	}
	if rejections <= tolerated.of(v.Size+v.unmet()) {
		return v
	}
	return &past
}

// Await refreshes the Views of some datasets, all at once, until at one refresh nothing is Unfinished, only rejections are,
// or ctx ends. It returns the last Views.
func Await(ctx context.Context, tolerated Tolerance, watchers ...*Watcher) []*View {
	for _, w := range watchers {
		w.mu.Lock()
		w.checks = map[string]int64{}
		w.mu.Unlock()
	}
	for began := time.Now(); ; {
		views := RefreshAll(ctx, watchers...)
		if !slices.ContainsFunc(views, func(v *View) bool { return v.pastRejections(tolerated).Unfinished(tolerated) != "" }) {
			return views
		}
		gap := waitGap(time.Since(began), views)
		for _, w := range watchers {
			w.mu.Lock()
			w.waitGap = gap
			w.mu.Unlock()
		}
		if backoff.Sleep(ctx, min(gap, watchers[0].options.Every)) != nil {
			return views
		}
	}
}

// waitGap is the pause between the refreshes of a wait, unless Options.Every is shorter. It adds about a
// tenth to the time that the wait has taken, and keeps to 400 calls a second.
func waitGap(waited time.Duration, views []*View) time.Duration {
	const least, perCall = 200 * time.Millisecond, time.Second / 400
	var calls time.Duration
	for _, v := range views {
		calls += perCall * time.Duration(len(v.Peers))
	}
	return max(least, calls, waited/10)
}
