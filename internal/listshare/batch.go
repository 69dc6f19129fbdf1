package listshare

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/mesh"
	"mete/internal/source"
	"mete/internal/source/backend"
)

const (
	// gathering is how long a batch waits for more nodes to join it, since those that hear of one change ask at nearly the same time.
	gathering = 100 * time.Millisecond
	// longestRest bounds the pause after a batch, which otherwise lasts as long as the batch did.
	longestRest = time.Second
	// extraBatches is how many listings other nodes can have this one make for each of its own, where they may lie.
	extraBatches = 3
	// askersPerVote and mostAskers bound the calls that wait for a lister. Further callers go to the next.
	askersPerVote, mostAskers = 4 * groupSize, 2048
)

// An offer is the one kind of listing that a node makes for others, which is the kind that it last needed itself.
type offer struct {
	key     dataset.Hash
	wanted  func(name string) bool
	marker  string
	earlier dataset.Hash // as for backend.WithEarlierWalk
}

// A lister makes all of a node's listings, one at a time.
type lister struct {
	source source.Source
	host   *mesh.Host
	turn   chan struct{} // full while the source lists, or adopts a listing
	// requests counts those of all listings, to show waiting nodes that this one is not stuck.
	requests atomic.Uint64
	life     context.Context
	end      context.CancelFunc
	batches  sync.WaitGroup

	mu       sync.Mutex
	offered  *offer // nil if there is none
	votes    int    // as in the Fleet that it was made for
	credit   int    // of batches that nobody on this node waits for; it counts only if votes > 1
	unshared bool   // the last listing was not Portable
	askers   int
	servers  dataset.Hash // as in the signs that this node asked for last
	// next is the only batch that may be joined. It is set to nil before the batch makes its first request,
	// so every node gets a listing that began after it asked.
	next      *batch
	restUntil time.Time
}

// A batch is one listing, and those who wait for it.
type batch struct {
	offer  *offer
	stop   context.CancelFunc
	ended  chan struct{}
	owner  context.Context // that of this node's own List, if it waits
	askers int             // other nodes that wait, or are being sent the body
	// These are set before ended is closed.
	listing source.Listing
	body    *body // nil unless some other node wants it
	err     error
}

// A waiter is one place in a batch. The methods of a nil waiter do nothing.
type waiter struct {
	lister  *lister
	batch   *batch
	isOwner bool
}

func newLister(src source.Source, host *mesh.Host) *lister {
	l := &lister{source: src, host: host, turn: make(chan struct{}, 1)}
	l.life, l.end = context.WithCancel(context.Background())
	return l
}

func (l *lister) close() {
	l.mu.Lock()
	l.end()
	l.mu.Unlock()
	l.batches.Wait()
}

// offer replaces what other nodes can ask for. With no fleet, it keeps the last one's number of votes.
func (l *lister) offer(o *offer, f *Fleet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.offered, l.credit = o, extraBatches; f != nil {
		l.votes = f.votes
	}
}

func (l *lister) noteServers(servers dataset.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.servers = servers
}

// inTurn calls work while nothing else changes what the source knows of the tree.
func (l *lister) inTurn(ctx context.Context, work func() error) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listNow lists for this node alone.
func (l *lister) listNow(ctx context.Context) (listing source.Listing, err error) {
	err = l.inTurn(ctx, func() error {
		listing, err = l.list(ctx)
		return err
	})
	return listing, err
}

func (l *lister) list(ctx context.Context) (source.Listing, error) {
	listing, err := l.source.List(ctx)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unshared = !listing.Portable
	}
	return listing, err
}

// joinAsOwner waits for the next batch on behalf of this node's own List, which has made the present offer.
func (l *lister) joinAsOwner(ctx context.Context) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.nextBatch()
	b.owner = ctx
	return &waiter{l, b, true}
}

// joinAsAsker waits for the next batch on behalf of another node. It returns nil, and the answer for that node, if it will not.
func (l *lister) joinAsAsker(q question) (*waiter, verdict) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.offered == nil || l.offered.key != q.Key || l.servers != q.Servers || l.life.Err() != nil || l.askers >= min(l.votes*askersPerVote, mostAskers):
		return nil, declined
	case l.unshared:
		return nil, unshared
	case l.votes > 1 && l.next == nil && l.credit == 0:
		return nil, declined
	case l.next == nil:
		l.credit = max(l.credit-1, 0)
	}
	b := l.nextBatch()
	b.askers++
	l.askers++
	return &waiter{l, b, false}, working
}

// nextBatch starts a batch, unless one for the present offer has yet to begin. The lock is held.
func (l *lister) nextBatch() *batch {
	if l.next == nil || l.next.offer.key != l.offered.key {
		ctx, stop := context.WithCancel(l.life)
		b := &batch{offer: l.offered, stop: stop, ended: make(chan struct{})}
		l.next = b
		l.batches.Go(func() { l.run(ctx, b) })
	}
	return l.next
}

var (
	errWithdrawn = errors.New("the node now lists another part of the tree")
	errUnmetered = backend.Mark(errors.New("no job would count the chunk that this request reads"), backend.ErrUnsupported)
)

func (l *lister) run(ctx context.Context, b *batch) {
	defer b.stop()
	var listing source.Listing
	var seen signs
	var encoded *body
	err := backoff.Sleep(ctx, gathering)
	if err == nil {
		err = l.inTurn(ctx, func() (err error) {
			listing, seen, err = l.listFor(ctx, b)
			return err
		})
	}
	l.mu.Lock()
	wanted := b.askers > 0
	l.mu.Unlock()
	if err == nil && wanted && listing.Portable {
		encoded, _ = encode(listing, seen) // before the owner may change it; with no body, the askers hear that this node has failed
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == b {
		l.next = nil
	}
	if b.listing, b.body, b.err = listing, encoded, err; b.owner == nil {
		b.listing = source.Listing{Portable: listing.Portable}
	}
	if b.askers == 0 {
		b.body.close()
	}
	close(b.ended)
}

// listFor closes a batch to newcomers, and then lists. It has the turn.
// If other nodes wait, it also returns the signs that the tree had both before and after.
func (l *lister) listFor(ctx context.Context, b *batch) (source.Listing, signs, error) {
	l.mu.Lock()
	rest := time.Until(l.restUntil)
	l.mu.Unlock()
	if err := backoff.Sleep(ctx, rest); err != nil {
		return source.Listing{}, signs{}, err
	}
	l.mu.Lock()
	if l.next == b {
		l.next = nil
	}
	owner, asked, withdrawn := b.owner, b.askers > 0, l.offered == nil || l.offered.key != b.offer.key
	l.mu.Unlock()
	if withdrawn { // the source watches what it listed last
		return source.Listing{}, signs{}, errWithdrawn
	}
	if owner == nil {
		owner = backend.WithEarlierWalk(backend.WithWanted(context.Background(), b.offer.wanted), b.offer.earlier)
		owner = source.WithProbeMeter(owner, source.ProbeMeter{Charge: func(context.Context) error { return errUnmetered }})
	}
	listing, stop := context.WithCancel(context.WithoutCancel(owner))
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	began := time.Now()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.restUntil = time.Now().Add(min(time.Since(began), longestRest))
	}()
	var before, after signs
	if asked {
		before, _ = askSigns(listing, l.source, b.offer.marker) // if it fails, they differ from any that would pin the listing
	}
	traced, servers := traceServers(listing)
	found, err := l.list(backend.WithRequestHook(traced, func() { l.requests.Add(1) }))
	if asked && err == nil {
		after, _ = askSigns(listing, l.source, b.offer.marker)
	}
	if before != after || servers() != after.Servers {
		after = signs{}
	}
	return found, after, err
}

// done is closed when the batch has ended.
func (w *waiter) done() <-chan struct{} {
	if w == nil {
		return nil
	}
	return w.batch.ended
}

// result is for the owner, once the batch has ended.
func (w *waiter) result() (source.Listing, error) { return w.batch.listing, w.batch.err }

// leave gives up the place. A batch that nobody waits for is cut short.
func (w *waiter) leave() {
	if w == nil {
		return
	}
	l, b := w.lister, w.batch
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.isOwner {
		b.owner, b.listing.Files = nil, nil
	} else if b.askers, l.askers = b.askers-1, l.askers-1; b.askers == 0 {
		b.body.close()
	}
	if b.owner == nil && b.askers == 0 {
		if b.stop(); l.next == b {
			l.next = nil
		}
	}
}
