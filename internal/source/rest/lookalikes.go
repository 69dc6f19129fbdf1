package rest

import (
	"context"
	"hash/maphash"
	"net/http"
	"sync"
	"sync/atomic"
)

// Files with one size and one mtime get the same answer to HEAD, and each such answer costs a kept connection.
// So while they keep coming, HEADs go on lanes, where a second request shows that the answer is no copy.

const (
	// lookalikeGap is how many HEADs go on lanes after the last answer that was like another.
	lookalikeGap = 256
	// lookalikeLanes is how many go at once. A lane that finds no port cannot borrow another's connection, and a NAT may give only 64.
	lookalikeLanes = 16
	// lookalikeRun is how many like answers in a row, on whatever connections, also send HEADs to lanes. By the time that one connection has brought two, many may have been opened.
	lookalikeRun = 8
)

// lookalikeHeads decides which HEADs go on lanes.
type lookalikeHeads struct {
	busy    chan struct{} // has an element for each that is on a lane
	left    atomic.Int64  // of lookalikeGap
	answers subjectSet    // the hashes of the headers that lanes have brought
	unfit   atomic.Bool   // the server has served a file, and has not failed its twin

	mu   sync.Mutex
	last fingerprint // of the last answer on a kept connection
	run  int         // answers in a row that were like the one before
}

func (l *lookalikeHeads) found() { l.left.Store(lookalikeGap) }

// note takes an answer that a kept connection has brought.
func (l *lookalikeHeads) note(answer fingerprint) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.run++; answer.head != l.last.head || answer.subject == l.last.subject {
		l.run = 0
	}
	if l.last = answer; l.run >= lookalikeRun {
		l.found()
	}
}

func (l *lookalikeHeads) takeLane(r *http.Request) bool {
	return r.Method == http.MethodHead && !l.unfit.Load() && l.left.Add(-1) >= 0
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
		l.left.Store(0)
	case g.unfitForLanes.has(subject):
		l.unfit.Store(true)
	case l.answers.add(headOf(resp)):
		l.found()
	}
	return resp, err
}

// headOf hashes an answer's headers. It leaves out those that a server would write anew for a second copy, such as Date.
func headOf(resp *http.Response) uint32 {
	h := resp.Header
	return uint32(maphash.Comparable(fingerprintSeed, [...]string{resp.Status, h.Get("Etag"), h.Get("X-Goog-Generation"), h.Get("Last-Modified"),
		h.Get("Content-Length"), h.Get("Content-Range"), h.Get("Location"), h.Get("Content-Location")}))
}
