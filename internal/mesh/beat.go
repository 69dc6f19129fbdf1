package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// On slow links packets come one at a time, and waking up for each costs far
// more than handling it. So a peer with several slow, busy links keeps a beat:
// it sleeps, reads all that has gathered, and answers with one write per link.
// A peer that is idle, or whose links are fast, has no beat.
const (
	shortestBeat = 12500 * time.Microsecond
	longestBeat  = 100 * time.Millisecond
	rebeatEvery  = 500 * time.Millisecond // a multiple of every beat
	// A new link is left alone this long, to greet and to measure its round trip.
	offBeatFor = time.Second
)

// beatBytes is the most that a typical flow may move in one beat. It is less
// than the protocol's smallest window, so a beat that holds flows back shortens.
const beatBytes = 14 << 10

// nextPeriod chooses the beat, or 0 for none, from the bytes that each
// direction of each link has moved lately. It shortens at once and lengthens by steps.
func nextPeriod(period time.Duration, flows []int64, elapsed time.Duration) time.Duration {
	var total, squares float64
	for _, n := range flows {
		total, squares = total+float64(n), squares+float64(n)*float64(n)
	}
	if total/elapsed.Seconds()*longestBeat.Seconds() < 2*float64(beatBytes) {
		return 0
	}
	typical := squares / total / elapsed.Seconds() // the rate of the flow that a random byte is in
	for period = min(max(2*period, shortestBeat), longestBeat); period >= shortestBeat; period /= 2 {
		if typical*period.Seconds() <= float64(beatBytes) {
			return period
		}
	}
	return 0
}

// A beat tells the links when to read and write.
type beat struct {
	on    atomic.Bool
	grace time.Duration // for new links

	mu    sync.Mutex
	links map[*Link]struct{}
	round *round // the next
}

func newBeat() *beat {
	return &beat{grace: offBeatFor, links: map[*Link]struct{}{}, round: newRound()}
}

// A round is one beat's reading.
type round struct {
	begun   chan struct{}
	readers atomic.Int32 // that have yet to drain their sockets
	drained chan struct{}
}

func newRound() *round { return &round{begun: make(chan struct{}), drained: make(chan struct{})} }

func (r *round) leave() {
	if r != nil && r.readers.Add(-1) == 0 {
		close(r.drained)
	}
}

func (b *beat) add(l *Link) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.links[l] = struct{}{}
}

func (b *beat) remove(l *Link) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.links, l)
}

func (b *beat) all() []*Link {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.links))
}

// await sleeps until the next round, which the caller must leave. It returns
// nil at once if there is no beat.
func (b *beat) await() *round {
	b.mu.Lock()
	if !b.on.Load() {
		b.mu.Unlock()
		return nil
	}
	r := b.round
	r.readers.Add(1)
	b.mu.Unlock()
	<-r.begun
	return r
}

// keep runs the beat until ctx ends. Beats fall on multiples of their period,
// so that tickers started at the same moment share their wake-ups.
func (b *beat) keep(ctx context.Context) {
	epoch := time.Now()
	timer := time.NewTimer(rebeatEvery)
	var period, chosen time.Duration
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			b.play(false, timer.C)
			return
		}
		now := time.Since(epoch)
		if now/rebeatEvery > chosen/rebeatEvery {
			period, chosen = nextPeriod(period, b.measure(now-chosen), now-chosen), now
		}
		step := period
		if period == 0 {
			step = rebeatEvery
		}
		timer.Reset(step - now%step)
		if late := b.play(period > 0, timer.C); late {
			timer.Reset(0)
		}
	}
}

// measure returns what each flow has moved since the last call, and fits each link's writes to that.
func (b *beat) measure(elapsed time.Duration) (moved []int64) {
	for _, l := range b.all() {
		sockets := l.sockets()
		for _, s := range sockets {
			sent := s.sent.Swap(0)
			burst := burstFor(sent, elapsed)
			if len(sockets) > 1 && sent < 8*batchSize {
				burst = visitBatch // or one slow connection would take all the pieces that are asked for
			}
			s.setBurst(burst)
			moved = append(moved, s.received.Swap(0), sent)
		}
	}
	return moved
}

// play lets the readers run and then the writers, and says whether there will
// be another round. A reader that is stuck, on a stalled disk say, holds up the
// writers only until the next beat is due; play reports if that happened.
func (b *beat) play(again bool, due <-chan time.Time) (late bool) {
	b.mu.Lock()
	was, r := b.on.Swap(again), b.round
	if !was {
		b.mu.Unlock()
		return false
	}
	b.round = newRound()
	b.mu.Unlock()

	r.readers.Add(1)
	close(r.begun)
	r.leave()
	if again {
		select {
		case <-r.drained:
		case <-due:
			late = true
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for l := range b.links {
		if l.held.Swap(false) {
			l.wakeWriter()
		}
	}
	return late
}
