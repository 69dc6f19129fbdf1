package status

// Before a wait succeeds, agents must have checked the vault for a newer version. This file says which agents, and asks them.
//
// One mirror may lag behind another, so each is checked. Where nodes may lie, a check counts only if an honest agent
// is sure to have made it: the operator's own, or one of more members than may lie, or else each agent that reads the mirror.

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// FreshProtocol asks an agent to check the vault. Until it has, its reports say that it is Behind.
const FreshProtocol = "mete-status-fresh"

const checkAccepted = "checking\n"

// AcceptCheck is an agent's answer under FreshProtocol, once the check is due. Any other answer declines.
func AcceptCheck(conn io.Writer) { io.WriteString(conn, checkAccepted) }

// A panel is a set of agents, of which so many must check the vault.
type panel struct {
	agents []*Peer
	needed int
}

// lacking returns how many more must check, beside those that have agreed to and still count.
func (p panel) lacking(counts func(*Peer) bool) int {
	lacking := p.needed
	for _, agent := range p.agents {
		if agent.checking && counts(agent) {
			lacking--
		}
	}
	return lacking
}

// panelOf returns the checks that make sure of what some agents can see. vouches is false if all who check might be liars.
// own are all the agents with the operator's key or name. A holder of a secret can take that name, so they vouch only together.
func (v *View) panelOf(agents, own []*Peer) (p panel, vouches bool) {
	if !v.Job.Byzantine {
		return panel{agents, 1}, true
	}
	if len(own) > 0 && len(own) == len(those(agents, func(p *Peer) bool { return p.own && p.sound() && p.State != Postponed })) {
		return panel{own, len(own)}, true
	}
	members, enough := those(agents, (*Peer).isMember), min(v.Job.Liars+1, v.voters)
	return panel{members, min(len(members), enough)}, len(members) >= enough
}

// planChecks works out the panels. The first is for the vault as a whole, and each of the others is for one mirror.
// Where followers may lie, one could invent a mirror and never check it. So such a follower has no part in a panel,
// but is itself not finished until it has checked, and --tolerate covers it.
func (v *View) planChecks() {
	if v.Job == nil {
		v.panels = []panel{{needed: 1}}
		return
	}
	var agents []*Peer
	readers := map[string][]*Peer{}
	for i := range v.Peers {
		if p := &v.Peers[i]; p.agent && !p.fixed {
			if agents = append(agents, p); p.sound() {
				readers[p.mirror] = append(readers[p.mirror], p)
			}
		}
	}
	own := those(agents, func(p *Peer) bool { return p.own })
	whole, vouches := v.panelOf(agents, own)
	if !vouches {
		whole.needed = max(min(v.Job.Liars+1, v.voters), 1)
	}
	v.panels = []panel{whole}
	for _, agents := range readers {
		mirror, vouches := v.panelOf(agents, own)
		v.panels = append(v.panels, mirror)
		for _, p := range agents {
			p.mustCheck = !vouches && !p.isMember() || p.unvouched
		}
	}
}

func (p *Peer) isMember() bool { return p.Address == "" }

func those(peers []*Peer, picked func(*Peer) bool) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return !picked(p) })
}

// unchecked says which check has yet to be made, or is empty if none has.
func (v *View) unchecked() string {
	switch first := slices.IndexFunc(v.panels, func(p panel) bool { return p.lacking((*Peer).finished) > 0 }); {
	case first < 0:
		return ""
	case first > 0:
		return "the agents read several mirrors, and not each has been checked for a newer version"
	case v.followersMayLie():
		return "too few agents have checked the vault for a newer version; where peers may lie, that takes the agent whose --key, --cert or --secret this command has, or more members than may lie"
	}
	return "no agent has finished checking the vault for a newer version"
}

// askForChecks has as many agents check the vault as are lacking. One that has failed, stalled or gone is replaced.
func (w *Watcher) askForChecks(ctx context.Context, v *View) {
	able := func(p *Peer) bool { return p.State == Done || p.State == Working || p.State == Astray || p.agrees }
	var calls errgroup.Group
	calls.SetLimit(laneWidth)
	asked := map[*Peer]bool{}
	ask := func(p *Peer) {
		if !p.checking && !asked[p] && able(p) {
			asked[p] = true
			calls.Go(func() error { return w.askForCheck(ctx, p) })
		}
	}
	for _, group := range v.panels {
		idle := those(group.agents, func(p *Peer) bool { return !p.checking && able(p) })
		rand.Shuffle(len(idle), func(a, b int) { idle[a], idle[b] = idle[b], idle[a] })
		rank := func(p *Peer) float64 { return 2*oneIf(asked[p]) + oneIf(p.own) } // one check may serve two panels
		slices.SortStableFunc(idle, func(a, b *Peer) int { return int(rank(b) - rank(a)) })
		for _, p := range idle[:min(max(group.lacking(able), 0), len(idle))] {
			ask(p)
		}
	}
	for i := range v.Peers {
		if v.Peers[i].mustCheck {
			ask(&v.Peers[i])
		}
	}
	_ = calls.Wait() // the next round replaces an agent that has declined
}

func (w *Watcher) askForCheck(ctx context.Context, p *Peer) error {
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
	return err
}
