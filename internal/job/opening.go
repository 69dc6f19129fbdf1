package job

import (
	"mete/internal/dataset"
	"mete/internal/merkle"
)

// A disputed root is opened at one chunk. The proof leads from that chunk to the root of its extent, and on to the piece's.

// RootOfLeaves returns the root of a piece, given its Leaves.
func (j *Job) RootOfLeaves(piece int, leaves []dataset.Hash) dataset.Hash {
	return JoinRoots(j.rootsOfLeaves(piece, leaves))
}

func (j *Job) rootsOfLeaves(piece int, leaves []dataset.Hash) (roots []dataset.Hash) {
	for e := range j.Layout.Extents(piece) {
		roots, leaves = append(roots, merkle.RootOf(leaves[:e.Chunks])), leaves[e.Chunks:]
	}
	return roots
}

// extentOf returns the piece and the extent that hold a chunk, and which of the piece's extents that is.
func (j *Job) extentOf(chunk int64) (piece int, e dataset.Extent, nth int) {
	piece, _ = j.Layout.Locate(chunk)
	for e = range j.Layout.Extents(piece) {
		if chunk < e.FirstChunk+int64(e.Chunks) {
			break
		}
		nth++
	}
	return piece, e, nth
}

// Prove returns the proof of a chunk, given the Leaves of its piece.
func (j *Job) Prove(chunk int64, leaves []dataset.Hash) []dataset.Hash {
	piece, e, nth := j.extentOf(chunk)
	own := leaves[e.FirstChunk-j.Layout.Piece(piece).FirstChunk:][:e.Chunks]
	return append(merkle.Prove(own, int(chunk-e.FirstChunk)), merkle.Prove(j.rootsOfLeaves(piece, leaves), nth)...)
}

// Proves reports whether a proof shows that a chunk of the dataset has this leaf, under a root of its piece. Any proof is safe.
func (j *Job) Proves(root dataset.Hash, chunk int64, leaf dataset.Hash, proof []dataset.Hash) bool {
	piece, e, nth := j.extentOf(chunk)
	own, rest, ok := merkle.Climb(leaf, int(chunk-e.FirstChunk), e.Chunks, proof)
	return ok && merkle.Verify(root, own, nth, j.Layout.ExtentsBefore(piece+1)-j.Layout.ExtentsBefore(piece), rest)
}
