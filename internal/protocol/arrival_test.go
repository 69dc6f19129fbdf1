package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// Peer 1 says that it is done, and gives nothing.
func TestTheFirstReadWaitsOnlySoLong(t *testing.T) {
	const patience = 8 * time.Second
	for name, c := range map[string]struct {
		liar, honest, refused bool
		from, by              time.Duration
	}{
		"every call is refused":      {refused: true, by: settleIn},
		"no call is answered":        {from: patience, by: patience},
		"a liar and a peer at work":  {liar: true, honest: true, by: settleIn},
		"a liar is the only company": {liar: true, from: 2 * patience, by: settleIn + 2*patience},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, job.Quorum, 16, 256, func(c *Config) { c.Patience = patience })
			r.watch = func(e Effect) {
				if dial, ok := e.(Dial); ok && c.refused {
					r.pending = append(r.pending, func() { r.step(DialFailed(dial)) })
				}
			}
			var liar, honest LinkID
			if c.liar {
				liar = r.join(1)
			}
			if c.honest {
				honest = r.join(2)
			}
			for len(r.reads) == 0 && r.now < time.Minute {
				r.say(liar, &wire.Pulse{Clock: r.now.Microseconds(), Finished: true, Ages: make([]byte, r.job.Peers)})
				r.allAlive(honest)
				r.run(TickEvery, nil)
			}
			if r.now < c.from || r.now > c.by+TickEvery {
				t.Errorf("the first read came at %v, want from %v to %v", r.now, c.from, c.by)
			}
		})
	}
}
