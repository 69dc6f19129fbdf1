package resolve

import (
	"context"
	"errors"
	"slices"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/runs"
	"mete/internal/seal"
	"mete/internal/sections"
)

// This file reads a seal's history, which says how the release differs from one that this peer has.

// hints is what a seal's trailer says that no job depends on.
type hints struct {
	history seal.History
	table   dataset.Hash // the ID under which it is kept
	zeros   seal.Zeros
}

// keptChanges returns the bytes of the newest n changes in a seal's history, or nil if the node would have to fetch them.
func (s sealReader) keptChanges(h seal.History, n int) []byte {
	if h.Cost(n, s.chunkSize) == 0 {
		return h.Head
	} else if rest := s.kept(historyPart, h.Range(n).ID, holdsRest(h, n)); rest != nil {
		return slices.Concat(h.Head, rest)
	}
	return nil
}

func holdsRest(h seal.History, n int) func([]byte) bool {
	return func(rest []byte) bool {
		return int64(len(rest)) == h.Range(n).Size && h.Holds(n, slices.Concat(h.Head, rest))
	}
}

// changes returns those bytes, wherever they are. instead is as in sections.Exchange.Get.
func (s sealReader) changes(ctx context.Context, f dataset.File, h seal.History, n int, instead func() error) ([]byte, error) {
	if b := s.keptChanges(h, n); b != nil || h.Cost(n, s.chunkSize) == 0 {
		return b, nil
	}
	x := s.exchange(f)
	if !h.Vouched(n) {
		x = nil
	}
	rest, err := s.fetch(ctx, historyPart, f, s.section(h.Range(n), holdsRest(h, n)), x, instead)
	return slices.Concat(h.Head, rest), err
}

// errBorrowed ends the search for some changes, because the listing that they would make has come.
var errBorrowed = errors.New("a peer has the listing")

// nextListing makes a seal's listing of the one that was last used, and keeps it. It returns nil if it cannot.
// weighed says that the listing is known to pass seal.Trailer.Bears.
func (s sealReader) nextListing(ctx context.Context, f dataset.File, t *seal.Trailer, listing sections.Section) (b []byte, weighed bool, err error) {
	last := s.lastListing()
	if last == nil {
		return nil, false, nil
	}
	h := t.History()
	var borrowed []byte
	b, err = t.NextListing(last, f.Size, s.chunkSize, func(n int) ([]byte, error) {
		return s.changes(ctx, f, h, n, func() error {
			// A node that is further behind than the others needs changes that they never had, but they have the listing.
			if n == 1 && h.Vouched(n) {
				return nil
			} else if body := s.exchange(f).Borrow(ctx, listing); body != nil {
				defer body.Close()
				borrowed = body.Bytes()
				return errBorrowed
			}
			return nil
		})
	})
	if borrowed != nil {
		return borrowed, false, nil
	} else if b != nil {
		s.shelf().Put(listing.ID, b)
	}
	return b, b != nil && !slices.Equal(b, last), err
}

// A Change is how a sealed job's release differs from an earlier one. All of it is only hints.
type Change struct {
	Runs runs.Map
	// Table makes the job's table of the earlier one's, or returns nil.
	Table func(old []byte) []byte
}

// HasHistory reports whether the job's seal may have a Change.
func (r Resolved) HasHistory() bool { return len(r.hints.history.Changes) > 0 }

// ChangeSince returns the change from the release that had these SealPages and this SealEdition, unless the fleet would pay more to read that than it can gain.
// If the seal does not know that release, the last one is a fair guess, since a wrong hint costs no more than having none.
// A read that fails is left for the job's own reads to report.
func (r Resolved) ChangeSince(ctx context.Context, sealPages []dataset.Hash, edition uint32) (c Change, ok bool) {
	j, h := r.Job, r.hints.history
	n := max(h.Since(sealPages, edition), 1)
	b := r.reader.keptChanges(h, n)
	if b == nil {
		cost, ceiling, buyers := h.Cost(n, j.ChunkSize), r.reader.terms.MaxReads, j.Peers
		if n == 1 && h.Vouched(n) && r.reader.exchange(r.sealFile) != nil {
			buyers = seal.Buyers(buyers)
		}
		// The second test keeps a history that is wrong from taking the reads which the data then needs.
		if 2*cost*int64(buyers) > min(h.Spares(n), j.Layout.Chunks()) || ceiling > 0 && cost > ceiling/16 {
			return c, false
		}
		b, _ = r.reader.changes(ctx, r.sealFile, h, n, nil)
	}
	if !h.Holds(n, b) {
		return c, false
	}
	return Change{h.Runs(n, b), func(old []byte) []byte { return h.Table(n, b, old, r.tableSize) }}, true
}

// Zeros returns the pieces that the job's seal says are all zeros, or nil if there are none.
func (r Resolved) Zeros() (pieces bitset.Set) {
	j := r.Job
	for at := range r.hints.zeros.Offsets(r.tableSize) {
		if piece, selected := j.TablePiece(at); selected && !j.Layout.Piece(piece).Pack {
			if pieces == nil {
				pieces = bitset.New(j.Layout.Pieces())
			}
			pieces.Add(piece)
		}
	}
	return pieces
}
