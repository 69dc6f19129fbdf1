package lend

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
)

const (
	// mostLoans is how many lenders a node uses at once.
	mostLoans = 4
	// The gap between calls doubles from the first to the longest, and starts again whenever a loan has brought pieces and ended.
	firstGap, longestGap = 10 * time.Millisecond, time.Second
	// firstRound is how long loans are left alone before they are compared. It doubles whenever a round ends with no piece while one is on its way, so the slowest link gets one through.
	firstRound = 5 * time.Second
	// A node calls other regions once its loans have brought no piece for dryAfter. It also tries one in each farEvery, in case all those near it are slow on purpose.
	dryAfter, farEvery = time.Second, 30 * time.Second
	// rest is how often a node that has nothing to borrow checks again.
	rest = 100 * time.Millisecond
)

// A Node is the job that a Borrower works for. Its methods may be called concurrently.
type Node interface {
	// NeedsLoan reports whether the job lacks pieces that its own fleet is not bringing.
	NeedsLoan() bool
	// HasEveryPiece reports whether the job lacks nothing, whoever has brought it.
	HasEveryPiece() bool
	// Lenders returns whom to call, in its own region and elsewhere.
	Lenders(ctx context.Context) (near, far []mesh.Target)
	// NextWanted returns the first piece from this one on that the job lacks and has the seal's root of, if there is any.
	NextWanted(from int) (piece int, ok bool)
	// Prefill puts in buf the files of a pack that this machine has already, and reports which they are. It returns nil for none.
	Prefill(piece int, buf []byte) (have []bool)
	// Take offers the job a piece. It reports false if the piece does not match the seal.
	Take(piece int, data []byte) bool
}

// A Borrower gets the pieces of one sealed job from the nodes of other jobs.
type Borrower struct {
	Job      *job.Job
	Node     Node
	Host     *mesh.Host
	Identity *fleet.Identity
	Address  string // at which others can call this node, as in mesh.StatedAddress; it may be empty

	pieces, bytes atomic.Int64 // that loans have brought
	found         atomic.Bool

	mu       sync.Mutex
	calls    map[mesh.Target]*loan     // nil until the lender has granted it
	used     map[mesh.Target]time.Time // when its last call ended, for each lender that may be waiting for this node
	partings []parting                 // in the order in which to call them
	asked    map[int]int               // by piece, how many loans wait for it
	referred []mesh.Target             // that have yet to be called, newest last
	gap      time.Duration
}

// A parting is the end of a call to a lender that has more to give, as when it had no slot or was slow. It waits for another call, but not for long.
type parting struct {
	lender mesh.Target
	at     time.Time
}

// Bytes is how many the loans have brought.
func (b *Borrower) Bytes() int64 { return b.bytes.Load() }

// FoundLender reports whether any node has said that it has the release, even if it was too busy to lend.
func (b *Borrower) FoundLender() bool { return b.found.Load() }

func (b *Borrower) loans() (loans []*loan) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.calls {
		if l != nil {
			loans = append(loans, l)
		}
	}
	return loans
}

// Run borrows whenever the job needs that, until ctx ends. It returns once the Node has had its last call.
func (b *Borrower) Run(ctx context.Context) {
	b.mu.Lock()
	b.calls, b.used, b.asked, b.gap = map[mesh.Target]*loan{}, map[mesh.Target]time.Time{}, map[int]int{}, firstGap
	b.mu.Unlock()
	for table := TableOf(b.Job); ctx.Err() == nil; { // a finished job can lose a piece
		if b.borrowAll(ctx, table); b.Node.HasEveryPiece() {
			b.thank(ctx, table)
		}
	}
}

// borrowAll returns once ctx has ended, or the job has looked for lenders and has every piece. No call is open then.
func (b *Borrower) borrowAll(ctx context.Context, table dataset.Hash) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	turns := rota{calledFar: time.Now()}
	judged, due := round{length: firstRound}, time.Now()
	pieces, fed := int64(0), due // when the loans last brought one, or none was needed
	for backoff.Sleep(ctx, min(max(time.Until(due), firstGap), rest)) == nil {
		loans := b.loans()
		if now := b.pieces.Load(); now != pieces {
			pieces, fed = now, time.Now()
		}
		if judged.judge(loans, pieces); time.Now().Before(due) {
			continue
		}
		due = time.Now().Add(rest)
		if !b.Node.NeedsLoan() {
			if turns.turn > 0 && b.Node.HasEveryPiece() {
				return
			}
			fed, turns.calledFar = time.Now(), time.Now()
			continue
		} else if len(loans) >= mostLoans {
			continue
		}
		to, found := b.choose(ctx, &turns, time.Since(fed) < dryAfter)
		b.mu.Lock()
		if _, calling := b.calls[to]; found && !calling {
			b.calls[to] = nil
			workers.Go(func() { b.borrow(ctx, table, to) })
		}
		due, b.gap = time.Now().Add(b.gap), min(2*b.gap, longestGap)
		b.mu.Unlock()
	}
}

// A rota has the nodes that are still to be called before any is called again.
type rota struct {
	near, far []mesh.Target
	calledFar time.Time
	turn      int
}

