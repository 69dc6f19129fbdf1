package replica

import (
	"bytes"
	"cmp"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

// takePages takes each page that the job lacks, and that has the seal's hash in an earlier job's table.
func (h *importer) takePages(table []byte) error {
	first, end := h.job.Pages()
	for piece := first; piece < end && h.job.Rule == job.Seal; piece++ {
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

// takeBegunPages takes the chunks of pages that an unfinished job under the same seal has paid for. The seal will judge them.
func (h *importer) takeBegunPages(r *Replica) error {
	first, end := h.job.Pages()
	if first == end || r.Job.Rule != job.Seal || r.Job.ChunkSize != h.job.ChunkSize {
		return nil
	}
	loose, err := depot.LooseBytes(r.Job, r.out)
	for _, run := range loose[r.Job.Files.Len()-1] {
		chunk := h.job.Layout.Piece(first).FirstChunk + run.Offset/int64(h.job.ChunkSize)
		for data := range slices.Chunk(run.Data, h.job.ChunkSize) {
			if piece, _ := h.job.Layout.Locate(chunk); !h.held[piece] && len(data) == h.job.Layout.Chunk(chunk).Size {
				depot.KeepFirstRead(h.store, chunk, data)
			}
			chunk++
		}
	}
	return err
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
// kept is a finished job's table, for the roots of the files that are not selected.
func (h *importer) rebuildTable(kept []byte, finishedAlike bool) error {
	j := h.job
	if j.Rule != job.Seal || !finishedAlike && !h.hasAllData() {
		return nil
	}
	first, end := j.Pages()
	table := make([]byte, j.Files.Size(j.Files.Len()-1))
	copy(table, kept)
	for piece, root := range h.store.Roots(0, first) {
		extents := slices.Collect(j.Layout.Extents(piece))
		for nth, at := range j.TableOffsets(piece) {
			entry := root
			if len(extents) > 1 && root != (dataset.Hash{}) {
				entry = cmp.Or(h.packs[root].Root(j, nth), h.members.of(extents[nth].File).root)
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

// hasAllData holds at a peer that had finished before the seal came. Too few members may be left to read its table.
func (h *importer) hasAllData() bool {
	for file := range h.job.Files.Len() - 1 { // the last is the table
		if h.lacksFile(file) {
			return false
		}
	}
	return true
}
