package pipeline

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"mete/internal/background"
	"mete/internal/depot"
)

// The core asks for single pieces. They wait in a queue, with no buffer and at no charge, until the pacer allows
// another request. That request takes the first piece, and as many of those that follow it in its file as a range may hold.

// gathering is how long a range that is still short waits for the core to ask for its next piece.
const gathering = 20 * time.Millisecond

// StartPiece begins to read a piece. The core gets step.PieceRead.
func (v *Vault) StartPiece(piece int) {
	r := &pieceRead{Reading: &depot.Reading{Piece: piece}, request: newRequest(v.reading(), piece), queued: time.Now()}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.active[piece] = r
	v.queue = append(v.queue, r)
	v.wake()
}

// CancelPiece calls off the read of a piece. What has arrived of it is kept.
func (v *Vault) CancelPiece(piece int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := v.active[piece]
	delete(v.active, piece)
	if at := slices.Index(v.queue, r); at >= 0 {
		v.queue = slices.Delete(v.queue, at, at+1)
		r.request.end()
	} else if r != nil {
		if v.callOff(r.request); r.buffer != nil {
			v.depot.Abandon(r.Reading)
		}
	}
}

// written says that the data of a read is in its place. Its delta may take long to make, and no sync need keep a second copy meanwhile.
func (v *Vault) written(piece int, data []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r := v.active[piece]; r != nil && r.buffer != nil && &(*r.buffer)[0] == &data[0] {
		v.depot.End(r.Reading)
	}
}

// wake has the queue looked at. It is called with v.mu held.
func (v *Vault) wake() {
	if len(v.queue) > 0 && !v.dispatching {
		v.dispatching = true
		v.workers.Go(v.dispatch)
	}
	select {
	case v.woken <- struct{}{}:
	default:
	}
}

// dispatch starts requests until the queue is empty.
func (v *Vault) dispatch() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for len(v.queue) > 0 && v.ctx.Err() == nil {
		n, due := v.nextRange()
		if n > 0 && background.TakeBuffer(v.job.Layout.PieceSize(), v.load.out < 2) { // otherwise the end of a request wakes it
			run := slices.Clone(v.queue[:n])
			clear(v.queue[:n]) // or the queue would keep these reads and their buffers for as long as the job is served
			v.queue = v.queue[n:]
			v.load.add(1)
			v.piecesOut.add(n)
			v.workers.Go(func() { v.readRun(run) })
			continue
		}
		v.mu.Unlock()
		select {
		case <-v.woken:
		case <-due:
		case <-v.ctx.Done():
		}
		v.mu.Lock()
	}
	v.dispatching = false
}

// nextRange returns how many of the queue's pieces to ask for now. If that is none, due may say when to look again.
func (v *Vault) nextRange() (n int, due <-chan time.Time) {
	requests, pieces := v.shape()
	if v.stopping || v.piecesOut.out >= requests*pieces || v.load.out >= v.pacer.mostRequests { // short ranges are made up for by more of them
		return 0, nil
	}
	first := v.queue[0].Piece
	_, end := v.job.Layout.FilePieces(v.job.Layout.Piece(first).File)
	pieces = min(pieces, end-first)
	for n < min(pieces, len(v.queue)) && v.queue[n].Piece == first+n {
		n++
	}
	if left := gathering - time.Since(v.queue[n-1].queued); n < pieces && n == len(v.queue) && left > 0 && v.load.out > 0 {
		return 0, time.After(left)
	}
	return n, nil
}

// shape is called with v.mu held. A long range would stand open while each of its pieces waits for some other
// request, which a server that limits connections may never answer. So ranges are short where pieces need one.
func (v *Vault) shape() (requests, pieces int) {
	return v.pacer.shape(!v.reader.HoldsBack() && !v.readsTwice.Load())
}

// parallel returns how many reads the core should keep going: the window, and a range to follow it.
func (v *Vault) parallel() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	requests, pieces := v.shape()
	return (requests+1)*pieces - 1
}

// A load counts what is out, and adds that up over time.
type load struct {
	out     int
	changed time.Time
	total   time.Duration
}

// add changes the count, and returns the total so far.
func (l *load) add(n int) time.Duration {
	now := time.Now()
	if l.out > 0 {
		l.total += time.Duration(l.out) * now.Sub(l.changed)
	}
	l.out, l.changed = l.out+n, now
	return l.total
}

