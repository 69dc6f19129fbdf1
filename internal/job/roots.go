package job

import (
	"crypto/sha256"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/merkle"
)

// place numbers a chunk within its file, given its offset there and its number in the dataset. Hashes bind
// the place and no more, so they outlast the job: the file may be renamed, and others may come, go or grow.
func (j *Job) place(offset, chunk int64) int64 {
	if j.OldPlaces {
		return chunk
	}
	return offset / int64(j.ChunkSize)
}

// Leaf hashes a chunk, as it lies under a root that may be disputed.
func (j *Job) Leaf(chunk int64, data []byte) dataset.Hash {
	return merkle.Leaf(j.place(j.Layout.Chunk(chunk).Offset, chunk), data)
}

// Leaves hashes each chunk of a piece.
func (j *Job) Leaves(piece int, data []byte) []dataset.Hash {
	at := j.Layout.Piece(piece)
	if !at.Pack || len(data) != at.Size {
		return merkle.Leaves(j.place(at.Offset, at.FirstChunk), j.ChunkSize, data)
	}
	leaves := make([]dataset.Hash, 0, at.Chunks)
	for c := range j.Layout.ChunksOf(piece) {
		leaves = append(leaves, merkle.Leaf(j.place(c.Offset, c.FirstChunk), c.Of(data)))
	}
	return leaves
}

// Root hashes a piece. Only roots that may be disputed need a tree of chunks under them.
func (j *Job) Root(piece int, data []byte) (root dataset.Hash) {
	if j.Rule == Crash { // nobody lies, so a root has only accidents to catch
		sum := xxh3.Hash128(data).Bytes()
		copy(root[:], sum[:])
		return root
	}
	at := j.Layout.Piece(piece)
	switch pack := at.Pack && len(data) == at.Size; {
	case j.Rule.Signed() && pack:
		return merkle.RootOf(j.Leaves(piece, data))
	case j.Rule.Signed():
		return merkle.Root(j.place(at.Offset, at.FirstChunk), j.ChunkSize, data)
	case !pack:
		return sha256.Sum256(data)
	}
	var entries []byte
	for e := range j.Layout.Extents(piece) {
		entry := sha256.Sum256(e.Of(data))
		entries = append(entries, entry[:]...)
	}
	return SealedRoot(entries)
}

// SealedRoot returns the root of a piece, given the entries that the seal's table has for its extents.
// The table knows nothing of packs, so one seal serves every selection from its tree.
func SealedRoot(entries []byte) dataset.Hash {
	if len(entries) == len(dataset.Hash{}) {
		return dataset.Hash(entries)
	}
	return sha256.Sum256(entries)
}
