package stage

import (
	"context"
	"errors"
	"sync"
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
	rounds chan []byte // takes the next Round for the peer that sent the report
	lost   error       // if not nil, its peer is gone, and there is no report
	final  bool        // and it will not be launched again
}

// attend keeps a peer running on a host, and passes on its reports, until ctx ends or the host is given up.
// A persistent run gives up only a host that can be sent no program.
func (c *coordinator) attend(ctx context.Context, h *host, persistent bool) {
	for try := 1; ; try++ {
		err := c.session(ctx, h)
		if ctx.Err() != nil {
			return
		}
		final := errors.Is(err, errForeign) || try >= launchTries && !persistent
		c.updates <- update{host: h, lost: err, final: final}
		if final || backoff.Sleep(ctx, backoff.Doubled(time.Second, longestPause, try-1)) != nil {
			return
		}
	}
}

// session launches a peer once, and returns why that has ended.
func (c *coordinator) session(ctx context.Context, h *host) error {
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
	var writer sync.WaitGroup
	defer writer.Wait()
	rounds := make(chan []byte, 1)
	writer.Go(func() { // a failed write shows as the end of the reports
		l.input.Write(c.task)
		l.input.Write(jsonLine(post{h.Host, c.Port}))
		for {
			select {
			case round := <-rounds:
				l.working.Store(true)
				l.input.Write(round)
			case <-l.exited:
				return
			}
		}
	})
	for {
		r, err := l.next()
		if err != nil {
			return l.close(err)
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
