package rest

import (
	"context"
	"hash/maphash"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Files with one size and one mtime get the same answer to HEAD, and each such answer costs a kept connection.
// So during a run of them HEADs go on lanes, where a second request shows that the answer is no copy.

const (
	// lookalikeRun is how many such answers make a run, on whatever connections they come.
	lookalikeRun = 8
	// A run ends after so many other answers in a row, or so long a pause. So polls never make one.
	lookalikeGap   = 64
	lookalikePause = 2 * time.Second
	// lookalikeLanes is how many go at once. A lane that finds no port cannot borrow another's connection, and a NAT may give only 64.
	lookalikeLanes = 16
)

// lookalikeHeads decides which HEADs go on lanes.
type lookalikeHeads struct {
	busy  chan struct{} // has an element for each that is on a lane
	unfit atomic.Bool   // the server has served a file, and has served its twin too

	mu       sync.Mutex
	recent   [256]fingerprint // answers, by their heads
	run, gap int
	last     time.Time // of the run's last answer
}

// note takes the answer to a HEAD.
func (l *lookalikeHeads) note(head, subject uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gap++; l.gap > lookalikeGap || time.Since(l.last) > lookalikePause {
		l.run = 0
	}
	earlier := &l.recent[head%uint32(len(l.recent))]
	if earlier.head == head && earlier.subject != subject {
		l.run, l.gap, l.last = l.run+1, 0, time.Now()
	}
	*earlier = fingerprint{head: head, subject: subject}
}

func (l *lookalikeHeads) endRun() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.run = 0
}

func (l *lookalikeHeads) needLane(r *http.Request) bool {
	if r.Method != http.MethodHead || l.unfit.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.run >= lookalikeRun && time.Since(l.last) <= lookalikePause
}

// sendLookalike sends a HEAD on a lane, and learns from the answer whether the next should go there too.
func (g *repeatGuard) sendLookalike(r *http.Request, subject uint32) (*http.Response, error) {
	select {
	case g.lookalikes.busy <- struct{}{}:
		defer func() { <-g.lookalikes.busy }()
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
	if g.lookalikes.unfit.Load() { // as another lane has shown meanwhile
		return g.single.RoundTrip(r)
	}
	resp, err := g.sendOnLane(r, subject, noVersion)
	switch l := &g.lookalikes; {
	case err != nil:
	case resp.StatusCode != http.StatusOK: // which has cost the lane
		l.endRun()
	case g.unfitForLanes.has(subject):
		l.unfit.Store(true)
	default:
		l.note(headOf(resp), subject)
	}
	return resp, err
}

// headOf hashes an answer's headers. It leaves out those that a server would write anew for a second copy, such as Date.
func headOf(resp *http.Response) uint32 {
	h := resp.Header
	return uint32(maphash.Comparable(fingerprintSeed, [...]string{resp.Status, h.Get("Etag"), h.Get("X-Goog-Generation"), h.Get("Last-Modified"),
		h.Get("Content-Length"), h.Get("Content-Range"), h.Get("Location"), h.Get("Content-Location")}))
}
