package depot

import (
	"slices"

	"mete/internal/dataset"
)

// A Drafter guesses at chunks of a sealed piece, so that its reader need buy only the others. An Earlier may be one too.
type Drafter interface {
	// MayDraft reports whether Draft is to be called for a piece. It does not wait for the disk.
	MayDraft(piece int) bool
	// Draft may write anywhere in buf, which has the piece's size. It returns the parts that it has guessed, in order and in whole chunks.
	// last returns what the last version has in the piece's own place, or nil.
	Draft(piece int, buf []byte, last func() []byte) []dataset.Extent
}

func (d *Depot) mayDraft(piece int) bool {
	drafter, ok := d.earlier.(Drafter)
	return ok && drafter.MayDraft(piece)
}

// soundLast is Patching.Last, provided that the bytes have the root that is claimed for them. A draft of damaged ones would cost the whole piece.
func (d *Depot) soundLast(piece int) []byte {
	if claims := d.InPlace(piece); claims != nil && d.Patching.Last != nil {
		if last := d.Patching.Last(piece); last != nil && d.job.Root(piece, last) == claims[0] {
			return last
		}
	}
	return nil
}

// draft comes first for a Reading that has its buffer. If the piece has a draft, or had one in an earlier run, it
// fills in all that is known or guessed, and leaves the Reading an extent for each gap. So the gaps are read
// side by side, and only what the vault gives is ever saved.
func (d *Depot) draft(r *Reading) {
	at := d.job.Layout.Piece(r.Piece)
	var guessed []dataset.Extent
	if r.prepared && d.mayDraft(r.Piece) {
		guessed = d.earlier.(Drafter).Draft(r.Piece, r.Data, func() []byte { return d.soundLast(r.Piece) })
	} else if r.prepared && d.Patching.Ahead != nil {
		d.Patching.Ahead(r.Piece)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	part := d.parts[r.Piece]
	if len(guessed) == 0 && (len(part) == 0 || len(d.job.SealPages) == 0) {
		return
	}
	paid := map[int][]byte{}
	r.gapped = len(guessed) > 0
	for offset, run := range partRuns(at, part) {
		for e := range d.job.Layout.ExtentsIn(r.Piece, offset, offset+len(run)) {
			r.gapped = r.gapped || e.At > 0 && e.Offset > 0 && paid[e.At-d.job.ChunkSize] == nil
			for chunk := range slices.Chunk(run[e.At-offset:][:e.Size], d.job.ChunkSize) {
				paid[e.At], e.At = chunk, e.At+len(chunk)
			}
		}
	}
	if !r.gapped {
		return
	}
	var gaps []dataset.Extent
	r.part = asRuns(at, nil)
	for c := range d.job.Layout.ChunksOf(r.Piece) {
		for len(guessed) > 0 && guessed[0].At+guessed[0].Size <= c.At {
			guessed = guessed[1:]
		}
		switch {
		case len(r.salvaged[c.At]) == c.Size:
			copy(c.Of(r.Data), r.salvaged[c.At])
		case len(paid[c.At]) == c.Size:
			copy(c.Of(r.Data), paid[c.At])
			r.part = appendRun(r.part, c.At, paid[c.At])
		case len(guessed) > 0 && guessed[0].At <= c.At:
			r.drafted = appendChunk(r.drafted, c)
		default:
			gaps = appendChunk(gaps, c)
		}
	}
	r.extents = make([]filling, len(gaps))
	for i, gap := range gaps {
		r.extents[i].Extent = gap
	}
}

// appendChunk adds a chunk to the last of some extents, if it continues that one.
func appendChunk(extents []dataset.Extent, c dataset.Extent) []dataset.Extent {
	if n := len(extents) - 1; n >= 0 && extents[n].File == c.File && extents[n].At+extents[n].Size == c.At {
		extents[n].Size, extents[n].Chunks = extents[n].Size+c.Size, extents[n].Chunks+1
		return extents
	}
	return append(extents, c)
}

// drafted returns the chunks of a piece's Reading that were guessed, as one of Guesses' ranks, or none.
func (d *Depot) drafted(piece int) [][]dataset.Extent {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.active[piece]; r != nil && len(r.drafted) > 0 {
		return [][]dataset.Extent{r.drafted}
	}
	return nil
}
