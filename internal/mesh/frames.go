package mesh

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"mete/internal/background"
	"mete/internal/scratch"
	"mete/internal/wire"
)

// An intake is the memory in which a group of links receive their frames.
//
// A liar can begin a long frame and never end it, and cannot be told from a peer on a thin
// link. So no frame waits for another's memory, and none is cut short for it: one that finds
// the budget spent is spooled to disk. It is read back, into a spare buffer, once it is whole.
type intake struct {
	longest int    // frame
	short   int    // a frame up to this long needs only its link's own buffer
	folder  string // for spools

	spares chan []byte // nil until first used; never held while waiting for a peer

	workers chan struct{} // holds a value for each that is busy

	mu     sync.Mutex
	ample  int                     // how much more may be lent before a quarter of the budget is left
	unused int                     // the part of the budget that is in no buffer, lent or free
	free   [bits.UintSize][][]byte // by class
	made   int                     // the bytes of all buffers, which the process's pool counts
	// trimming says that trim is due, and restless that a buffer has been lent since it last looked.
	trimming, restless bool
}

func newIntake(longest, short, budget int, folder string) *intake {
	in := &intake{longest: longest, short: short, folder: folder, unused: max(budget, longest), ample: budget * 3 / 4}
	in.workers = make(chan struct{}, maxWorkers)
	in.spares = make(chan []byte, max(2, budget/4/max(longest, short)))
	for range cap(in.spares) {
		in.spares <- nil
	}
	return in
}

// A buffer of class c has 2^c bytes, or as many as the longest frame if that is fewer.
func classOf(size int) int { return bits.Len(uint(size - 1)) }

// lend returns a buffer of so many bytes, or nil if the budget is spent.
func (in *intake) lend(size int) []byte {
	class := classOf(size)
	capacity := min(1<<class, in.longest)
	in.mu.Lock()
	in.restless = true
	if buf := in.pop(class); buf != nil {
		in.ample -= capacity
		in.mu.Unlock()
		return buf[:size]
	}
	for other := range in.free {
		for in.unused < capacity && len(in.free[other]) > 0 {
			in.drop(other)
		}
	}
	// A job with very long pieces has more than the usual budget, and needs that part whatever other jobs take.
	fits := in.unused >= capacity && background.TakeBuffer(capacity, in.made < 2*in.longest || in.unused > pieceBudget)
	if fits {
		if !in.trimming {
			in.trimming = true
			time.AfterFunc(trimEvery, in.trim)
		}
		in.unused, in.ample, in.made = in.unused-capacity, in.ample-capacity, in.made+capacity
	}
	in.mu.Unlock()
	if !fits {
		return nil
	}
	return make([]byte, size, capacity)
}

// drop leaves a free buffer to the collector. The lock is held.
func (in *intake) drop(class int) {
	size := cap(in.pop(class))
	in.unused, in.made = in.unused+size, in.made-size
	background.ReturnBuffer(size)
}

const trimEvery = time.Second

// trim drops the free buffers of an intake that is idle or closed, so that other jobs can have the memory. It repeats while there are buffers.
func (in *intake) trim() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for class := range in.free {
		for !in.restless && len(in.free[class]) > 0 {
			in.drop(class)
		}
	}
	if in.restless, in.trimming = false, in.made > 0; in.trimming {
		time.AfterFunc(trimEvery, in.trim)
	}
}

func (in *intake) pop(class int) (buf []byte) {
	if last := len(in.free[class]) - 1; last >= 0 {
		buf = in.free[class][last]
		in.free[class] = slices.Delete(in.free[class], last, last+1)
	}
	return buf
}

func (in *intake) takeBack(buf []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	class := classOf(cap(buf))
	in.free[class] = append(in.free[class], buf)
	in.ample += cap(buf)
}

// Hashing and writing a piece take as long as receiving it, so workers do that beside the reader.
const maxWorkers, leastWork = 16, 128 << 10

// hire reports whether it has found a worker. Each keeps a buffer, so it finds none while readers might run short of those.
func (in *intake) hire() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ample < in.longest || len(in.workers) == cap(in.workers) {
		return false
	}
	in.workers <- struct{}{}
	return true
}

