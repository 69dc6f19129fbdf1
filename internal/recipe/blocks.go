package recipe

import (
	"bytes"
	"encoding/binary"

	"mete/internal/dataset"
	"mete/internal/digest"
)

// A Blocks is a recipe for a piece that differs from the base, in its own place, in only a few whole blocks. It is longer than
// an ordinary recipe. But it carries a proof (see digest.Prove), with which a receiver can check the piece without reading the base.
//
//	the byte 4, which no count of windows is
//	the piece's root
//	a count of blocks, and for each the number of blocks since the last, or since the piece's first whole one
//	the blocks
//	the proof
type Blocks struct {
	Root    dataset.Hash
	Changed []int64 // the blocks' offsets in the file, in order
	Proof   []byte

	offset int64
	blocks []byte
}

const blocksMark = maxWindows + 1

// wholeBlocks returns the offsets in a file between which a piece has whole blocks.
func wholeBlocks(offset int64, size int) (from, to int64) {
	return (offset + digest.BlockSize - 1) / digest.BlockSize * digest.BlockSize, (offset + int64(size)) / digest.BlockSize * digest.BlockSize
}

// EncodeBlocks returns such a recipe, or nil unless the piece differs from old in whole blocks that are at most an eighth of it.
func EncodeBlocks(piece []byte, offset int64, old []byte, root dataset.Hash) []byte {
	from, to := wholeBlocks(offset, len(piece))
	same := func(from, to int64) bool {
		return bytes.Equal(piece[from-offset:to-offset], old[from-offset:to-offset])
	}
	if from >= to || !same(offset, from) || !same(to, offset+int64(len(piece))) {
		return nil
	}
	var changed []int64
	for at := from; at < to; at += digest.BlockSize {
		if !same(at, at+digest.BlockSize) {
			changed = append(changed, at)
		}
	}
	if len(changed) == 0 || len(changed)*digest.BlockSize > len(piece)/8 {
		return nil
	}
	recipe := binary.AppendUvarint(append([]byte{blocksMark}, root[:]...), uint64(len(changed)))
	for _, at := range changed {
		recipe, from = binary.AppendUvarint(recipe, uint64((at-from)/digest.BlockSize)), at+digest.BlockSize
	}
	for _, at := range changed {
		recipe = append(recipe, piece[at-offset:][:digest.BlockSize]...)
	}
	return append(recipe, digest.Prove(offset, old, changed)...)
}

// ParseBlocks reports false unless a recipe is a Blocks for a piece of this size, at this offset in its file.
func ParseBlocks(recipe []byte, offset int64, size int) (b Blocks, ok bool) {
	if len(recipe) == 0 || recipe[0] != blocksMark || len(recipe) >= size {
		return b, false
	}
	in := reader{rest: recipe[1:]}
	copy(b.Root[:], in.bytes(int64(len(b.Root))))
	from, to := wholeBlocks(offset, size)
	for range in.number(int64(len(recipe) / digest.BlockSize)) {
		at := from + in.number(int64(size))*digest.BlockSize
		b.Changed, from = append(b.Changed, at), at+digest.BlockSize
	}
	b.offset, b.blocks = offset, in.bytes(int64(len(b.Changed))*digest.BlockSize)
	b.Proof = in.rest
	return b, !in.failed && len(b.Changed) > 0 && from <= to
}

// Apply puts the changed blocks in their places in a piece.
func (b Blocks) Apply(piece []byte) {
	for n, at := range b.Changed {
		copy(piece[at-b.offset:], b.blocks[n*digest.BlockSize:][:digest.BlockSize])
	}
}
