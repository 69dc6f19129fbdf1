package job

import (
	"crypto/sha256"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/merkle"
)

// Each extent has a root of its own, which does not depend on how files are packed. A pack's root is the Merkle root
// of those. So a seal serves any selection from its tree, and an unchanged file keeps its root when its pack changes.

// A rootKind is a way to hash an extent.
type rootKind int

const (
	byXXH3   rootKind = iota // nobody lies, so a root has only accidents to catch
	byChunks                 // a Merkle tree, which a dispute can open at any chunk
	bySHA256
	byBLAKE3 // the same pass gives the extent's part of the digest
)

// dataRoots is how the job hashes all its files, but a seal's table and markers.
func (j *Job) dataRoots() rootKind {
	switch {
	case j.Rule == Crash:
		return byXXH3
	case j.Rule.Signed():
		return byChunks
	case j.SealBLAKE3:
		return byBLAKE3
	}
	return bySHA256
}

// RootSize is how many bytes of an extent's root can be other than zero.
func (j *Job) RootSize() int {
	if j.dataRoots() == byXXH3 {
		return 16
	}
	return len(dataset.Hash{})
}

func (j *Job) rootsOf(file int) rootKind {
	kind := j.dataRoots()
	if kind == byBLAKE3 && (j.Files.At(file).Seal || j.isMarker(j.Files.At(file))) {
		return bySHA256
	}
	return kind
}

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

// Root hashes a piece.
func (j *Job) Root(piece int, data []byte) dataset.Hash {
	root, _ := j.Hash(piece, data)
	return root
}

// Hash returns a piece's root, and its part of the digest if that comes of the same pass, or else nil.
// For a pack that is the Sums of its files, end to end.
func (j *Job) Hash(piece int, data []byte) (root dataset.Hash, part digest.Part) {
	at := j.Layout.Piece(piece)
	if !at.Pack || len(data) != at.Size {
		return j.HashExtent(dataset.Extent{File: at.File, Offset: at.Offset, FirstChunk: at.FirstChunk}, data)
	}
	roots := j.ExtentRoots(piece, data)
	if j.dataRoots() == byBLAKE3 {
		part = make(digest.Part, 0, len(roots)*len(root))
		for n := range roots {
			part = append(part, roots[n][:]...)
		}
	}
	return JoinRoots(roots), part
}

// ExtentRoots hashes each extent of a piece.
func (j *Job) ExtentRoots(piece int, data []byte) []dataset.Hash {
	roots := make([]dataset.Hash, 0, j.Layout.ExtentsBefore(piece+1)-j.Layout.ExtentsBefore(piece))
	for e := range j.Layout.Extents(piece) {
		roots = append(roots, j.ExtentRoot(e, e.Of(data)))
	}
	return roots
}

// ExtentRoot hashes one whole extent, given its own bytes.
func (j *Job) ExtentRoot(e dataset.Extent, data []byte) dataset.Hash {
	root, _ := j.HashExtent(e, data)
	return root
}

// HashExtent is ExtentRoot, with the extent's part of the digest if that comes of the same pass.
func (j *Job) HashExtent(e dataset.Extent, data []byte) (root dataset.Hash, part digest.Part) {
	switch j.rootsOf(e.File) {
	case byXXH3:
		sum := xxh3.Hash128(data).Bytes()
		copy(root[:], sum[:])
	case byChunks:
		root = merkle.Root(j.place(e.Offset, e.FirstChunk), j.ChunkSize, data)
	case bySHA256:
		root = sha256.Sum256(data)
	case byBLAKE3:
		root, part = digest.Entry(j.Files.Size(e.File), e.Offset, data)
	}
	return root, part
}

// JoinRoots returns the root of a piece, given those of its extents.
func JoinRoots(extents []dataset.Hash) dataset.Hash { return merkle.RootOf(extents) }
