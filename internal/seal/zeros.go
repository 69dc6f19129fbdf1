package seal

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

// Zeros says which entries of a seal's table are of pieces that hold only zeros. It is a hint, which the entries themselves judge.
// It is in the trailer so that a peer knows how much room a file needs before it has the table.
//
// It is pairs of uvarints: a count of other entries, and then a count of such entries.
type Zeros []byte

// maxZeros bounds the length of Zeros. Any later pieces of zeros are left out.
const maxZeros = 64 << 10

// zeros finds them by the XXH3 with which an entry begins. That of a file of one piece has none.
func (h *Hashed) zeros() (z Zeros) {
	if h.format != Format {
		return nil
	}
	blank := make([]byte, min(int64(h.layout.PieceSize()), h.layout.Bytes()))
	whole, passed := xxh3.Hash(blank), 0
	isZeros := func(entry int) bool {
		if entry == h.layout.Pieces() {
			return false
		}
		at, sum := h.layout.Piece(entry), binary.BigEndian.Uint64(h.table[entry*hashSize:])
		return at.Size == len(blank) && sum == whole || at.Size < len(blank) && at.Offset > 0 && sum == xxh3.Hash(blank[:at.Size])
	}
	for entry := 0; entry < h.layout.Pieces() && len(z) < maxZeros; entry++ {
		first := entry
		for isZeros(entry) {
			entry++
		}
		if entry > first {
			z, passed = binary.AppendUvarint(binary.AppendUvarint(z, uint64(first-passed)), uint64(entry-first)), entry
		}
	}
	return z
}

// Zeros returns none for a seal of an earlier release.
func (t *Trailer) Zeros() Zeros { return slices.Clip(t.index.Zeros) }

// Offsets yields where a table of this size has each of those entries.
func (z Zeros) Offsets(tableSize int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at, rest, zeros := int64(0), z, false; ; zeros = !zeros {
			count, n := binary.Uvarint(rest)
			if n <= 0 || count > uint64(tableSize-at)/hashSize {
				return
			}
			end := at + int64(count)*hashSize
			for ; zeros && at < end; at += hashSize {
				if !yield(int(at)) {
					return
				}
			}
			at, rest = end, rest[n:]
		}
	}
}
