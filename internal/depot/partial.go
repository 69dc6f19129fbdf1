package depot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"mete/internal/job"
	"mete/internal/store"
)

// A partial is a run of chunks that an earlier job saved, in a piece of this job that they do not fill.
// The chunks lie in their place on disk, and only their hash is on record. Chunks that two reads
// agreed on before a stop are recorded in the same way, but lie in the piece's saved beginning.
type partial struct {
	Piece, From, To uint32 // bytes of the piece
	Sum             [sha256.Size]byte
}

// Remnants are the partial pieces of one job, by piece.
type Remnants map[int][]partial

// Left returns what a job's records hold for a later job: its partials, and the core's records.
func Left(j *job.Job, records [][]byte) (Remnants, [][]byte) {
	d := &Depot{job: j, partials: Remnants{}, chunks: map[int64][]byte{}}
	core := d.replay(records)
	return d.partials, core
}

// Intact yields the ranges of a piece's bytes that are partials, and still as they were.
func (rs Remnants) Intact(piece int, data []byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for _, r := range rs[piece] {
			if sha256.Sum256(data[r.From:r.To]) == r.Sum && !yield(int(r.From), int(r.To)) {
				return
			}
		}
	}
}

// KeepRemnant records that data, which is whole chunks and known to be true,
// lies at this offset of a piece, so that reading the piece will not pay for it.
func KeepRemnant(s *store.Store, piece, offset int, data []byte) {
	record, _ := binary.Append([]byte{partialRecord}, binary.BigEndian,
		partial{uint32(piece), uint32(offset), uint32(offset + len(data)), sha256.Sum256(data)})
	s.Append(record)
}

func (d *Depot) recoverPartial(record []byte) {
	var r partial
	_, err := binary.Decode(record, binary.BigEndian, &r)
	piece := int(r.Piece)
	if err == nil && piece < d.job.Layout.Pieces() && r.From < r.To && int(r.To) <= d.job.Layout.Piece(piece).Size && !slices.Contains(d.partials[piece], r) {
		d.partials[piece] = append(d.partials[piece], r)
	}
}

// Salvaged returns the chunks of a piece's partials that are still intact, by their offset in it.
func (d *Depot) Salvaged(piece int) map[int][]byte {
	chunks, _ := d.salvage(piece)
	return chunks
}

// salvage is Salvaged, with any error that says nothing of the partials.
func (d *Depot) salvage(piece int) (map[int][]byte, error) {
	if err := d.retryLogged(piece); err != nil {
		return nil, err
	}
	d.mu.Lock()
	partials, part := Remnants{piece: d.partials[piece]}, d.parts[piece]
	d.mu.Unlock()
	if len(partials[piece]) == 0 {
		return nil, nil
	}
	chunks := map[int][]byte{}
	take := func(data []byte) {
		for offset, end := range partials.Intact(piece, data) {
			for chunk := range slices.Chunk(data[offset:end], d.job.ChunkSize) {
				chunks[offset] = chunk
				offset += len(chunk)
			}
		}
	}
	size := d.job.Layout.Piece(piece).Size
	inPlace, displaced := make([]byte, size), make([]byte, size)
	if err := d.ReadPiece(piece, inPlace); err != nil && !errors.Is(err, store.ErrLost) {
		return nil, err
	}
	take(inPlace) // or as much as the file has of it
	if len(part) > 0 {
		take(unfoldPart(d.job.Layout.Piece(piece), part))
	}
	ok, err := d.ReadDisplaced(piece, displaced)
	if ok {
		take(displaced)
	}
	return chunks, err
}

// shield comes before bytes that may be forged are written in a piece's place. If they
// differ from its partials, it has the store keep those elsewhere, on the disk.
func (d *Depot) shield(piece int, data []byte) error {
	chunks, err := d.salvage(piece)
	if len(chunks) == 0 || err != nil {
		return err
	}
	saved := slices.Clone(data)
	for offset, chunk := range chunks {
		copy(saved[offset:], chunk)
	}
	if bytes.Equal(saved, data) {
		return nil
	}
	return d.Displace(piece, saved)
}
