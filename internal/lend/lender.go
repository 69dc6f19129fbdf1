package lend

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mete/internal/buffers"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/mesh"
)

const (
	// slots is how many members may borrow from a node at once, and also how many followers. Neither kind can crowd out the other.
	slots = 6
	// A borrower loses its slot to a newcomer once it has had a turn: leastTurn and turnPieces pieces, or else longestTurn.
	leastTurn, longestTurn = 10 * time.Second, 2 * time.Minute
	turnPieces             = 4

	// A lender reads ahead of the socket by at most so many extents, and by so many bytes or one piece.
	aheadExtents, aheadBytes = 16, 2 << 20

	// referrals is how many other borrowers an answer names, of the latest remembered.
	referrals, remembered = 8, 64

	// mostOpen is how many kept versions members may borrow from at once, and also how many followers may. Each has its list of files in memory.
	mostOpen = 2
	// keptOpen is how long the list of a kept version's files stays in memory after its last borrower has gone.
	keptOpen = 30 * time.Second
	// reopenAfter is how long a kept version that is OneOfSeveral, or could not be opened, stands for its table. Another try may give more.
	reopenAfter = 10 * time.Second
	// idleLimit ends a call on which the borrower has neither asked for anything nor taken anything.
	idleLimit = time.Minute
	// pause is longer than a borrower needs to call again, or to send its next request.
	pause = 2 * time.Second
	// returnWithin allows for a borrower to restart, or to call again after its link has broken or it has found no slot.
	returnWithin = 30 * time.Second
)

// A Lender answers the calls for loans that come to one Host. The zero value has nothing to lend.
type Lender struct {
	host    *mesh.Host
	hasLent atomic.Bool

	mu      sync.Mutex
	running *offer
	kept    map[dataset.Hash]*offer // by table
	turns   []*turn
	draws   map[bool]*draw       // the latest among members, and among followers
	expects map[string]time.Time // by borrower, until when it is likely to ask again
}

// An offer is a copy that is on loan, or may be.
type offer struct {
	table     dataset.Hash
	borrowers []string // the addresses of the latest; under the Lender's lock

	// These are set for the running job's copy.
	copy    Copy
	job     dataset.Hash
	borrows func() bool
	ended   context.Context
	calls   sync.WaitGroup

	// These are for a kept version, and under the Lender's lock.
	open   func() (Copy, error)
	opened func() (Copy, error) // nil unless it has borrowers, or has had lately
	users  int
	freed  time.Time
}

// A turn is one borrower's use of a slot.
type turn struct {
	of       *offer
	borrower string // its name
	member   bool
	won      bool // it has its slot by lot
	began    time.Time
	pieces   atomic.Int64 // how many it has been sent, by their bytes
	content  atomic.Bool  // that was the borrower's last word
	end      context.CancelFunc
}

// AnswerAt has the Lender take a Host's calls for loans. It must come before anything is offered.
func (l *Lender) AnswerAt(host *mesh.Host) {
	l.host, l.draws = host, map[bool]*draw{}
	host.Handle(Protocol, l.answer)
	host.Handle(thanksProtocol, l.answerThanks)
}

// Run lends the copy of a running job, until stop returns. That job's own nodes are refused unless borrows reports true, since they have the swarm.
func (l *Lender) Run(c Copy, borrows func() bool) (stop func()) {
	ended, end := context.WithCancel(context.Background())
	o := &offer{table: TableOf(c.Job()), copy: c, job: c.Job().FleetID(), borrows: borrows, ended: ended}
	l.change(func() { l.running = o })
	return func() {
		l.change(func() { l.running = nil })
		end()
		o.calls.Wait()
	}
}

// Keep replaces the finished copies that are on offer. Each is given by its table, and is opened only while it has borrowers.
func (l *Lender) Keep(copies map[dataset.Hash]func() (Copy, error)) {
	kept := map[dataset.Hash]*offer{}
	for table, open := range copies {
		kept[table] = &offer{table: table, open: open}
	}
	l.change(func() { l.kept = kept })
}

