package replica

import (
	"bytes"
	"slices"

	"mete/internal/job"
	"mete/internal/store"
)

// rebuildTable restores pages of the seal's table that are damaged or missing, if a copy has been finished under this
// seal. The table only lists the pieces' roots, which are on record too. A page counts only if it has the seal's hash.
func (h *importer) rebuildTable(bases []*Replica) error {
	j := h.job
	finishedAlike := func(r *Replica) bool { return r.Finished() && slices.Equal(r.Job.SealPages, j.SealPages) }
	if j.Rule != job.Seal || !h.finished && !slices.ContainsFunc(bases, finishedAlike) {
		return nil
	}
	first, end := j.Pages()
	var table []byte
	for piece, root := range h.store.Roots(0, first) {
		if _, listed := j.TableOffset(piece); listed {
			table = append(table, root[:]...)
		}
	}
	for piece := first; piece < end; piece++ {
		at := j.Layout.Piece(piece)
		page, stored := table[at.Offset:][:at.Size], make([]byte, at.Size)
		p := store.Piece{Index: piece, Root: j.SealPages[piece-first], Settled: true}
		sound := h.store.Saved(piece) && h.store.ReadPiece(piece, stored) == nil && bytes.Equal(stored, page)
		if sound || j.Root(piece, page) != p.Root {
			continue
		}
		if err := h.store.WritePiece(p, page); err != nil {
			return err
		}
	}
	_, err := h.store.Sync()
	return err
}
