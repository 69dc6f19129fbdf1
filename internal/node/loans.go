package node

// This file connects a sealed job to package lend: the job lends what it has, and borrows what its own fleet does not bring.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/lend"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
)

const (
	// borrowAfter is how long a node that has met another job lets its own fleet bring nothing, before it looks for lenders.
	borrowAfter = time.Second
	// longestLending is how long borrowers can keep a node that would otherwise exit.
	longestLending = time.Hour
	// explainStayAfter is how long such a node stays before it gives staysForBorrowers as its reason.
	explainStayAfter  = 5 * time.Second
	staysForBorrowers = "this peer has finished, and stays for nodes that are fetching the list of files or some pieces from it. " +
		"To limit the wait, give --linger or --timeout; to wait in the background, --detach"
	// knownLenders is how many of the followers that a node has met it calls in each round of the members.
	knownLenders = 8
)

// loans is a node as a lend.Copy and a lend.Node.
type loans struct {
	*Node
	lender   *lend.Lender
	borrower lend.Borrower

	metOther atomic.Bool  // some node works on another job
	apart    atomic.Bool  // this one is a follower that has chosen a release or a part, and has met a node that chose otherwise
	taken    atomic.Int64 // bytes of the pieces that loans have brought

	// These are for NeedsLoan alone.
	own   int64     // the bytes held that were not borrowed
	ownAt time.Time // when those last grew
}

func (n *Node) openLoans(id *fleet.Identity) {
	l := &n.loans
	if l.Node, l.lender = n, n.cfg.Lender; l.lender == nil {
		l.lender = new(lend.Lender)
		l.lender.AnswerAt(n.mesh.Host())
	}
	l.borrower = lend.Borrower{Job: n.job, Node: l, Host: n.mesh.Host(), Identity: id}
	if n.cfg.Follows() {
		l.borrower.Address = n.ownAddress()
	}
}

// run lends and borrows until the node stops.
func (l *loans) run() {
	if l.job.Rule == job.Seal {
		defer l.lender.Run(l, func() bool { return l.taken.Load() > 0 })()
		l.borrower.Run(l.ctx)
	}
}

// active reports whether this node has lent or borrowed.
func (l *loans) active() bool { return l.lender.HasLent() || l.borrower.FoundLender() }

func (l *loans) Job() *job.Job { return l.job }

func (l *loans) Whole() bool { return l.HasEveryPiece() && len(l.job.TableGaps) == 0 }

func (l *loans) HasEveryPiece() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.HeldBytes() == l.job.Layout.Bytes()
}

// ReadExtent has the core check a piece whose bytes do not match the seal, since a borrower has no way to complain.
func (l *loans) ReadExtent(piece int, e dataset.Extent, buf []byte) error {
	if err := l.readHeld(piece, e.At, buf); err != nil {
		return err
	}
	root := l.job.ExtentRoot(e, buf)
	suspects, sound := []int{piece}, false
	if l.job.Layout.Piece(piece).Pack {
		listed, pages, err := l.listedRoot(piece, e)
		suspects, sound = append(suspects, pages...), root == listed || err != nil // the borrower checks it in any case
	} else {
		l.mu.Lock()
		sound = l.core.Sealed(piece, root)
		l.mu.Unlock()
	}
	if sound {
		return nil
	}
	for _, suspect := range suspects {
		l.step(step.Unreadable{Piece: suspect})
	}
	return lend.ErrLater
}

func (l *loans) readHeld(piece, offset int, buf []byte) error {
	l.mu.Lock()
	held := l.core.Lends(piece)
	l.mu.Unlock()
	if !held {
		return lend.ErrLater
	}
	return l.pieces.ReadAt(piece, offset, buf)
}

// listedRoot reads the root of one file of a pack from the seal's table, and says which pages it is on. The core keeps only the whole pack's root.
func (l *loans) listedRoot(piece int, e dataset.Extent) (root dataset.Hash, pages []int, err error) {
	nth := 0
	for other := range l.job.Layout.Extents(piece) {
		if other == e {
			break
		}
		nth++
	}
	first, _ := l.job.Pages()
	at, size := -1, l.job.Layout.PieceSize()
	for n, offset := range l.job.TableOffsets(piece) {
		if n == nth {
			at = offset
			break
		}
	}
	if at < 0 { // it is a marker
		return root, nil, lend.ErrLater
	}
	for rest := root[:]; len(rest) > 0 && err == nil; {
		page, length := first+at/size, min(len(rest), size-at%size)
		pages, err = append(pages, page), l.readHeld(page, at%size, rest[:length])
		at, rest = at+length, rest[length:]
	}
	return root, pages, err
}

