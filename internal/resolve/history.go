package resolve

import (
	"context"
	"crypto/sha256"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/runs"
	"mete/internal/seal"
	"mete/internal/state"
)

// This file reads a seal's history, which says how the release differs from one that this peer has.

// hints is what a seal's trailer says that no job depends on.
type hints struct {
	history seal.History
	zeros   seal.Zeros
}

// changes returns the bytes of the newest n changes in a seal's history.
func (s sealReader) changes(ctx context.Context, f dataset.File, h seal.History, n int) ([]byte, error) {
	if h.Cost(n, s.chunkSize) == 0 {
		return h.Head, nil
	}
	return s.once(ctx, historyPart, f, false, func(read readAt, _ []byte) ([]byte, error) { return h.Read(n, f.Size, read) },
		func(b []byte) bool { return h.Holds(n, b) })
}

// nextListing makes a seal's listing of the one that was last kept, or returns nil.
func (s sealReader) nextListing(ctx context.Context, f dataset.File, t *seal.Trailer) ([]byte, error) {
	last, _ := state.Bytes(state.Name(listingPart)).Read(s.out)
	if len(last) <= sha256.Size {
		return nil, nil
	}
	return t.NextListing(last[sha256.Size:], f.Size, s.chunkSize, func(n int) ([]byte, error) { return s.changes(ctx, f, t.History(), n) })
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
	cost, ceiling := h.Cost(n, j.ChunkSize), r.reader.terms.MaxReads
	// The second test keeps a history that is wrong from taking the reads which the data then needs.
	if 2*cost*int64(j.Peers) > min(h.Spares(n), j.Layout.Chunks()) || ceiling > 0 && cost > ceiling/16 {
		return c, false
	}
	b, err := r.reader.changes(ctx, r.sealFile, h, n)
	if err != nil || !h.Holds(n, b) {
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