// readRun reads consecutive pieces of one file, or one pack, and tells the pacer how that went.
func (v *Vault) readRun(run []*pieceRead) {
	defer func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		background.ReturnBuffer(v.job.Layout.PieceSize())
		v.load.add(-1)
		v.piecesOut.add(-len(run))
		v.wake()
	}()
	if !v.prepare(run) {
		return
	}
	v.mu.Lock()
	began, loadBefore, s := time.Now(), v.piecesOut.add(0), sample{pieces: len(run), window: v.pacer.window}
	v.mu.Unlock()

	firstPage, _ := v.job.Pages() // a seal may come from elsewhere, so its pages say nothing of the vault
	rest, err := v.readLong(run)
	for n, r := range rest {
		if err == nil {
			r.err = v.fill(r)
		} else {
			r.err = err
		}
		if answered := run[0].answered.Load(); n == len(rest)-1 && r.err == nil && answered != nil && r.Piece < firstPage {
			v.mu.Lock()
			s.wait, s.took = answered.Sub(began), time.Since(began)
			s.beside = max(float64(v.piecesOut.add(0)-loadBefore)/float64(max(s.took, 1))/float64(len(run)), 1)
			v.pacer.observe(s)
			v.mu.Unlock()
		}
		v.finish(r)
	}
}

// Once a read has no room on disk, those that have may still start for lastReads. They are paid for, so the run
// waits for them, but only for slowestLastRead, or a stalled vault would hide the full disk.
const (
	lastReads       = time.Second
	slowestLastRead = 20 * time.Second
)

// lastBytes is how long the answers that are on their way may go on after the run has ended. The vault may have billed them already.
const lastBytes = 500 * time.Millisecond

// outlast returns a context that ends lastBytes after ctx.
func outlast(ctx context.Context) context.Context {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(lastBytes, cancel) })
	return longer
}

// prepare reports whether the disk is ready for a run. If not, it ends the job.
func (v *Vault) prepare(run []*pieceRead) bool {
	v.onDisk.Add(1)
	defer v.onDisk.Add(-1)
	for _, r := range run {
		if err := v.depot.Prepare(r.Reading); err != nil {
			for _, r := range run {
				r.request.end()
			}
			time.AfterFunc(lastReads, func() { v.stopAfterReads(err, slowestLastRead) })
			return false
		}
	}
	return true
}

// stopAfterReads starts no more reads, and ends the job once those that are out have ended, or its patience has.
func (v *Vault) stopAfterReads(err error, patience time.Duration) {
	v.mu.Lock()
	v.stopping = true
	reading := v.load.out > 0
	v.mu.Unlock()
	if gap := lastReads / 10; reading && patience > 0 {
		time.AfterFunc(gap, func() { v.stopAfterReads(err, patience-gap) })
	} else {
		v.host.Stop(err)
	}
}

// readLong asks once, in one range, for as many of a run's first pieces as are wanted and wholly unpaid. It finishes each
// piece as the answer moves on to the next, and returns the others. Those are then read one by one, as far as they still need it.
//
// A piece that is called off meanwhile is read all the same, since the vault may have sent it, unless all that remain are called off.
func (v *Vault) readLong(run []*pieceRead) (rest []*pieceRead, err error) {
	n, size := 0, 0
	for ; len(run) > 1 && n < len(run) && run[n].request.wanted.Err() == nil && v.depot.Unpaid(run[n].Piece); n++ {
		size += v.job.Layout.Piece(run[n].Piece).Size
	}
	if n < 2 {
		return run, nil
	}
	long := newRequest(v.reading(), run[0].Piece)
	defer long.end()
	var unwanted atomic.Int64 // a piece that is finished counts too
	detach := make([]func() bool, n)
	for i, r := range run[:n] {
		detach[i] = context.AfterFunc(r.request.ctx, long.abandon)
		context.AfterFunc(r.request.wanted, func() {
			if unwanted.Add(1) == int64(n) {
				long.unwanted()
			}
		})
	}
	at, current := v.job.Layout.Piece(run[0].Piece), -1
	err = v.reader.ReadLong(long.ctx, long.wanted, v.job.Files.At(at.File), at.Offset, size, func() ([]byte, func(int)) {
		if current >= 0 {
			detach[current]()
			v.finish(run[current])
		}
		current++
		v.begin(run[current])
		return run[current].Data, run[current].arrived
	})
	if long.wanted.Err() != nil {
		err = nil
	}
	return run[max(current, 0):], err
}
