package leave

import (
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A new roster or seal may reach this peer only after the others have finished its job and left. Until then they keep calling, and say
// who has finished. This peer cannot check that yet, so it keeps it. It then counts like any farewell that others pass on.

// Foretold is what one member has last said about another job than its hearer's.
type Foretold struct {
	Job       dataset.Hash
	Farewells []wire.Farewell
}

// hearAhead follows every event.
func (l *Leaver) hearAhead(event step.Event) {
	e, _ := event.(step.Received)
	m, ok := e.Message.(*wire.Done)
	if !ok || m.Job == l.State.Job.FleetID() || len(m.Farewells) == 0 {
		return
	}
	visits := maps.Clone(l.guests.visits)
	for _, p := range l.partners {
		visits[p.peer] = p.visit
	}
	for member, link := range visits {
		if link == e.Link {
			l.foretold[member] = Foretold{m.Job, slices.Clone(m.Farewells)}
		}
	}
}

// allForetold returns what this job has heard, and then as much of what earlier ones have as one for each member comes to.
func (l *Leaver) allForetold() (all []Foretold) {
	for _, member := range slices.Sorted(maps.Keys(l.foretold)) {
		all = append(all, l.foretold[member])
	}
	return append(all, l.debts.Foretold[:min(len(l.debts.Foretold), l.State.Job.Peers)]...)
}

// takeForetold passes over any farewell that is forged.
func (l *Leaver) takeForetold() {
	for _, told := range l.debts.Foretold {
		for _, f := range told.Farewells {
			if told.Job == l.State.Job.FleetID() && l.IsPartner(f.Peer) {
				l.State.Note(step.Follower, &f)
			}
		}
	}
}