// A frameReader splits a stream into frames. Between them it holds a short buffer at most.
type frameReader struct {
	from    io.Reader
	intake  *intake
	trickle func() // called about once a second while a frame is coming in
	workers *Link  // if not nil, workers may use long frames, and this link waits for them

	own    []byte
	one    [1]byte
	head   [16]byte  // holds the head of any piece
	unread []byte    // what piece has read of this frame, and fill has yet to return
	since  time.Time // of the last trickle, or the frame's first part
}

func (r *frameReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r.from, r.one[:])
	return r.one[0], err
}

// size waits for the next frame to begin.
func (r *frameReader) size() (int, error) {
	size, err := binary.ReadUvarint(r)
	if err == nil && size > uint64(r.intake.longest) {
		err = fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, size)
	}
	r.since = time.Time{}
	return int(size), err
}

// body reads the rest of the frame, and lends it to use.
func (r *frameReader) body(ctx context.Context, size int, use func([]byte) error) error {
	if size <= r.intake.short {
		buf := r.ownBuffer(size)
		if err := r.fill(buf, true); err != nil {
			return err
		}
		return use(buf)
	}
	buf := r.intake.lend(size)
	if buf == nil {
		return r.spool(ctx, size, use)
	}
	return r.lentBody(buf, func() error { return use(buf) }, func() { r.intake.takeBack(buf) })
}

// piece is body for a frame that must carry a piece. If it can, it reads the data into the very memory that the disk will take it from.
func (r *frameReader) piece(ctx context.Context, size int) error {
	l := r.workers
	if lend := l.mesh.cfg.Lend; lend != nil && size >= leastWork {
		if _, err := io.ReadFull(r.from, r.head[:]); err != nil {
			return err
		}
		r.unread = r.head[:]
		m, _ := wire.Decode(r.head[:]) // body meets any error again
		if p, ok := m.(*wire.Piece); ok {
			if buf, giveBack := lend(p.Index, size-len(r.head)+len(p.Data)); buf != nil {
				r.unread, p.Data = p.Data, buf
				return r.lentBody(buf, func() error { return l.deliver(p) }, giveBack)
			}
		}
	}
	return r.body(ctx, size, l.takeLong)
}

// lentBody fills a buffer with the rest of the frame, uses it and gives it back.
// If no worker is free it uses the frame itself, so a slow disk still slows the sender.
func (r *frameReader) lentBody(buf []byte, use func() error, giveBack func()) error {
	err := r.fill(buf, true)
	if l, in := r.workers, r.intake; err == nil && l != nil && len(buf) >= leastWork && !l.socket.onBeat() && in.hire() {
		l.working.Go(func() {
			if use() != nil {
				l.cutOff()
			}
			giveBack()
			<-in.workers
		})
		runtime.Gosched() // the worker gets this core, whose cache has the piece, and the reader moves to another
		return nil
	}
	defer giveBack()
	if err != nil {
		return err
	}
	return use()
}

func (r *frameReader) ownBuffer(size int) []byte {
	r.own = slices.Grow(r.own[:0], size)[:size]
	return r.own
}

// spool is body by way of a file with no name.
func (r *frameReader) spool(ctx context.Context, size int, use func([]byte) error) error {
	var file *os.File // made once there is something to write, so that a bare length costs nothing
	for left := size; left > 0; {
		part := r.ownBuffer(min(left, r.intake.short))
		left -= len(part)
		err := r.fill(part, left == 0)
		if err == nil && file == nil {
			if file, err = scratch.File(r.intake.folder); err == nil {
				defer file.Close()
			}
		}
		if err == nil {
			_, err = file.Write(part)
		}
		if err != nil {
			return err
		}
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case spare := <-r.intake.spares:
		if spare == nil {
			spare = make([]byte, r.intake.longest)
		}
		defer func() { r.intake.spares <- spare }()
		if _, err := file.ReadAt(spare[:size], 0); err != nil {
			return err
		}
		return use(spare[:size])
	}
}

// fill reads a part of a frame, which may be the last.
func (r *frameReader) fill(part []byte, last bool) error {
	part, r.unread = part[copy(part, r.unread):], nil
	for len(part) > 0 {
		n, err := r.from.Read(part)
		if part = part[n:]; len(part) == 0 && last {
			break
		}
		if err != nil {
			return err
		}
		if r.since.IsZero() {
			r.since = time.Now()
		} else if time.Since(r.since) > time.Second {
			r.since = time.Now()
			r.trickle()
		}
	}
	return nil
}
