package seal

import "mete/internal/dataset"

// PieceChunksFor is PieceChunks for a listing. No pack is larger than a piece, so where small
// files are much of the work it leaves room for packs. A large fleet then makes those smaller.
func PieceChunksFor(files []dataset.File, peers, chunkSize int) int {
	const (
		manyFiles = 1000
		// The bound on reads allows a piece of this many chunks in any fleet, and with any selection; see job.CheckSealPieces.
		alwaysAllowed = 16
	)
	room := max(min(alwaysAllowed, int(dataset.LargestPiece(0, peers))/chunkSize), 1)
	var size, small, smallChunks int64
	for n := range files {
		size += files[n].Size
		if chunks := dataset.CountChunks(files[n:n+1], chunkSize); chunks > 0 && chunks < int64(room) {
			small, smallChunks = small+1, smallChunks+chunks
		}
	}
	plain := PieceChunks(size, peers, chunkSize)
	if small < manyFiles || smallChunks < dataset.CountChunks(files, chunkSize)/4 {
		return plain
	}
	return max(plain, room)
}
