package status

// 'mete status --wait' succeeds only on positive evidence, and View.Unfinished alone decides whether there is enough:
//
//   - An agent has checked the vault since the command began, and is done with what it found. So has one for each mirror; see checks.go.
//     A fleet that is known to have only gets needs no check, since no node of it would move to a newer version.
//   - The job is of the dataset and the roster that were asked for.
//   - Every node that is known is done with that job, and with the same digest, under the same move of a repository's pointer. Silence is not done.
//     The operator may tolerate some nodes, and a follower may have a part or a release of its own; see View.apart.
//
// The wait fails before its time is up only if the same evidence shows that nothing but rejections is left to wait for.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mete/internal/backoff"
)

// HasRejected is the Report.Behind of an agent whose own test has failed on the latest version that it knows of.
const HasRejected = "it has rejected the new version"

// upToDate reports whether a peer has its copy in place, and knows of no newer version.
func (p *Peer) upToDate() bool { return (p.State == Done || p.State == Left || p.agrees) && !p.Behind }

// finished is upToDate for a wait, which may also need the peer's own check of the vault.
func (p *Peer) finished() bool { return p.upToDate() && (p.checking || !p.mustCheck) }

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
	case v.unheard:
		return "the followers could not all be listed"
	case !slices.ContainsFunc(v.Peers, func(p Peer) bool { return !p.get }):
		return ""
	}
	return v.unchecked()
}

// stragglers names the nodes that have yet to finish, unless they are all tolerated.
func (v *View) stragglers(tolerated Tolerance) string {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return p.finished() })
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
	if i := slices.IndexFunc(peers, func(p Peer) bool { return p.State == Rejected || p.State == Pinned }); i >= 0 {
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
			p.State = Done
			rejections++
		}
	}
	if rejections <= tolerated.of(v.Size+v.unmet()) {
		return v
	}
	past.planChecks()
	return &past
}

// Await refreshes the View until nothing is Unfinished, only rejections are, or ctx ends. It returns the last View.
func (w *Watcher) Await(ctx context.Context, tolerated Tolerance) *View {
	w.mu.Lock()
	w.waiting = true
	w.mu.Unlock()
	for {
		v := w.Refresh(ctx)
		past := v.pastRejections(tolerated)
		if past.Unfinished(tolerated) == "" {
			return v
		}
		if w.askForChecks(ctx, past); backoff.Sleep(ctx, w.options.Every) != nil {
			return v
		}
	}
}
