package agent

import (
	"sync/atomic"
	"time"

	"mete/internal/node"
	"mete/internal/repo"
)

// This file chooses which of a repository's releases has the agent's one job.
//
// A repair needs a job too. A damaged version in use may be of a release that the pointer no longer gives this node, as under
// a pin, after a rejection, or outside the hours. It then takes turns with the release that is due: each keeps the job while it gets on.

// stuckAfter is how long a job may gain nothing before its turn ends.
const stuckAfter = time.Minute

// A repairTurn is the turn of the version in use.
type repairTurn struct {
	version version
	began   time.Time
	move    atomic.Int64 // the pointer's serial at its first look. A later move ends the turn
}

// pick chooses the release to sync now.
func (a *agent) pick(p *repo.Pointer, peer node.Config) (namedRelease, error) {
	due, err := a.pickNamed(p, peer)
	turn := a.care.repair.Load()
	if err != nil || turn == nil || !a.versions.verdicts.of(turn.version).damaged() {
		return due, err
	}
	turn.move.CompareAndSwap(0, p.Serial)
	if r := a.versions.labelOf(turn.version).Release; r.Name != due.Name && turn.move.Load() == p.Serial {
		return namedRelease{Release: r, move: p.Serial, order: p.LastOrder(), withheld: true, interim: true, repair: true, other: due.Name}, nil
	}
	return due, nil
}

// pickNamed chooses among the releases that a pointer names. A node shows the current one until it has switched to that of the roll-out.
func (a *agent) pickNamed(p *repo.Pointer, peer node.Config) (namedRelease, error) {
	if p.Rollout == nil {
		return namedRelease{Release: *p.Current, move: p.Serial, order: p.LastOrder()}, nil
	}
	name, err := nodeName(peer)
	if err != nil {
		return namedRelease{}, err
	}
	next := namedRelease{Release: p.Rollout.Release, move: p.Serial, order: p.LastOrder(), withheld: p.For(name) != &p.Rollout.Release, to: p.Rollout.To}
	if p.Current == nil {
		return next, nil
	}
	next.other = p.Current.Name
	rejected := func(name string) bool {
		return a.syncing != nil && a.syncing.named.move == p.Serial && a.standing.rejectionOf(func(r *rejection) bool { return r.release.named.Name == name }) != nil
	}
	holdsNext := func(v version) bool { return a.versions.labelOf(v).Release.Name == next.Name }
	switched := !next.withheld && (holdsNext(a.versions.current()) || holdsNext(a.versions.chosen())) && !rejected(next.Name)
	first := namedRelease{Release: *p.Current, move: p.Serial, order: p.LastOrder(), withheld: switched, interim: true, other: next.Name}
	if rejected(first.Name) || a.keepsSound(first) && (switched || a.versions.confirm(a.versions.folderOf(first.Name), first.order)) {
		return next, nil
	}
	return first, nil
}

// keepsSound reports whether the node has a release ready for use, with no known damage.
// If it is to be shown, a job of this process must have left it, with the files that the operator selects now.
func (a *agent) keepsSound(n namedRelease) bool {
	d := a.versions.verdicts.of(a.versions.folderOf(n.Name))
	return !d.damaged() && a.versions.keeps(n.Release) && (n.withheld || d.selection != nil && *d.selection == a.terms.Selection.ID())
}

// seekRepairs has the main loop pick again, if a version that the running job does not see to needs a repair, or if a repair is stuck.
func (a *agent) seekRepairs() {
	verdicts, v, other := &a.versions.verdicts, a.versions.inUse(), a.otherRelease()
	switch turn := a.care.repair.Load(); {
	case turn != nil && (turn.version != v || !verdicts.of(v).damaged()):
		a.care.repair.Store(nil)
		if turn.move.Load() != 0 && !a.isInPlace() { // a repair that is done has asked already
			a.freshness.ask()
		}
	case turn != nil:
		if time.Since(turn.began) >= stuckAfter && !a.getsOn(stuckAfter) {
			verdicts.update(v, (*verdict).putOffRepair)
			a.care.repair.Store(nil)
			a.freshness.ask()
		}
	case verdicts.of(other).damaged() && !a.worksOn(other) && verdicts.beginRepair(other):
		a.freshness.ask()
	case verdicts.of(v).damaged() && v != other && !a.worksOn(v) && a.versions.labelOf(v).Release.Name != "" && !a.getsOn(stuckAfter) && verdicts.beginRepair(v):
		a.care.repair.Store(&repairTurn{version: v, began: time.Now()})
		a.freshness.ask()
	}
}