// choose returns whom to call next. Near nodes, far ones, those that wait for this node and those that lenders have named take turns, so liars of one kind cannot hide the others.
// Bytes from another region cost money, so a node that is being fed seldom calls there.
func (b *Borrower) choose(ctx context.Context, r *rota, isFed bool) (to mesh.Target, found bool) {
	if len(r.near) == 0 || len(r.far) == 0 && !isFed {
		near, far := b.Node.Lenders(ctx)
		if len(r.near) == 0 {
			r.near = shuffled(near)
		}
		if len(r.far) == 0 {
			r.far = shuffled(far)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.partings = slices.DeleteFunc(b.partings, func(p parting) bool { return time.Since(p.at) > returnWithin-drawTime })
	var waiting []mesh.Target
	if len(b.partings) > 0 && !isFed {
		waiting = append(waiting, b.partings[0].lender)
	}
	lists := []*[]mesh.Target{&r.far, &r.near, &b.referred, &waiting}
	for range lists {
		r.turn++
		list := lists[r.turn%len(lists)]
		if len(*list) == 0 || list == &r.far && isFed && time.Since(r.calledFar) < farEvery {
			continue
		} else if list == &r.far {
			r.calledFar = time.Now()
		} else if list == &waiting {
			b.partings = append(b.partings[1:], b.partings[0]) // the call may fail
		}
		to, *list = (*list)[len(*list)-1], (*list)[:len(*list)-1]
		return to, true
	}
	return to, false
}

func shuffled(list []mesh.Target) []mesh.Target {
	rand.Shuffle(len(list), func(a, b int) { list[a], list[b] = list[b], list[a] })
	return list
}

// refer notes the other borrowers that a lender has named.
func (b *Borrower) refer(addresses []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, address := range addresses[:min(len(addresses), referrals)] {
		if to := mesh.At(address); fleet.CheckAddress(address) == nil && !slices.Contains(b.referred, to) {
			b.referred = append(b.referred[max(len(b.referred)+1-remembered, 0):], to)
		}
	}
}

// A round is the time over which loans are compared. A lender can be silent or slow for ever, so no loan keeps its place without earning it.
type round struct {
	length time.Duration
	count  int
	began  time.Time
	before map[*loan]int64 // the bytes that each had brought when the round began
	pieces int64           // and the pieces that all had
}

// judge ends the round if it is over. It drops each loan that has brought nothing. If there is no room for another loan, it also
// drops the slowest, provided that is far behind the best or this is every few rounds. All of them might be slow on purpose.
func (r *round) judge(loans []*loan, pieces int64) {
	if len(r.before) > 0 && time.Since(r.began) < r.length {
		return
	}
	gain := func(l *loan) int64 { return l.brought.Load() - r.before[l] }
	old := slices.DeleteFunc(slices.Clone(loans), func(l *loan) bool { _, known := r.before[l]; return !known })
	slices.SortFunc(old, func(a, b *loan) int { return int(gain(a) - gain(b)) })
	r.count++
	for n, l := range old {
		if gain(l) == 0 || n == 0 && len(loans) >= mostLoans && (4*gain(l) < gain(old[len(old)-1]) || r.count%4 == 0) {
			l.end()
		}
	}
	if pieces == r.pieces && slices.ContainsFunc(old, func(l *loan) bool { return l.unansweredFor() > r.length/2 }) {
		r.length *= 2
	} else if pieces-r.pieces > 8*mostLoans {
		r.length = max(r.length/2, firstRound)
	}
	r.began, r.pieces, r.before = time.Now(), pieces, map[*loan]int64{}
	for _, l := range loans {
		r.before[l] = l.brought.Load()
	}
}

// borrow makes one call, and returns when it has ended.
func (b *Borrower) borrow(ctx context.Context, table dataset.Hash, to mesh.Target) {
	l := &loan{Borrower: b, lender: to}
	ctx, l.end = context.WithCancel(ctx)
	defer l.end()
	outcome := errRefused
	_ = b.Host.CallStream(ctx, b.Identity, to, Protocol, table, func(conn mesh.Stream) error { // the next call goes to another node
		outcome = l.run(ctx, table, conn)
		return outcome
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	if maps.DeleteFunc(b.used, func(_ mesh.Target, ended time.Time) bool { return time.Since(ended) > awaitedFor }); outcome != errRefused {
		b.used[to] = time.Now()
	}
	if l.greeted {
		if b.partings = slices.DeleteFunc(b.partings, func(p parting) bool { return p.lender == to }); l.hopeful && outcome != errFalse {
			b.partings = append(b.partings, parting{to, time.Now()})
		}
	}
	if delete(b.calls, to); l.brought.Load() > 0 {
		b.gap = firstGap
	}
}

// begin gives a granted loan its place, if there is one left.
func (b *Borrower) begin(l *loan) bool {
	full := len(b.loans()) >= mostLoans
	b.mu.Lock()
	defer b.mu.Unlock()
	if !full {
		b.calls[l.lender] = l
	}
	return !full
}

// reserve reports whether a loan should ask for a piece, and if so counts it as asked for.
// A piece is asked of several lenders only at the end, so that a slow one holds nothing up.
func (b *Borrower) reserve(piece int, again bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asked[piece] > 0 && !again {
		return false
	}
	b.asked[piece]++
	return true
}

func (b *Borrower) unreserve(piece int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asked[piece]--; b.asked[piece] == 0 {
		delete(b.asked, piece)
	}
}
