package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestARequestIsRepeatedOnlyOnceItWouldHoldUpTheJob(t *testing.T) {
	for name, c := range map[string]struct {
		patience, took time.Duration // to get so many of the 64 pieces
		pieces         int
		waited         time.Duration
		want           bool
	}{
		"early in a quick job":        {8 * time.Second, time.Second, 16, time.Second, false},
		"late in a quick job":         {8 * time.Second, time.Second, 56, time.Second, true},
		"late in a starved job":       {8 * time.Second, 5 * time.Second, 32, time.Second, false},
		"past the patience":           {8 * time.Second, 5 * time.Second, 4, 9 * time.Second, true},
		"the operator has none":       {0, 5 * time.Second, 4, 3 * time.Second, false},
		"the operator has more of it": {time.Minute, time.Second, 56, 19 * time.Second, false},
	} {
		r := newRig(t, job.Crash, 64)
		r.vaultDown, r.cfg.Patience = true, c.patience
		r.restart()
		r.wait(c.took)
		l := r.connect(1, false, false)
		r.say(l, &wire.Have{Runs: []wire.Run{{From: 0, To: c.pieces}}})
		r.wait(step.TickEvery)
		for range c.pieces {
			r.serve(l, r.Piece)
		}
		r.wait(step.TickEvery)
		if got := r.peer.Repeat(1, c.waited); got != c.want {
			t.Errorf("%s: it repeats: %t, with %d pieces held", name, got, r.view.Progress().Held)
		}
	}
}
