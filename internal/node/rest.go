package node

import (
	"time"

	"mete/internal/protocol/step"
)

// restingTick is the time between two ticks of a core that rests.
const restingTick = 5 * time.Second

// paceTicks follows each step. The lock is held.
func (n *Node) paceTicks() {
	if resting := n.cfg.Linger == Forever && len(n.links) == 0 && n.core.Resting(); resting != n.resting && n.ticker != nil {
		every := step.TickEvery
		if n.resting = resting; resting {
			every = restingTick
		}
		n.ticker.Reset(every)
	}
}
