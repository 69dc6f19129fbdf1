package job

import (
	"crypto/sha256"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/merkle"
)

// A HashKind is a way to hash a range of a file. The numbers are stored in the log of facts, so they never change.
type HashKind uint8

// The first four kinds are the roots of jobs.
const (
	XXH3        HashKind = iota // catches accidents, but a liar can forge bytes that have a given value
	ChunkTree                   // a Merkle tree over the chunks, each bound to its number
	SHA256                      // of the bytes alone
	DigestEntry                 // see digest.Entry
	BLAKE3                      // the first 16 bytes of the BLAKE3 of the bytes alone
)

// A Hasher hashes ranges of one file, and needs no job to do so.
type Hasher struct {
	Kind HashKind
	// ChunkSize and FirstChunk are zero unless the kind is ChunkTree. FirstChunk is the number of the file's
	// first chunk, which is zero except in the records of release d013375.
	ChunkSize  int32
	FirstChunk int64
}

// HasherOf returns the Hasher that gives the roots of a file's extents.
func (j *Job) HasherOf(file int) Hasher {
	h := Hasher{Kind: HashKind(j.rootsOf(file))}
	if h.Kind == ChunkTree {
		h.ChunkSize = int32(j.ChunkSize)
		if first, end := j.Layout.FilePieces(file); j.OldPlaces && first < end {
			h.FirstChunk = j.Layout.Extent(file, first).FirstChunk
		}
	}
	return h
}

// Sum hashes data, which lies at an offset in a file of the given size. A kind that this build does not know gives zero.
func (h Hasher) Sum(fileSize, offset int64, data []byte) (sum dataset.Hash) {
	switch {
	case h.Kind == XXH3:
		short := xxh3.Hash128(data).Bytes()
		copy(sum[:], short[:])
	case h.Kind == ChunkTree && h.ChunkSize > 0:
		sum = merkle.Root(h.FirstChunk+offset/int64(h.ChunkSize), int(h.ChunkSize), data)
	case h.Kind == SHA256:
		sum = sha256.Sum256(data)
	case h.Kind == DigestEntry:
		sum, _ = digest.Entry(fileSize, offset, data)
	case h.Kind == BLAKE3:
		whole := digest.SumOf(data)
		copy(sum[:16], whole[:])
	}
	return sum
}

// Size is how many bytes of a Sum can be other than zero.
func (h Hasher) Size() int {
	if h.Kind == XXH3 || h.Kind == BLAKE3 {
		return 16
	}
	return len(dataset.Hash{})
}
