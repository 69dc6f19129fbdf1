package replica

import (
	"bytes"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// rebuildTable restores pages of the seal's table that are damaged or missing, if a copy has been finished under this
// seal or all the data is here. The table only lists the pieces' roots, which are on record too. A page counts only if it has the seal's hash.
func (h *importer) rebuildTable(bases []*Replica) error {
	j := h.job
	if !h.rebuildsTable {
		return nil
	}
	first, end := j.Pages()
	table := make([]byte, j.Files[len(j.Files)-1].Size)
	if at := slices.IndexFunc(bases, h.finishedAlike); at >= 0 && len(j.TableGaps)+len(bases[at].Job.TableGaps) > 0 {
		kept, _ := store.ReadTable(bases[at].out) // for the roots of files that the copy lacks; without it they are fetched
		copy(table, kept)
	}
	for piece, root := range h.store.Roots(0, first) {
		pack := j.Layout.Piece(piece).Pack
		for nth, at := range j.TableOffsets(piece) {
			entry := root
			if pack {
				entry = h.packs[root].Root(j, nth)
			}
			if entry != (dataset.Hash{}) {
				copy(table[at:], entry[:])
			}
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
	return nil
}

func (h *importer) canRebuildTable(bases []*Replica) bool {
	return h.job.Rule == job.Seal && (h.finished || slices.ContainsFunc(bases, h.finishedAlike) || h.hasAllData())
}

// hasAllData holds at a peer that had finished before the seal came. Too few members may be left to read its table.
func (h *importer) hasAllData() bool {
	for file := range len(h.job.Files) - 1 { // the last is the table
		if h.lacksFile(file) {
			return false
		}
	}
	return true
}

func (h *importer) finishedAlike(r *Replica) bool {
	return r.Finished() && slices.Equal(r.Job.SealPages, h.job.SealPages)
}
