package status

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mete/internal/backoff"
)

// finished reports whether a peer has its copy in place, and knows of no newer version.
func (p *Peer) finished() bool { return (p.State == Done || p.State == Left) && !p.Behind }

// Unfinished says which peers have yet to finish, or is empty if all have, with the same job and digest.
// A silent node that is not on the roster is taken to have gone. It is also empty if only so many other such nodes remain.
func (v *View) Unfinished(tolerated int) string {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return p.finished() || p.Address != "" && p.State == Silent })
	unlisted := !slices.ContainsFunc(peers, func(p Peer) bool { return p.Address == "" })
	if some := slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.finished() }); len(peers) == 0 && !some {
		return "no node answers"
	} else if some && unlisted && len(peers) <= tolerated {
		return ""
	}
	var names []string
	for _, p := range peers[:min(len(peers), listed)] {
		names = append(names, p.Name)
	}
	if len(peers) > listed {
		names = append(names, "and others")
	}
	rest := fmt.Sprintf("%d of %d peers are not done: %s", len(peers), v.Size, strings.Join(names, ", "))
	if unlisted && v.Agreed && v.Job.Byzantine {
		rest += ". Those are followers, which may lie: shut them out with 'mete fleet deny', or give --tolerate"
	}
	return rest
}

// Await refreshes the View until none is Unfinished or ctx ends, and returns the last.
func (w *Watcher) Await(ctx context.Context, tolerated int) *View {
	for {
		if v := w.Refresh(ctx); v.Unfinished(tolerated) == "" || backoff.Sleep(ctx, w.options.Every) != nil {
			return v
		}
	}
}
