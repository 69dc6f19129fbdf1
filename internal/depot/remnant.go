package depot

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mete/internal/store"
)

// A remnant is a run of chunks that an earlier job saved, in a piece of this job
// that they do not fill. They lie in their place on disk; only their hash is on record.
type remnant struct {
	Piece, From, To uint32 // bytes of the piece
	Sum             [sha256.Size]byte
}

// KeepRemnant records that data, which is whole chunks and known to be true,
// lies at this offset of a piece, so that reading the piece will not pay for it.
func KeepRemnant(s *store.Store, piece, offset int, data []byte) {
	record, _ := binary.Append([]byte{remnantRecord}, binary.BigEndian,
		remnant{uint32(piece), uint32(offset), uint32(offset + len(data)), sha256.Sum256(data)})
	s.Append(record)
}

func (d *Depot) recoverRemnant(record []byte) {
	var r remnant
	_, err := binary.Decode(record, binary.BigEndian, &r)
	piece := int(r.Piece)
	if err == nil && piece < d.job.Layout.Pieces() && r.From < r.To && int(r.To) <= d.job.Layout.Piece(piece).Size && !slices.Contains(d.remnants[piece], r) {
		d.remnants[piece] = append(d.remnants[piece], r)
	}
}

// salvage returns the chunks of a piece's remnants that are still intact, by their offset in it.
func (d *Depot) salvage(piece int) map[int][]byte {
	d.mu.Lock()
	remnants := d.remnants[piece]
	d.mu.Unlock()
	if len(remnants) == 0 {
		return nil
	}
	buf, chunks := make([]byte, d.job.Layout.Piece(piece).Size), map[int][]byte{}
	if d.ReadPiece(piece, buf) != nil {
		return nil
	}
	for _, r := range remnants {
		if offset, data := int(r.From), buf[r.From:r.To]; sha256.Sum256(data) == r.Sum {
			for chunk := range slices.Chunk(data, d.job.ChunkSize) {
				chunks[offset] = chunk
				offset += len(chunk)
			}
		}
	}
	return chunks
}
