package backend

import "sync/atomic"

// Each request to a vault takes a connection or an open file, and those belong to the process, however many datasets it syncs.
// So all its Limiters draw their places from one stock. See journal/process-limits.md.

// ProcessConcurrency is the number of places in that stock. One Limiter by itself can take half.
const ProcessConcurrency = 2 * MaxConcurrency

// A Share counts the places of all the Limiters of a process.
type Share struct {
	taken   atomic.Int64
	holders atomic.Int64 // Limiters that have any
}

var processShare atomic.Pointer[Share]

// ShareRequests makes the Limiters and transports that the process uses from now on keep to one bound, until undo is called.
// A process that plays many nodes, as a test does, leaves it uncalled.
func ShareRequests() (undo func()) {
	processShare.Store(new(Share))
	return func() { processShare.Store(nil) }
}

// ProcessShare returns nil unless ShareRequests has been called.
func ProcessShare() *Share { return processShare.Load() }

// Taken returns how many places the Limiters hold.
func (s *Share) Taken() int { return int(s.taken.Load()) }

// allows reports whether a Limiter may hold so many places, if that takes so many more from the stock.
//
// It may hold as many as it leaves free, so busy Limiters come to hold equal parts. A vault that hangs gives no place back,
// so each Limiter may also have a few whatever the others hold. None therefore ever waits for another's Release.
func (s *Share) allows(places, more int) bool {
	if s == nil {
		return true
	}
	assured := min(max(ProcessConcurrency/int(s.holders.Load()+1), minConcurrency), Concurrency)
	return places <= max(assured, ProcessConcurrency-s.Taken()-more)
}

// move notes that a Limiter has gone from one number of places to another.
func (s *Share) move(from, to int) {
	if s != nil && from != to {
		s.taken.Add(int64(to - from))
		s.holders.Add(int64(min(to, 1) - min(from, 1)))
	}
}
