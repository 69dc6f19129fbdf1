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
// A silent node that is not on the roster is taken to have gone.
func (v *View) Unfinished() string {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return p.finished() || p.Address != "" && p.State == Silent })
	if len(peers) == 0 && v.States[Done]+v.States[Left] == 0 {
		return "no node answers"
	} else if len(peers) == 0 {
		return ""
	}
	var names []string
	for _, p := range peers[:min(len(peers), listed)] {
		names = append(names, p.Name)
	}
	if len(peers) > listed {
		names = append(names, "and others")
	}
	return fmt.Sprintf("%d of %d peers are not done: %s", len(peers), v.Size, strings.Join(names, ", "))
}

// Await refreshes the View until every peer has finished or ctx ends, and returns the last.
func (w *Watcher) Await(ctx context.Context) *View {
	for {
		if v := w.Refresh(ctx); v.Unfinished() == "" || backoff.Sleep(ctx, w.options.Every) != nil {
			return v
		}
	}
}
