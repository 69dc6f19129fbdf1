package lend

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/bitset"
	"mete/internal/buffers"
	"mete/internal/dataset"
	"mete/internal/mesh"
)

const (
	// A loan asks ahead for as many bytes as it has brought in the last windowTime or so, and for two pieces at least. That fills any link whose round trip is shorter.
	windowTime = 400 * time.Millisecond
	mostWindow = 64 << 20
	// mostAsked bounds the pieces that a loan waits for, and mostPrefilled the bytes of those that it holds in memory meanwhile.
	mostAsked, mostPrefilled = 1024, 4 << 20
	// takers is how many of a loan's pieces are hashed and written at once.
	takers = 3
	// A loan rests once so many pieces in a row have yet to reach its lender.
	mostEarly = 32
	// A loan with nothing else to ask for waits for patience, and then asks for what other loans wait for. It hangs up after twice the pause of a Lender.
	patience = 500 * time.Millisecond
)

var (
	errRefused = errors.New("the node has nothing to lend")
	errBusy    = errors.New("the node has no slot for now")
	errFalse   = errors.New("the lender's bytes do not match the seal")
)

// A loan is one call to a lender.
type loan struct {
	*Borrower
	lender  mesh.Target
	end     context.CancelFunc
	brought atomic.Int64 // bytes, of pieces that were sound

	greeted  bool          // the lender has answered the greeting
	hopeful  bool          // the lender's last word was that it has something for this node
	answered chan struct{} // has a signal when a piece has been

	own       sync.Mutex
	skipped   bitset.Set // the pieces that it waits for, and those that its lender lacks
	waiting   int        // bytes that it has asked for
	prefilled int        // bytes that it holds for those
	window    int
	arrived   int // bytes, since windowAt
	windowAt  time.Time
	early     int       // pieces in a row that its lender has yet to get
	heardAt   time.Time // when the last answer was complete, or it began to wait for one
}

// An order is a piece that has been asked for.
type order struct {
	piece int
	have  []bool // by extent, or nil
	data  []byte // nil until the answer comes, unless it has some extents
	bytes int    // that are asked for
}

func (o *order) wants(nth int) bool { return o.have == nil || !o.have[nth] }

// run greets the lender, and borrows until it has nothing more to give.
func (l *loan) run(ctx context.Context, table dataset.Hash, conn mesh.Stream) error {
	job, in := l.Job.FleetID(), bufio.NewReaderSize(conn, writeSize)
	greeting := time.AfterFunc(longestTurn, l.end) // the lender may first have to read its list of files
	defer greeting.Stop()
	if _, err := conn.Write(appendAddress(append(table[:], job[:]...), l.Address)); err != nil {
		return err
	} else if err := l.hear(in); err != nil {
		return err
	} else if greeting.Stop(); !l.begin(l) {
		return nil
	}
	l.answered, l.skipped, l.windowAt = make(chan struct{}, 1), bitset.New(l.Job.Layout.Pieces()), time.Now()
	orders := make(chan *order, mostAsked)
	go func() {
		defer close(orders)
		defer l.end()
		l.ask(ctx, conn, orders)
	}()
	var taking errgroup.Group
	taking.SetLimit(takers)
	for o := range orders { // to the end even if the call has failed, so that each piece is free to be asked of another lender
		v, err := l.receive(in, o)
		if err != nil {
			l.end()
			v = later
		} else {
			l.hopeful = v == granted
		}
		if l.heard(o, v); v != granted {
			l.finish(o, v)
			continue
		}
		taking.Go(func() error {
			defer l.finish(o, v)
			if !l.Node.Take(o.piece, o.data) {
				l.end()
				return errFalse
			}
			l.brought.Add(int64(o.bytes))
			l.bytes.Add(int64(o.bytes))
			l.pieces.Add(1)
			return nil
		})
	}
	return taking.Wait()
}

// hear reads the answer to the greeting.
func (l *loan) hear(in *bufio.Reader) error {
	var head [2]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return err
	}
	others := make([]string, head[1])
	for n := range others {
		var err error
		if others[n], err = readAddress(in); err != nil {
			return err
		}
	}
	if l.greeted, l.hopeful = true, verdict(head[0]) != lacking; l.hopeful {
		l.found.Store(true)
	}
	switch l.refer(others); verdict(head[0]) {
	case granted:
		return nil
	case later:
		return errBusy
	}
	return errRefused
}

