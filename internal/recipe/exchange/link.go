package exchange

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	// A delta that is sent takes one stake off a link's doubt, and one that comes back adds two. So doubt
	// grows if most fail. Past trusted, pieces go without their base, and each takes off just one.
	stake    = 32
	trusted  = 4 * stake
	maxDoubt = 32 * stake
)

// A link is what is remembered of one neighbour.
type link struct {
	pieces   int  // in the job
	baseless bool // the neighbour may not learn what the previous version holds
	pace     gauge

	wasted atomic.Int64 // see step.Received

	mu      sync.Mutex
	decodes []uint8    // per piece: how many more recipes the neighbour may send for it
	last    []lastSent // per piece; nil until a recipe has been sent
	doubt   int        // that the neighbour has the same base
}

type lastSent struct {
	form   form
	failed bool
}

// ask lets each form of recipe be tried once for each request.
func (l *link) ask(pieces []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.decodes == nil {
		l.decodes = make([]uint8, l.pieces)
	}
	for _, piece := range pieces {
		l.decodes[piece] = uint8(min(int(l.decodes[piece])+int(delta), math.MaxUint8))
	}
}

// admit reports whether a recipe is to be decoded.
func (l *link) admit(piece int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if piece >= len(l.decodes) || l.decodes[piece] == 0 {
		return false
	}
	l.decodes[piece]--
	return true
}

// redo reports whether a recipe was sent for a piece, and has not come back before.
func (l *link) redo(piece int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if piece >= len(l.last) || l.last[piece].form == raw || l.last[piece].failed {
		return false
	}
	if l.last[piece].failed = true; l.last[piece].form == delta {
		l.doubt = min(l.doubt+2*stake, maxDoubt)
	}
	return true
}

// accepts returns the best form to try for a piece.
func (l *link) accepts(piece int) (best form) {
	l.mu.Lock()
	defer l.mu.Unlock()
	best = delta
	if l.baseless {
		best = compressed
	} else if l.doubt >= trusted {
		best, l.doubt = compressed, l.doubt-1
	}
	if l.last != nil && l.last[piece].failed {
		best = l.last[piece].form - 1
	}
	return best
}

func (l *link) sent(piece int, f form) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f != raw && l.last == nil {
		l.last = make([]lastSent, l.pieces)
	}
	if l.last != nil {
		l.last[piece] = lastSent{form: f}
	}
	if f == delta {
		l.doubt = max(l.doubt-stake, 0)
	}
}