// change alters what is on offer, and has the Host take the calls that name those tables.
func (l *Lender) change(alter func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	alter()
	var tables []dataset.Hash
	for table := range l.kept {
		tables = append(tables, table)
	}
	if l.running != nil {
		tables = append(tables, l.running.table)
	}
	if l.host != nil {
		l.host.AnswerTo(tables)
	}
}

// HasLent reports whether any borrower has been sent bytes.
func (l *Lender) HasLent() bool { return l.hasLent.Load() }

// answer is the mesh.Service for Protocol.
func (l *Lender) answer(ctx context.Context, from mesh.Remote, conn net.Conn) {
	var table, job dataset.Hash
	in := bufio.NewReader(conn)
	_, err1 := io.ReadFull(in, table[:])
	_, err2 := io.ReadFull(in, job[:])
	stated, err3 := readAddress(in)
	if errors.Join(err1, err2, err3) != nil || from.Viewer || table == (dataset.Hash{}) {
		return
	}
	address := ""
	if from.Index == fleet.NoMember {
		address, _ = l.host.Met(stated, conn.RemoteAddr().String())
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	t := &turn{borrower: from.Name, member: from.Index != fleet.NoMember, end: end}
	o, v, others := l.admit(table, job, t, address)
	if v == later {
		for d := l.enter(t); v == later && l.stillLeads(ctx, d, t); {
			o, v, others = l.admit(table, job, t, address)
		}
	}
	var c Copy
	if v == granted {
		defer l.release(o, t)
		conn = l.host.Stream(ctx, from, conn)
		if c = l.copyOf(o); c == nil {
			v = lacking
			t.content.Store(true) // it has no reason to call again
		} else if o.ended != nil {
			defer context.AfterFunc(o.ended, end)()
		}
	}
	greeting := []byte{byte(v), byte(len(others))}
	for _, other := range others {
		greeting = appendAddress(greeting, other)
	}
	if _, err := conn.Write(greeting); err == nil && v == granted {
		l.serve(ctx, c, t, in, conn)
	}
}

// admit finds the copy that a borrower asks for, and gives the borrower a slot if it can. It also names others who have borrowed that copy.
func (l *Lender) admit(table, job dataset.Hash, t *turn, address string) (o *offer, v verdict, others []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A kept version is finished, so it comes before the running job until that is whole too.
	if r := l.running; r != nil && r.job == job && !r.borrows() {
		return nil, lacking, nil
	} else if o = l.kept[table]; r != nil && r.table == table && (o == nil || r.copy.Whole()) {
		o = r
	} else if o == nil {
		return nil, lacking, nil
	}
	for _, n := range rand.Perm(len(o.borrowers)) {
		if o.borrowers[n] != address && len(others) < referrals {
			others = append(others, o.borrowers[n])
		}
	}
	rivals := slices.DeleteFunc(slices.Clone(l.turns), func(other *turn) bool { return other.member != t.member })
	for t.of = o; !fit(append(rivals, t)); {
		n := slices.IndexFunc(rivals, (*turn).isOver)
		if n < 0 && !t.won {
			l.expect(t.borrower, returnWithin)
			return nil, later, others
		} else if n < 0 {
			n = len(rivals) - 1 // the latest has least to lose
		}
		l.endTurn(rivals[n])
		rivals = slices.Delete(rivals, n, n+1)
	}
	if address != "" && !slices.Contains(o.borrowers, address) {
		o.borrowers = append(o.borrowers[max(len(o.borrowers)+1-remembered, 0):], address)
	}
	t.began, l.turns = time.Now(), append(l.turns, t)
	o.users++
	o.calls.Add(1)
	return o, granted, others
}

// endTurn frees a slot, unless that has been done. The lock is held.
func (l *Lender) endTurn(t *turn) {
	if n := slices.Index(l.turns, t); n >= 0 {
		t.end()
		if l.turns = slices.Delete(l.turns, n, n+1); !t.content.Load() {
			l.expect(t.borrower, returnWithin)
		}
	}
}

// fit reports whether these turns of one kind of borrower may all go on at once.
func fit(turns []*turn) bool {
	open := map[*offer]bool{}
	for _, t := range turns {
		if t.of.open != nil {
			open[t.of] = true
		}
	}
	return len(turns) <= slots && len(open) <= mostOpen
}

func (t *turn) isOver() bool {
	age := time.Since(t.began)
	return age > longestTurn || age > leastTurn && t.pieces.Load() >= turnPieces
}

// copyOf returns the copy of an offer that has users, or nil if that cannot be opened.
func (l *Lender) copyOf(o *offer) Copy {
	if o.copy != nil {
		return o.copy
	}
	l.mu.Lock()
	if o.opened == nil {
		for _, other := range l.kept {
			if other.users == 0 {
				other.opened = nil
			}
		}
		o.opened = sync.OnceValues(func() (Copy, error) {
			c, err := o.open()
			if err == nil && TableOf(c.Job()) != o.table {
				err = errors.New("the copy is of another release")
			}
			if _, others := c.(OneOfSeveral); others || err != nil {
				time.AfterFunc(reopenAfter, func() {
					l.mu.Lock()
					defer l.mu.Unlock()
					o.opened = nil
				})
			}
			return c, err
		})
	}
	open := o.opened
	l.mu.Unlock()
	c, err := open()
	if err != nil {
		return nil
	}
	return c
}

func (l *Lender) release(o *offer, t *turn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer o.calls.Done()
	l.endTurn(t)
	if o.users, o.freed = o.users-1, time.Now(); o.users == 0 && o.opened != nil {
		time.AfterFunc(keptOpen, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			if o.users == 0 && time.Since(o.freed) >= keptOpen {
				o.opened = nil
			}
		})
	}
}