// ask sends requests while the window has room. It goes round the pieces in order from a random start, which suits both disks and keeps loans apart.
func (l *loan) ask(ctx context.Context, conn io.Writer, orders chan<- *order) {
	requests := bufio.NewWriter(conn) // which keeps its first error
	next, lastNew, lastAsked := rand.IntN(l.Job.Layout.Pieces()), time.Now(), time.Now()
	wanting := true // as the lender sees it
	for ctx.Err() == nil {
		var o *order
		room, idle, resting := l.state()
		if room && !resting && len(orders) < cap(orders) {
			if o = l.pick(next, false); o != nil {
				lastNew = time.Now()
			} else if idle && time.Since(lastNew) > patience {
				o = l.pick(next, true)
			}
		}
		if o != nil {
			next, lastAsked, wanting = o.piece+1, time.Now(), true
			orders <- o
			requests.Write(appendRequests(requests.AvailableBuffer(), l.Job, o.piece, o.wants))
			continue
		}
		if wanting && idle && !resting {
			wanting = false
			requests.Write(binary.BigEndian.AppendUint32(requests.AvailableBuffer(), content))
		}
		if requests.Flush() != nil || idle && time.Since(lastAsked) > 2*pause {
			return
		}
		answered := l.answered
		if resting {
			answered = nil
		}
		select {
		case <-answered:
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

// state reports whether the loan may ask for more, whether it waits for nothing, and whether it should first give its lender time.
func (l *loan) state() (room, idle, resting bool) {
	l.own.Lock()
	defer l.own.Unlock()
	if resting = l.early >= mostEarly; resting {
		l.early = 0
	}
	return l.waiting < max(l.window, 2*l.Job.Layout.PieceSize()) && l.prefilled < mostPrefilled, l.waiting == 0, resting
}

// unansweredFor is how long the loan has waited for its next answer. A lender that has nothing yet says so at once.
func (l *loan) unansweredFor() time.Duration {
	l.own.Lock()
	defer l.own.Unlock()
	if l.waiting == 0 {
		return 0
	}
	return time.Since(l.heardAt)
}

// pick reserves the next piece that the job wants and the lender may have. It returns nil if there is none.
func (l *loan) pick(from int, again bool) *order {
	for wrapped := false; ; from++ {
		piece, ok := l.Node.NextWanted(from)
		if !ok && wrapped {
			return nil
		} else if from = piece; !ok {
			from, wrapped = -1, true
			continue
		}
		l.own.Lock()
		skipped := l.skipped.Has(piece)
		l.own.Unlock()
		if !skipped && l.reserve(piece, again) {
			return l.order(piece)
		}
	}
}

func (l *loan) order(piece int) *order {
	o, at := &order{piece: piece}, l.Job.Layout.Piece(piece)
	if at.Pack {
		o.data = buffers.Get(at.Size)
		if o.have = l.Node.Prefill(piece, o.data); o.have == nil {
			buffers.Put(o.data)
			o.data = nil
		}
	}
	nth := 0
	for e := range l.Job.Layout.Extents(piece) {
		if o.wants(nth) {
			o.bytes += e.Size
		}
		nth++
	}
	l.own.Lock()
	defer l.own.Unlock()
	if l.skipped.Add(piece); l.waiting == 0 {
		l.heardAt = time.Now()
	}
	if l.waiting += o.bytes; o.have != nil {
		l.prefilled += at.Size
	}
	return o
}

// receive reads the replies for a piece, and returns granted only if all of them are.
func (l *loan) receive(in *bufio.Reader, o *order) (whole verdict, err error) {
	if o.data == nil {
		o.data = buffers.Get(l.Job.Layout.Piece(o.piece).Size)
	}
	nth := -1
	for e := range l.Job.Layout.Extents(o.piece) {
		if nth++; !o.wants(nth) {
			continue
		}
		v, err := in.ReadByte()
		if err == nil && verdict(v) == granted {
			_, err = io.ReadFull(in, e.Of(o.data))
		} else if whole != lacking && verdict(v) == later {
			whole = later
		} else {
			whole = lacking
		}
		if err != nil {
			return later, err
		}
	}
	return whole, nil
}

// heard makes room in the window, and fits that to the pace of the answers.
func (l *loan) heard(o *order, v verdict) {
	l.own.Lock()
	defer l.own.Unlock()
	l.heardAt = time.Now()
	if l.waiting -= o.bytes; v == granted {
		l.early, l.arrived = 0, l.arrived+o.bytes
	} else if v == later {
		l.early++
	}
	if elapsed := time.Since(l.windowAt); elapsed > windowTime {
		l.window, l.arrived, l.windowAt = int(float64(l.arrived)*windowTime.Seconds()/elapsed.Seconds()), 0, time.Now()
	}
	l.window = min(max(l.window, l.arrived), mostWindow)
	l.wake()
}

// finish follows the job's verdict on a piece, or the lender's refusal of it.
func (l *loan) finish(o *order, v verdict) {
	buffers.Put(o.data)
	l.unreserve(o.piece)
	l.own.Lock()
	defer l.own.Unlock()
	if l.skipped.Put(o.piece, v == lacking); o.have != nil {
		l.prefilled -= l.Job.Layout.Piece(o.piece).Size
	}
	l.wake()
}

func (l *loan) wake() {
	select {
	case l.answered <- struct{}{}:
	default:
	}
}
