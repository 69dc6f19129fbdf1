package stage

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
)

const (
	// launchesAtOnce stays under the ten unfinished logins at which sshd, as on a jump host, begins to drop some.
	// A launch gives up its turn after turnLength, so that frozen hosts hold up no others.
	launchesAtOnce = 9
	turnLength     = 500 * time.Millisecond
	// launchTries is how often a host is launched in a run that has no deadline.
	launchTries  = 3
	longestPause = 15 * time.Second
)

// An update is news of one host, from its goroutine to the coordinator's loop.
type update struct {
	host *host
	report
	rounds chan []byte // takes the next Round for the peer that sent the report, or nil to launch it again
	lost   error       // if not nil, its peer is gone, and there is no report
	final  bool        // and it will not be launched again
}

// attend keeps a peer running on a host, and passes on its reports, until ctx ends or the host is given up.
// A persistent run gives up only a host that can be sent no program.
func (c *coordinator) attend(ctx context.Context, h *host, persistent bool) {
	at := post{Host: h.Host, Port: c.Port}
	for try := 1; ; try++ {
		err := c.session(ctx, h, &at)
		if ctx.Err() != nil {
			return
		} else if errors.Is(err, errDeserted) { // as when this process was suspended, which is no fault of the host's
			try = 1
		} else if err == errRecalled {
			try--
		}
		final := errors.Is(err, errForeign) || try >= launchTries && !persistent
		c.updates <- update{host: h, lost: err, final: final}
		if final || backoff.Sleep(ctx, backoff.Doubled(time.Second, longestPause, max(try-1, 0))) != nil {
			return
		}
	}
}

var (
	errDeserted    = errors.New("its peer stopped, since it heard nothing from here")
	errBorrowedKey = errors.New("it gave a key that it does not hold")
	errRecalled    = errors.New("it was being launched again, as another host had been lost")
)

// session launches a peer once, and returns why that has ended.
func (c *coordinator) session(ctx context.Context, h *host, at *post) error {
	select {
	case c.turns <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-c.turns })
	time.AfterFunc(turnLength, endTurn)
	l, err := connect(ctx, c.Launcher, h.Name, c.build)
	if endTurn(); err != nil {
		return err
	}
	var recalled atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	rounds, posting := make(chan []byte, 1), jsonLine(at)
	at.Again = true
	writer.Go(func() { // a failed write shows as the end of the reports
		l.input.Write(c.task)
		l.input.Write(posting)
		for tick := time.Tick(heartbeat); ; {
			select {
			case <-tick:
				l.input.Write([]byte("\n"))
			case round := <-rounds:
				if round == nil {
					recalled.Store(true)
					l.stop()
				}
				l.working.Store(true)
				l.input.Write(round)
			case <-l.exited:
				return
			}
		}
	})
	for {
		r, err := l.next()
		if err != nil && recalled.Load() {
			return l.close(errRecalled)
		} else if err != nil {
			return l.close(err)
		} else if r.End != nil && r.End.Cause == deserted {
			return l.close(errDeserted)
		} else if s := r.Ready; s != nil && (len(s.Key) != ed25519.PublicKeySize || !ed25519.Verify(s.Key, keyClaim(h.Name), r.Proof)) {
			return l.close(errBorrowedKey)
		}
		c.updates <- update{host: h, report: r, rounds: rounds}
	}
}

// replace leaves a value in a channel that has room for one, and has no other sender.
func replace[T any](c chan T, value T) {
	select {
	case <-c:
	default:
	}
	c <- value
}