// A reply is the answer to one request, which is complete once ready is closed.
type reply struct {
	verdict verdict
	size    int
	data    []byte
	ready   chan struct{}
}

// serve answers requests until the call ends. It reads several extents at once, since a disk is slow to give small files one by one.
func (l *Lender) serve(ctx context.Context, c Copy, t *turn, in *bufio.Reader, conn net.Conn) {
	idle := time.AfterFunc(idleLimit, t.end)
	defer idle.Stop()
	pieceSize := c.Job().Layout.PieceSize()
	replies, room := make(chan *reply, aheadExtents), semaphore.NewWeighted(int64(max(aheadBytes, pieceSize)))
	go func() {
		defer close(replies)
		for f := (finder{job: c.Job()}); ; {
			piece, e, err := f.next(in)
			if err == errContent {
				t.content.Store(true)
				continue
			} else if err != nil {
				return
			} else if t.content.Store(false); room.Acquire(ctx, int64(e.Size)) != nil {
				return
			}
			r := &reply{verdict: lacking, size: e.Size, ready: make(chan struct{})}
			go r.read(c, piece, e)
			replies <- r
		}
	}()
	out, sent := bufio.NewWriterSize(conn, writeSize), 0
	for r := range replies { // to the end even if the call has failed, so that no read of the copy outlasts it
		<-r.ready
		out.WriteByte(byte(r.verdict)) // the writer keeps its first error
		if r.verdict == granted {
			for slice := range slices.Chunk(r.data, writeSize) {
				if _, err := out.Write(slice); err == nil {
					l.noteSent()
					idle.Reset(idleLimit)
				}
			}
			sent += r.size
			t.pieces.Store(int64(sent / pieceSize))
		} else if r.verdict == later {
			idle.Reset(idleLimit)
		}
		buffers.Put(r.data)
		if room.Release(int64(r.size)); len(replies) == 0 && out.Flush() != nil {
			t.end()
		}
	}
}

// noteSent follows each write of bytes. A borrower that has said "content" may want more once it has taken them, as after a page of the table.
func (l *Lender) noteSent() {
	l.hasLent.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expect("", pause)
}

// writeSize is how many bytes go to the socket at once.
const writeSize = 64 << 10

func (r *reply) read(c Copy, piece int, e dataset.Extent) {
	defer close(r.ready)
	if e.Size == 0 {
		return
	}
	r.data = buffers.Get(e.Size)
	if err := c.ReadExtent(piece, e, r.data); err == nil {
		r.verdict = granted
	} else if errors.Is(err, ErrLater) {
		r.verdict = later
	}
}
