package digest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3/guts"

	"mete/internal/dataset"
)

// Whoever knows the Part of some bytes can work out what it becomes when a few blocks change, without reading the others.
// That needs a proof: the old chaining values of the changed blocks, and of the largest subtrees between them. The proof is
// believed only if it gives the old Part, so its maker needs no trust.

// BlockSize is that of the blocks which a proof is about. They are aligned in the file.
const BlockSize = blockChunks * guts.ChunkSize

const blockChunks = 4

// Prove returns the proof for a change of old, which lies at an offset in its file. changed has the offsets of whole blocks of it, in order.
func Prove(offset int64, old []byte, changed []int64) (proof []byte) {
	var visit func(first, chunks uint64)
	visit = func(first, chunks uint64) {
		if chunks > blockChunks && touches(changed, first, chunks) {
			visit(first, chunks/2)
			visit(first+chunks/2, chunks/2)
		} else {
			proof = appendValue(proof, guts.ChainingValue(subtree(old[int64(first)*guts.ChunkSize-offset:][:chunks*guts.ChunkSize], first)))
		}
	}
	for first, chunks := range subtrees(offset, len(old)) {
		if touches(changed, first, chunks) {
			visit(first, chunks)
		}
	}
	return proof
}

// touches reports whether a changed block begins in a subtree.
func touches(changed []int64, first, chunks uint64) bool {
	at, _ := slices.BinarySearch(changed, int64(first)*guts.ChunkSize)
	return at < len(changed) && changed[at] < int64(first+chunks)*guts.ChunkSize
}

// Patch returns the Part of data, given that of the bytes which it replaces at an offset. It reads only the changed
// blocks of data, which must lie wholly in it, and reports false if the proof does not fit.
func (p Part) Patch(offset int64, data []byte, changed []int64, proof []byte) (Part, bool) {
	head, tail := edges(offset, len(data))
	if len(p) < partHead+head+tail || int64(binary.BigEndian.Uint64(p)) != offset || int(binary.BigEndian.Uint32(p[8:])) != len(data) {
		return nil, false
	}
	const size = len(Sum{})
	fits := true
	var fold func(first, chunks uint64) (was, is [8]uint32)
	fold = func(first, chunks uint64) (was, is [8]uint32) {
		touched := touches(changed, first, chunks)
		if chunks > blockChunks && touched {
			leftWas, leftIs := fold(first, chunks/2)
			rightWas, rightIs := fold(first+chunks/2, chunks/2)
			return guts.ChainingValue(guts.ParentNode(leftWas, rightWas, &guts.IV, 0)), guts.ChainingValue(guts.ParentNode(leftIs, rightIs, &guts.IV, 0))
		} else if fits = fits && len(proof) >= size; !fits {
			return was, is
		}
		for i := range was {
			was[i], proof = binary.LittleEndian.Uint32(proof), proof[4:]
		}
		if !touched {
			return was, was
		}
		return was, guts.ChainingValue(subtree(data[int64(first)*guts.ChunkSize-offset:][:BlockSize], first))
	}
	patched := slices.Clone(p)
	values := patched[partHead+head : len(p)-tail]
	for first, chunks := range subtrees(offset, len(data)) {
		if len(values) < size {
			return nil, false
		} else if touches(changed, first, chunks) {
			was, is := fold(first, chunks)
			fits = fits && bytes.Equal(appendValue(nil, was), values[:size])
			appendValue(values[:0], is)
		}
		values = values[size:]
	}
	return patched, fits && len(proof) == 0
}

// Proves reports whether an Entry of less than a whole file stands for the bytes that have this Part.
func (p Part) Proves(entry dataset.Hash) bool {
	sum := sha256.Sum256(p)
	return bytes.Equal(sum[8:], entry[8:])
}
