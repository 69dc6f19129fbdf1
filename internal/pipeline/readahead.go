package pipeline

import "mete/internal/background"

const (
	readAheadBytes = 16 << 20  // for all hashers together
	maxReadAhead   = 8         // pieces, for one hasher
	minReadAhead   = 128 << 10 // a smaller piece is not worth a goroutine
)

// A readAhead gives one hasher a run of pieces. A file's SHA-256 cannot be shared among
// cores, so other goroutines read and check the next pieces while it hashes this one.
type readAhead struct {
	disk  *Disk
	end   int    // of the run
	own   []byte // for a piece that was not read ahead
	queue []*earlyRead
}

type earlyRead struct {
	piece int
	buf   *[]byte
	ended chan struct{}
	err   error
}

// read returns a piece, which is valid until the next call. Calls come in the order of the pieces.
func (a *readAhead) read(piece int) ([]byte, error) {
	d := a.disk
	a.discardBefore(piece)
	next := piece + 1
	if len(a.queue) > 0 {
		next = a.queue[len(a.queue)-1].piece + 1
	}
	for next < a.end && len(a.queue) < maxReadAhead && a.start(next) {
		next++
	}
	size := d.job.Layout.Piece(piece).Size
	if len(a.queue) == 0 || a.queue[0].piece != piece {
		return a.own[:size], d.depot.ReadForSum(piece, a.own[:size])
	}
	r := a.queue[0]
	<-r.ended
	return (*r.buf)[:size], r.err
}

// start begins to read a piece, if there is memory for that.
func (a *readAhead) start(piece int) bool {
	d := a.disk
	size := d.job.Layout.Piece(piece).Size
	if size < minReadAhead || !d.aheadRoom.TryAcquire(int64(d.job.Layout.PieceSize())) {
		return false
	} else if !background.TakeBuffer(d.job.Layout.PieceSize(), false) {
		d.aheadRoom.Release(int64(d.job.Layout.PieceSize()))
		return false
	}
	r := &earlyRead{piece: piece, buf: d.buffers.Get().(*[]byte), ended: make(chan struct{})}
	a.queue = append(a.queue, r)
	go func() {
		defer close(r.ended)
		r.err = d.depot.ReadForSum(piece, (*r.buf)[:size])
	}()
	return true
}

// discardBefore frees the memory of earlier pieces. The hasher ends by calling it with the end of the run.
func (a *readAhead) discardBefore(piece int) {
	for ; len(a.queue) > 0 && a.queue[0].piece < piece; a.queue = a.queue[1:] {
		<-a.queue[0].ended
		a.disk.buffers.Put(a.queue[0].buf)
		a.disk.aheadRoom.Release(int64(a.disk.job.Layout.PieceSize()))
		background.ReturnBuffer(a.disk.job.Layout.PieceSize())
	}
}
