package status

// 'mete status --wait' succeeds only on positive evidence, and View.Unfinished alone decides whether there is enough:
//
//   - An agent has checked the vault since the command began, and is done with what it found. So has one for each mirror.
//     A fleet that is known to have only gets needs no check, since no node of it would move to a newer version.
//   - The job is of the dataset and the roster that were asked for.
//   - Every node that is known is done with that job, and with the same digest. Silence is not done.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/backoff"
)

// FreshProtocol asks an agent to check the vault. Until it has, its reports say that it is Behind.
const FreshProtocol = "mete-status-fresh"

const checkAccepted = "checking\n"

// AcceptCheck is an agent's answer under FreshProtocol, once the check is due. Any other answer declines.
func AcceptCheck(conn io.Writer) { io.WriteString(conn, checkAccepted) }

// finished reports whether a peer has its copy in place, and knows of no newer version.
func (p *Peer) finished() bool { return (p.State == Done || p.State == Left || p.agrees) && !p.Behind }

// Unfinished says what keeps the fleet from being known to show the vault's latest version, or is empty if nothing does.
// So many nodes that are not on a roster are tolerated.
func (v *View) Unfinished(tolerated int) string {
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
	case v.checksLacking((*Peer).finished) > 0 && v.followersMayLie():
		return "too few agents have checked the vault for a newer version; where peers may lie, that takes the --key, --cert or --secret of a running agent, on its own host, or a viewer's --cert"
	case v.checksLacking((*Peer).finished) > 0:
		return "no agent has finished checking the vault for a newer version"
	case len(v.uncheckedMirrors((*Peer).finished)) > 0:
		return "the agents read several mirrors, and not each has been checked for a newer version"
	}
	return ""
}

// stragglers names the nodes that have yet to finish, unless they are all tolerated.
func (v *View) stragglers(tolerated int) string {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return p.finished() })
	unlisted, unknown := !slices.ContainsFunc(peers, func(p Peer) bool { return p.Address == "" }), max(v.seats-v.Size, 0)
	if unlisted && len(peers)+unknown <= tolerated && len(peers) < v.Size {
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
	if unlisted && v.Agreed && v.Job.Byzantine {
		rest += ". Those are followers, which may lie: shut them out with 'mete fleet deny', or give --tolerate"
	}
	return rest
}

// checksLacking returns how many more agents must check the vault, beside those that have been asked to and still count.
// One will do, unless peers may lie. Then it must be the operator's own, or else it takes more members than may lie.
func (v *View) checksLacking(counts func(*Peer) bool) int {
	if v.Job == nil {
		return 1
	}
	own, lacking := 0, 1
	for _, p := range v.Peers {
		if p.own && v.mayCheck(&p) {
			own++
		}
	}
	if v.Job.Byzantine && v.asViewer {
		lacking = min(v.Job.Liars+1, v.voters)
	} else if v.Job.Byzantine {
		lacking = max(own, 1) // a holder of a secret can take the name of the operator's host, so all of that name must agree
	}
	for _, p := range v.Peers {
		if p.checking && v.mayCheck(&p) && counts(&p) {
			lacking--
		}
	}
	return lacking
}

// uncheckedMirrors returns those that an agent which counts could check, and none has been asked to. One mirror may lag behind another.
func (v *View) uncheckedMirrors(counts func(*Peer) bool) map[string]bool {
	unchecked, checked := map[string]bool{}, map[string]bool{}
	for _, p := range v.Peers {
		if p.mirror != "" && v.mayCheck(&p) && counts(&p) {
			unchecked[p.mirror], checked[p.mirror] = true, checked[p.mirror] || p.checking
		}
	}
	maps.DeleteFunc(unchecked, func(mirror string, _ bool) bool { return checked[mirror] })
	return unchecked
}

// mayCheck reports whether a peer would check the vault for this operator, and could be believed.
func (v *View) mayCheck(p *Peer) bool {
	if v.Job != nil && v.Job.Byzantine && v.asViewer {
		return p.agent && p.Address == ""
	}
	return p.agent && (p.own || v.Job != nil && !v.Job.Byzantine)
}

// ErrNoAgent refuses a wait that could never end well.
var ErrNoAgent = errors.New("--wait needs agents of this release, since only they can check the vault for a newer version; upgrade them")

// Await refreshes the View until nothing is Unfinished or ctx ends, and returns the last.
func (w *Watcher) Await(ctx context.Context, tolerated int) (*View, error) {
	w.mu.Lock()
	w.waiting = true
	w.mu.Unlock()
	for {
		v := w.Refresh(ctx)
		if v.Unfinished(tolerated) == "" {
			return v, nil
		} else if v.Size > 0 && v.stragglers(0) == "" && !slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.agent }) {
			return v, ErrNoAgent
		}
		if w.askForChecks(ctx, v); backoff.Sleep(ctx, w.options.Every) != nil {
			return v, nil
		}
	}
}

// askForChecks has as many agents check the vault as are lacking. One that has failed, stalled or gone is replaced.
func (w *Watcher) askForChecks(ctx context.Context, v *View) {
	sound := func(p *Peer) bool { return p.State == Done || p.State == Working || p.State == Astray || p.agrees }
	lacking, unchecked := v.checksLacking(sound), v.uncheckedMirrors(sound)
	order := rand.Perm(len(v.Peers))
	slices.SortStableFunc(order, func(a, b int) int { return int(oneIf(v.Peers[b].own) - oneIf(v.Peers[a].own)) })
	var calls sync.WaitGroup
	for _, i := range order {
		if p := &v.Peers[i]; (lacking > 0 || unchecked[p.mirror]) && !p.checking && v.mayCheck(p) && sound(p) {
			lacking--
			delete(unchecked, p.mirror)
			calls.Go(func() { w.askForCheck(ctx, p) })
		}
	}
	calls.Wait()
}

func (w *Watcher) askForCheck(ctx context.Context, p *Peer) {
	answer := make([]byte, len(checkAccepted))
	callee, err := w.call(ctx, w.identity, p.target, FreshProtocol, func(conn *tls.Conn) error {
		_, err := io.ReadFull(conn, answer)
		return err
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, already := w.checkers[callee.Name]; err == nil && string(answer) == checkAccepted && !already {
		w.checkers[callee.Name] = time.Now()
	}
}