func (l *loans) NeedsLoan() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own := l.core.HeldBytes() - l.taken.Load(); own > l.own || l.ownAt.IsZero() {
		l.own, l.ownAt = own, time.Now()
	}
	if _, wants := l.core.NextToBorrow(0); !wants {
		return false
	} else if l.apart.Load() || l.taken.Load() > l.own {
		return true
	}
	if dry := time.Since(l.ownAt); dry <= borrowAfter { // a member that is alone begins to read about then, unless a loan has come
		return dry > borrowAfter/2 && l.metOther.Load() && !l.core.Status().Company
	}
	return l.metOther.Load() || l.core.Status().Waiting != ""
}

func (l *loans) Lenders(ctx context.Context) (near, far []mesh.Target) {
	self, region := l.borrower.Identity.Self, l.cfg.Place.Region
	if self != fleet.NoMember {
		region = l.cfg.Roster.Peers[self].Region
	}
	for n, p := range l.cfg.Roster.Peers {
		if n != self && p.Region == region {
			near = append(near, mesh.Member(n))
		} else if n != self {
			far = append(far, mesh.Member(n))
		}
	}
	if near == nil {
		near, far = far, nil
	}
	addresses, _ := l.cfg.Network.JoinAddresses(ctx) // lookUpJoin reports a name that has none
	if l.cfg.Follows() {                             // a member calls no address that is only a follower's word
		addresses = slices.Concat(addresses, l.mesh.Host().Known(knownLenders))
	}
	for _, address := range addresses {
		near = append(near, mesh.At(address))
	}
	return near, far
}

func (l *loans) NextWanted(from int) (int, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.NextToBorrow(from)
}

func (l *loans) Prefill(piece int, buf []byte) (have []bool) {
	l.mu.Lock()
	roots, staged := l.core.SealedRoots(piece), l.fetched.kept[piece] > 0
	l.mu.Unlock()
	var earlier []dataset.Extent
	if l.cfg.Earlier != nil && roots != nil {
		earlier, _ = l.cfg.Earlier.Read(piece, buf) // what cannot be read is borrowed
	}
	if roots == nil || !staged && earlier == nil {
		return nil
	}
	for e := range l.job.Layout.Extents(piece) {
		here := slices.Contains(earlier, e) || staged && l.depot.ReadSlice(piece, e.At, e.Of(buf)) == nil
		have = append(have, here && l.job.ExtentRoot(e, e.Of(buf)) == roots[len(have)])
	}
	return have
}

func (l *loans) Take(piece int, data []byte) bool {
	e := step.Borrow(l.job, piece, data)
	l.mu.Lock()
	sound := l.core.Sealed(piece, e.Copy.Root())
	if next, wanted := l.core.NextToBorrow(piece); sound && wanted && next == piece {
		l.taken.Add(int64(len(data)))
	}
	l.mu.Unlock()
	l.step(e)
	return sound
}

// stayForBorrowers returns once nobody borrows from this node or waits for its list of files, or it has stayed for long enough.
// Those that waited then join the job, so the core must agree again that this node may leave.
func (l *loans) stayForBorrowers() {
	explain := sync.OnceFunc(func() { l.report(event.Event{Event: event.Waiting, Reason: staysForBorrowers}) })
	for began, wasSought := time.Now(), false; time.Since(began) < longestLending; {
		sought := l.cfg.Sought != nil && l.cfg.Sought()
		if wasSought = wasSought || sought; !sought && !l.lender.Busy() && !(wasSought && l.isNeeded()) {
			return
		} else if time.Since(began) >= explainStayAfter {
			explain()
		}
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(step.TickEvery):
		}
	}
}

func (l *loans) isNeeded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.core.MayLeave() && l.core.Status().Complete
}
