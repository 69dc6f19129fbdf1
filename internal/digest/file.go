package digest

import (
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// MinBlock is as much as BLAKE3 hashes in one step with the widest vectors.
const MinBlock = guts.MaxSIMD * guts.ChunkSize

// A Value is what one block adds to its file's digest.
type Value [8]uint32

// A File is the digest of one file in the making. BLAKE3 is a tree, so blocks can be
// hashed in any order, on any core, and again if they change.
type File struct {
	Size int64
	// BlockSize is a power of two, and at least MinBlock. It does not affect the digest.
	BlockSize int
	// Values has one for each block. The caller fills it in from Hash.
	Values []Value
}

// NewFile returns a File of which no block has been hashed.
func NewFile(size int64, blockSize int) File {
	f := File{Size: size, BlockSize: blockSize, Values: make([]Value, max((size+int64(blockSize)-1)/int64(blockSize), 1))}
	if size == 0 {
		f.Values[0] = f.Hash(0, nil)
	}
	return f
}

// Block returns where a block starts and ends.
func (f *File) Block(block int) (from, to int64) {
	from = int64(block) * int64(f.BlockSize)
	return from, min(from+int64(f.BlockSize), f.Size)
}

// Hash returns the value of a block, given all of its bytes.
func (f *File) Hash(block int, data []byte) Value {
	node := subtree(data, uint64(block)*uint64(f.BlockSize/guts.ChunkSize))
	if len(f.Values) == 1 {
		node.Flags |= guts.FlagRoot
	}
	return guts.ChainingValue(node)
}

// Sum folds the blocks' values into the file's digest.
func (f *File) Sum() Sum {
	var words [16]uint32
	value := fold(f.Values, guts.FlagRoot)
	copy(words[:], value[:])
	bytes := guts.WordsToBytes(words)
	return Sum(bytes[:])
}

// subtree hashes data that starts at the given one of BLAKE3's own chunks.
func subtree(data []byte, chunk uint64) guts.Node {
	if len(data) <= MinBlock {
		return guts.CompressSlice(data, &guts.IV, chunk, 0)
	}
	left := split(len(data))
	return guts.ParentNode(guts.ChainingValue(subtree(data[:left], chunk)),
		guts.ChainingValue(subtree(data[left:], chunk+uint64(left/guts.ChunkSize))), &guts.IV, 0)
}

func fold(values []Value, flags uint32) Value {
	if len(values) == 1 {
		return values[0]
	}
	left := split(len(values))
	return guts.ChainingValue(guts.ParentNode(fold(values[:left], 0), fold(values[left:], 0), &guts.IV, flags))
}

// split returns the size of a node's left side: the largest power of two below n.
func split(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }
