// Package listshare lets a fleet share the listing of a large tree, so that its cost does not grow with the fleet.
//
// It wraps a source, and changes only who makes the requests of List. A node asks one of a few listers, which answers
// with a listing that it began after the question arrived. That is as fresh as the node's own would have been, whatever
// the clocks and the delays. Everything that judges a listing runs above this package, on every node.
// docs/design/sources.md has the argument.
//
//	listshare.go  chooses between asking and listing
//	get.go        opens the port of a node that has no job yet
//	listers.go    says whom a node asks, and how many must agree
//	ask.go        the asker's side of a call
//	serve.go      the lister's side
//	batch.go      one listing for all who wait for it
//	witness.go    says on what evidence a node may take a listing
//	servers.go    tells whether two nodes are answered by the same server
//	check.go      holds a taken listing to what this node sees for itself
//	body.go       encodes a listing, and checks it as it is decoded
package listshare

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/mesh"
	"mete/internal/source"
	"mete/internal/source/backend"
)

const (
	// smallTree is the most pages and HEADs of a tree that each node lists for itself, since asking would save little.
	smallTree = 16
	// TakersRequests is the most requests that a node makes to take a listing: those that show the tree to be large, and those that check the listing.
	TakersRequests = 2*smallTree + 5
	// A node that has found no lister waits so long for one to start, and then lists while it goes on asking.
	startGrace = 500 * time.Millisecond
	// A node waits so long for listers that neither answer nor refuse.
	silenceGrace = 2*callTimeout + time.Second
	// mostUnsteady is how often in a row a node believes that a tree is changing, before it looks for itself.
	mostUnsteady = 3
)

// Config describes one dataset's part in the sharing.
type Config struct {
	Source source.Source
	Host   *mesh.Host
	// Home is the output whose state folder keeps this node's note. The caller of List holds its lock.
	Home string
	Log  *slog.Logger
	// Open, if not nil, is called when other nodes may be about to ask this one, and should open its port. It returns what to call when List does.
	Open func() (listed func())
}

// A Source is a source.Source whose List is shared with the fleet that Use names.
type Source struct {
	source.Source
	cfg    Config
	fleet  atomic.Pointer[Fleet]
	caller chan struct{} // full while one of this node's own calls of List runs
	lister *lister

	// These belong to whoever has filled caller.
	large       bool   // the last listing was
	unshared    bool   // the last listing was not Portable
	unsteady    int    // answers in a row that said so
	lookedSigns *signs // as they were in the note before the present look at the vault
	marker      string // that of the last Fleet

	mu    sync.Mutex
	taken *takenListing // nil if this node made its last listing itself
	note  *note         // nil until it has been read
}

// New returns nil for a source whose listings cannot be shared. Otherwise it answers other nodes' calls until Close.
func New(cfg Config) *Source {
	if traits := cfg.Source.Traits(); !traits.Tree || traits.Sharer == nil {
		return nil
	}
	s := &Source{Source: cfg.Source, cfg: cfg, caller: make(chan struct{}, 1), lister: newLister(cfg.Source, cfg.Host)}
	cfg.Host.Handle(protocol, s.lister.serve)
	return s
}

// Use names the fleet to ask from now on. With nil the node asks nobody, but goes on answering.
func (s *Source) Use(f *Fleet) { s.fleet.Store(f) }

// Close ends any listing that is being made for other nodes. It does nothing to a nil Source.
func (s *Source) Close() {
	if s != nil {
		s.lister.close()
	}
}

// List returns the tree as it stood at one moment, with each page as it was seen after List was called.
func (s *Source) List(ctx context.Context) (l source.Listing, err error) {
	select {
	case s.caller <- struct{}{}:
		defer func() { <-s.caller }()
	case <-ctx.Done():
		return l, ctx.Err()
	}
	f := s.fleet.Load()
	offer := s.offerFor(ctx, f)
	s.lister.offer(offer, f)
	var own *witness // nil until it is needed
	if l, err = s.list(ctx, f, offer, func() witness {
		if own == nil {
			own = new(s.witness(ctx, offer.marker))
		}
		return *own
	}); err != nil {
		return l, err
	}
	s.large, s.unshared = len(l.Pages)+l.Heads > smallTree, !l.Portable
	s.noteListing(l, own)
	return l, nil
}

func (s *Source) list(ctx context.Context, f *Fleet, offer *offer, witness func() witness) (source.Listing, error) {
	if f == nil || offer == nil || s.unshared {
		return s.lister.listNow(ctx)
	}
	if !s.large && backend.EarlierWalk(ctx) == (dataset.Hash{}) { // that is kept only of a large tree
		if l, err := s.listIfSmall(ctx, func() bool { return witness().pins }); err != errLarge {
			return l, err
		}
		s.large = true
	} else if !witness().pins {
		return s.lister.listNow(ctx)
	}
	listers, mayServe := f.listers(ctx, offer.key)
	if mayServe && s.cfg.Open != nil {
		defer s.cfg.Open()()
	}
	return s.askOrList(ctx, &search{fleet: f, host: s.cfg.Host, question: question{offer.key, witness().Servers}, listers: listers}, witness())
}

// offerFor describes the listing that a List under ctx makes. It returns nil if no other node could name the same.
func (s *Source) offerFor(ctx context.Context, f *Fleet) *offer {
	wanted, name := backend.WantedIn(ctx), backend.NameOfWanted(ctx)
	if f != nil {
		s.marker = f.marker
	}
	if wanted != nil && name == "" {
		return nil
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", s.Source.Traits().Sharer.Scope(), name, s.marker))
	return &offer{key: key, wanted: wanted, marker: s.marker, earlier: backend.EarlierWalk(ctx)}
}

var errLarge = errors.New("the tree is large")

// listIfSmall gives up, with errLarge, after more requests than a small tree takes, if mayTake then allows another node's listing.
func (s *Source) listIfSmall(ctx context.Context, mayTake func() bool) (source.Listing, error) {
	limited, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var requests atomic.Int64
	decided := make(chan struct{})
	l, err := s.lister.listNow(backend.WithRequestHook(limited, func() {
		switch n := requests.Add(1); {
		case n == 2*smallTree+1:
			if mayTake() {
				stop(errLarge)
			}
			close(decided)
		case n > 2*smallTree:
			<-decided
		}
	}))
	if context.Cause(limited) == errLarge {
		return source.Listing{}, errLarge
	}
	return l, err
}

// askOrList waits for the listers while enough of them are at work, and otherwise lists.
func (s *Source) askOrList(ctx context.Context, search *search, own witness) (source.Listing, error) {
	asking, stop := context.WithCancel(ctx)
	news := make(chan progress)
	var searcher sync.WaitGroup
	searcher.Go(func() { search.run(asking, news) })
	defer searcher.Wait()
	defer stop()

	var mine *waiter
	defer func() { mine.leave() }()
	patience := time.NewTimer(silenceGrace)
	defer patience.Stop()
	for waitsForStart := false; ; {
		select {
		case <-ctx.Done():
			return source.Listing{}, ctx.Err()
		case <-mine.done():
			return mine.result()
		case <-patience.C:
			if mine == nil {
				mine = s.lister.joinAsOwner(ctx)
			}
		case p := <-news:
			switch p.stage {
			case engaged:
				patience.Stop()
				mine.leave()
				mine, waitsForStart = nil, false
			case disengaged:
				patience.Reset(silenceGrace)
			case nobody:
				if !waitsForStart {
					patience.Reset(startGrace)
				}
				waitsForStart = true
			case ended:
				if l, ok, err := s.conclude(ctx, p, own); ok {
					return l, err
				}
				patience.Reset(0)
			}
		}
	}
}

// conclude takes the outcome of a search. It reports false if this node must list for itself.
func (s *Source) conclude(ctx context.Context, p progress, own witness) (l source.Listing, ok bool, err error) {
	if p.err == errUnsteady && s.unsteady < mostUnsteady {
		s.unsteady++
		return l, true, p.err
	}
	if s.unsteady, err = 0, p.err; err == nil {
		defer p.body.close()
		l, err = s.take(ctx, p.body, own)
	}
	if err != nil && err != errNoLister && ctx.Err() == nil {
		s.cfg.Log.Info("listing the vault on this node", "why", err)
	}
	return l, err == nil, nil
}
