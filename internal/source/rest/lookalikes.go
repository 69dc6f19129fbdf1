package rest

import (
	"context"
	"hash/maphash"
	"net/http"
	"sync/atomic"
)

// Files with one size and one mtime get the same answer to HEAD, and each such answer costs a kept connection.
// So while they keep coming, HEADs go on lanes, where a second request shows that the answer is no copy.

const (
	// lookalikeGap is how many HEADs go on lanes after the last answer that was like another.
	lookalikeGap = 256
	// lookalikeLanes is how many go at once. A lane that finds no port cannot borrow another's connection, and a NAT may give only 64.
	lookalikeLanes = 24
)

// lookalikeHeads decides which HEADs go on lanes.
type lookalikeHeads struct {
	busy    chan struct{} // has an element for each that is on a lane
	left    atomic.Int64  // of lookalikeGap
	answers subjectSet    // the hashes of the headers that lanes have brought
	unfit   atomic.Bool   // the server has served a file, and has not failed its twin
}

func (l *lookalikeHeads) found() { l.left.Store(lookalikeGap) }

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
