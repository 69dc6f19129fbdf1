package replica

import (
	"bytes"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/store"
)

// takePages takes the pages of the seal's table that unfinished jobs have paid for, whatever their rosters and terms.
func (h *importer) takePages(bases []*Replica) error {
	for _, base := range bases {
		if !base.Finished() && h.sharesTable(base) {
			if err := h.takePagesOf(base); err != nil {
				return err
			}
		}
	}
	return nil
}

// sharesTable reports whether the job and a base both have the same seal's table among their pieces.
func (h *importer) sharesTable(base *Replica) bool {
	return h.job.Rule == job.Seal && base.Job.Rule == job.Seal && slices.Equal(base.Job.SealPages, h.job.SealPages)
}

// takePagesOf takes each page that the job lacks, and that has the seal's hash in a base's table.
func (h *importer) takePagesOf(base *Replica) error {
	first, end := h.job.Pages()
	if !slices.Contains(h.held[first:end], false) {
		return nil
	}
	table, err := store.ReadTable(base.out)
	if err != nil && !disk.Missing(err) {
		return err
	}
	for piece := first; piece < end; piece++ {
		page, root := pageIn(table, h.job.Layout.Piece(piece)), h.job.SealPages[piece-first]
		if page == nil || h.held[piece] || h.job.Root(piece, page) != root {
			continue
		}
		if err := h.store.WritePiece(store.Piece{Index: piece, Root: root, Settled: true}, page); err != nil {
			return err
		}
		h.held[piece] = true
	}
	return nil
}

// pageIn returns nil if the table ends too soon.
func pageIn(table []byte, at dataset.Piece) []byte {
	if end := at.Offset + int64(at.Size); end <= int64(len(table)) {
		return table[at.Offset:end]
	}
	return nil
}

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
