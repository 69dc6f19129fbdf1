package depot

import (
	"bytes"
	"encoding/binary"
	"iter"

	"mete/internal/dataset"
	"mete/internal/store"
)

// A part is what the store keeps of a piece that is still being read. It only ever grows at its end.
//
// The part of a piece of one file is simply its beginning. The files of a pack arrive side by side, so its part is
// a series of runs. Each has its offset in the piece and its length, in 4 bytes each, and then whole chunks of one file.
// The gaps of a drafted piece also arrive side by side. Its part has such runs too, after a mark if it is no pack.
// So has a beginning that starts with the bytes of that mark, so that no data can be taken for it.

const runsMark = "\xf3\x1d\x8cmete gaps\x00\x9b\x47\xe2"

func isMarked(at dataset.Piece, part []byte) bool {
	return !at.Pack && bytes.HasPrefix(part, []byte(runsMark))
}

// asRuns returns a part in the form to which runs can be appended.
func asRuns(at dataset.Piece, part []byte) []byte {
	if at.Pack || isMarked(at, part) {
		return part
	}
	return appendRun([]byte(runsMark), 0, part)
}

// beginning returns the part that has the first bytes of a piece which is no pack.
func beginning(data []byte) []byte {
	if bytes.HasPrefix(data, []byte(runsMark)) {
		return appendRun([]byte(runsMark), 0, data)
	}
	return data
}

func appendRun(part []byte, offset int, data []byte) []byte {
	return append(binary.BigEndian.AppendUint64(part, uint64(offset)<<32|uint64(len(data))), data...)
}

// partRuns yields the bytes in a piece's part, with their offsets in the piece.
func partRuns(at dataset.Piece, part []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		rest := part
		if isMarked(at, part) {
			rest = part[len(runsMark):]
		} else if !at.Pack && len(part) > 0 {
			yield(0, part)
			return
		}
		for len(rest) > store.PartRunHead {
			offset, size := int(binary.BigEndian.Uint32(rest)), int(binary.BigEndian.Uint32(rest[4:]))
			if rest = rest[store.PartRunHead:]; size > len(rest) || offset+size > at.Size || size > 0 && !yield(offset, rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// unfoldPart returns a piece with its part's bytes in their places, and zeros elsewhere.
func unfoldPart(at dataset.Piece, part []byte) []byte {
	data := make([]byte, at.Size)
	for offset, run := range partRuns(at, part) {
		copy(data[offset:], run)
	}
	return data
}

// wholePart returns the part that has all of a piece.
func wholePart(layout *dataset.Layout, piece int, data []byte) (part []byte) {
	if !layout.Piece(piece).Pack {
		return beginning(data)
	}
	for e := range layout.Extents(piece) {
		part = appendRun(part, e.At, e.Of(data))
	}
	return part
}
