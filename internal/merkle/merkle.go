// Package merkle commits to the chunks of a piece with one SHA-256 hash, which
// can later be opened at any chunk.
//
// Convictions rest on openings, so an opening must have one meaning only:
// leaves and nodes hash in separate domains, a leaf binds its chunk's place in
// its file and its length, and the index and the count fix a proof's shape.
// The tree pairs neighbours level by level, and an odd last one moves up as it
// is, which gives the shape of RFC 6962.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"mete/internal/dataset"
)

// The first byte of everything hashed.
const (
	leafDomain = 0
	nodeDomain = 1
)

// Leaf hashes the chunk with the given index in its file.
func Leaf(chunk int64, data []byte) (sum dataset.Hash) {
	head := [13]byte{leafDomain}
	binary.BigEndian.PutUint64(head[1:], uint64(chunk))
	binary.BigEndian.PutUint32(head[9:], uint32(len(data)))
	h := sha256.New()
	h.Write(head[:])
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

func node(left, right dataset.Hash) dataset.Hash {
	both := [65]byte{nodeDomain}
	copy(both[1:], left[:])
	copy(both[33:], right[:])
	return sha256.Sum256(both[:])
}

// Leaves hashes each chunk of data. The last may be short.
func Leaves(firstChunk int64, chunkSize int, data []byte) []dataset.Hash {
	leaves := make([]dataset.Hash, (len(data)+chunkSize-1)/chunkSize)
	for i := range leaves {
		rest := data[i*chunkSize:]
		leaves[i] = Leaf(firstChunk+int64(i), rest[:min(chunkSize, len(rest))])
	}
	return leaves
}

// Root is RootOf(Leaves(...)), without allocating.
func Root(firstChunk int64, chunkSize int, data []byte) dataset.Hash {
	var t tree
	for chunk := firstChunk; len(data) > 0; chunk++ {
		size := min(chunkSize, len(data))
		t.add(Leaf(chunk, data[:size]))
		data = data[size:]
	}
	return t.root()
}

// RootOf returns the root over some leaves, or zero if there are none.
func RootOf(leaves []dataset.Hash) dataset.Hash {
	var t tree
	for _, leaf := range leaves {
		t.add(leaf)
	}
	return t.root()
}

// A tree folds leaves as they come, like the carries of a binary counter.
type tree struct {
	count uint32
	full  [32]dataset.Hash // full[i] covers 2^i leaves, where count has bit i set
}

func (t *tree) add(h dataset.Hash) {
	level := 0
	for ; t.count>>level&1 == 1; level++ {
		h = node(t.full[level], h)
	}
	t.full[level] = h
	t.count++
}

func (t *tree) root() (h dataset.Hash) {
	for rest := t.count; rest != 0; rest &= rest - 1 {
		if left := t.full[bits.TrailingZeros32(rest)]; rest == t.count {
			h = left
		} else {
			h = node(left, h)
		}
	}
	return h
}

// Prove returns the siblings on the way from leaves[index] up to the root.
func Prove(leaves []dataset.Hash, index int) []dataset.Hash {
	var proof []dataset.Hash
	for width := 1; width < len(leaves); width *= 2 {
		if sibling := (index/width ^ 1) * width; sibling < len(leaves) {
			proof = append(proof, RootOf(leaves[sibling:min(sibling+width, len(leaves))]))
		}
	}
	return proof
}

// Verify reports whether proof shows leaf at index, among count leaves under
// root. Any input is safe, but count must come from the dataset's layout and
// never from the prover.
func Verify(root, leaf dataset.Hash, index, count int, proof []dataset.Hash) bool {
	found, rest, ok := Climb(leaf, index, count, proof)
	return ok && len(rest) == 0 && found == root
}

// Climb is Verify for a proof that may go on above this tree. It returns the root that the proof leads to, and the rest of the proof.
func Climb(leaf dataset.Hash, index, count int, proof []dataset.Hash) (root dataset.Hash, rest []dataset.Hash, ok bool) {
	if index < 0 || index >= count {
		return root, nil, false
	}
	h := leaf
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		switch {
		case index^1 > last:
			continue // no sibling at this level
		case len(proof) == 0:
			return root, nil, false
		case index%2 == 0:
			h = node(h, proof[0])
		default:
			h = node(proof[0], h)
		}
		proof = proof[1:]
	}
	return h, proof, true
}
