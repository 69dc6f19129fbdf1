package mesh

// Several loops begin calls at a fixed pace, and give each up after a fixed time. On a link that carries fewer calls than
// they begin, none would ever end, since even their repeated SYNs can fill it. So while its link is choked, a process makes one call at a time.
//
// A handshake that runs out of time does not show a choked link, since the callee may be paused. The time to connect does,
// since a kernel answers at once. So calls that are refused, get no answer, or meet a silent process keep their pace.

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// An overrun is a handshake that ran out of time, on a connection that took queueShows longer than the quickest. That is more than one lost SYN costs.
	queueShows = 1500 * time.Millisecond
	// So many overruns with no success between them begin a spell of turns, and so many brisk calls in a row end it.
	chokeShows, clearShows = 3, 4
	// A spell that runs out is followed by one that is twice as long.
	firstSpell, longestSpell = 2 * time.Minute, time.Hour
	// A turn lapses after three times what the last connection took, within these bounds, so that a silent callee holds up no others for long.
	shortestTurn, longestTurn = 2 * time.Second, 10 * time.Second
	// A call that succeeds, but not briskly, is followed by a lull. That leaves most of the link to the data for which it was made.
	lullFactor, longestLull = 4, 30 * time.Second
)

// turns paces the calls of a process.
type turns struct {
	mu               sync.Mutex
	quickest, latest time.Duration // that a connection took to make
	overruns, brisk  int           // in a row
	spell            time.Duration // the last one's length
	until            time.Time     // its end
	taken            int           // turns that have neither ended nor lapsed, and lulls
	waiting          []chan struct{}
}

// call runs dial and then handshake, which both end with ctx, when their turn has come. A nil turns never waits.
func (t *turns) call(ctx context.Context, dial func() (net.Conn, error), handshake func(net.Conn) error) error {
	if t == nil {
		t = new(turns)
	}
	end, err := t.await(ctx)
	if err != nil {
		return err
	}
	defer end()
	began, lapse := time.Now(), time.AfterFunc(t.turnLength(), end)
	defer lapse.Stop()
	conn, err := dial()
	if err != nil {
		return err
	}
	connecting := time.Since(began)
	slow := t.connected(connecting)
	lapse.Reset(t.turnLength())
	if err = handshake(conn); err == nil {
		t.succeeded(connecting, time.Since(began), slow)
	} else if slow && ctx.Err() != nil {
		t.overran()
	}
	return err
}

// await returns the function that ends a turn. The newest call goes first, since it has the most of its time left.
func (t *turns) await(ctx context.Context) (end func(), err error) {
	ready := make(chan struct{})
	t.change(func() { t.waiting = append(t.waiting, ready) })
	end = sync.OnceFunc(func() {
		t.change(func() {
			if at := slices.Index(t.waiting, ready); at >= 0 {
				t.waiting = slices.Delete(t.waiting, at, at+1)
			} else {
				t.taken--
			}
		})
	})
	select {
	case <-ready:
		return end, nil
	case <-ctx.Done():
		end()
		return nil, ctx.Err()
	}
}

// change runs alter under the lock, and then gives out the turns that are free.
func (t *turns) change(alter func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	alter()
	for last := len(t.waiting) - 1; last >= 0 && (t.taken == 0 || !time.Now().Before(t.until)); last-- {
		close(t.waiting[last])
		t.waiting, t.taken = t.waiting[:last], t.taken+1
	}
}

func (t *turns) turnLength() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(max(3*t.latest, shortestTurn), longestTurn)
}

// connected reports whether a connection has met a queue.
func (t *turns) connected(took time.Duration) (slow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest = took; t.quickest == 0 || took < t.quickest {
		t.quickest = max(took, 1)
	}
	return took > t.quickest+queueShows
}

// succeeded follows a call that took so long to connect, and so long in all.
func (t *turns) succeeded(connecting, inAll time.Duration, slow bool) {
	t.change(func() {
		t.overruns = 0
		if !slow && inAll <= 4*connecting+100*time.Millisecond { // on a thin link, a handshake's bytes take far longer than its round trips
			if t.brisk++; t.brisk >= clearShows {
				t.spell, t.until = 0, time.Time{}
			}
		} else if t.brisk = 0; time.Now().Before(t.until) {
			t.taken++
			time.AfterFunc(min(lullFactor*inAll, longestLull), func() { t.change(func() { t.taken-- }) })
		}
	})
}

func (t *turns) overran() {
	t.change(func() {
		if t.overruns, t.brisk = t.overruns+1, 0; t.overruns >= chokeShows && !time.Now().Before(t.until) {
			t.spell = min(max(2*t.spell, firstSpell), longestSpell)
			t.until = time.Now().Add(t.spell)
		}
	})
}
