package mesh

import (
	"os"
	"strconv"
	"sync"
	"time"
)

// On a slow link packets come one at a time, and waking up for each costs more
// than handling it. So the readers of busy links all sleep until a common beat,
// and deal with what has gathered. The beat is the time that it takes this
// peer to receive beatBytes; a fast peer has none.
const (
	shortestBeat = 5 * time.Millisecond
	bulkRead     = 1400 // a read of this size marks a link as busy
)

var beatBytes, longestBeat = envInt("X_BEATKB", 48) << 10, time.Duration(envInt("X_BEAT", 50)) * time.Millisecond

func envInt(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

type beat struct {
	mu       sync.Mutex
	next     time.Time
	period   time.Duration
	since    time.Time // when counting began
	received int
}

// count notes bytes received, and reports whether there is a beat to wait for.
func (b *beat) count(n int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.received += n
	if elapsed := time.Since(b.since); elapsed > 250*time.Millisecond || b.received > 16*beatBytes {
		b.period = time.Duration(min(float64(elapsed)*float64(beatBytes)/float64(b.received+1), float64(longestBeat)))
		b.since, b.received = time.Now(), 0
	}
	return b.period >= shortestBeat
}

func (b *beat) wait() {
	b.mu.Lock()
	now := time.Now()
	if !b.next.After(now) {
		b.next = now.Add(b.period)
	}
	next := b.next
	b.mu.Unlock()
	time.Sleep(time.Until(next))
}
