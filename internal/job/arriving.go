package job

import (
	"mete/internal/dataset"
	"mete/internal/digest"
)

// coldPiece is the size from which a piece has mostly left the processor's cache by the time that all of it has arrived.
const coldPiece = 128 << 10

// HashArriving is Hash for a piece that is about to be stored, and so will need its part of the digest in any case.
// For a long piece it computes that first. BLAKE3 is slow enough to hide the wait for memory, which XXH3 is not.
func (j *Job) HashArriving(piece int, data []byte) (root dataset.Hash, part digest.Part) {
	at := j.Layout.Piece(piece)
	if at.Pack || len(data) < coldPiece || j.rootsOf(at.File) != byXXH3 {
		return j.Hash(piece, data)
	}
	part = digest.PartOf(j.Files.Size(at.File), at.Offset, data)
	return j.Root(piece, data), part
}
