package leave

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A node may be unable to follow to a new seal or roster for a while. It keeps calling about the old job, and those who have left that job stay for it.

// movingTime is what an ordinary move may take. Calls within it say nothing, and the debts cover it.
const movingTime = goneAfter / 2

// hearBehind follows every event.
func (l *Leaver) hearBehind(event step.Event) {
	e, ok := event.(step.Received)
	if !ok || len(l.debts.Jobs) == 0 || l.now < movingTime {
		return
	} else if l.seated == nil && l.now > absentAfter { // it may never get a new roster, whereas a seal is there for all to see
		return
	}
	var about dataset.Hash
	var mirrored bool // it has yet to come to this united job, and learns of that by the greetings
	switch m := e.Message.(type) {
	case *wire.Hello:
		about, mirrored = m.Job, l.State.Job.Gathers(m.Terms)
	case *wire.Poll:
		about = m.Job
	}
	if mirrored || about != l.State.Job.FleetID() && slices.Contains(l.debts.Jobs, about) {
		l.behindUntil = l.now + goneAfter
	}
}
