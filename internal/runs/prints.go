package runs

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"mete/internal/recipe"
)

// Prints are the fingerprints of one file. The file is cut into blocks of a fixed size, and each group of four blocks has a record:
//
//	7  the hash of the first anchor in its first block, or zeros if there is none; see recipe.Anchors
//	1  where that anchor ends, counted from the earliest place at which one can
//	16 the low four bytes of each block's XXH3
//
// The content chooses the anchors, so they show where a group has moved to. The blocks' hashes then show how far the match reaches.
// Only the start of each group is scanned for an anchor, which makes these far cheaper than chunks whose every end the content chooses.
// Seals hold Prints, so neither this format nor the anchors may change. The numbers are little-endian.
type Prints struct {
	File
	Block   int
	Records []byte
}

const (
	groupBlocks = 4
	recordSize  = 8 + 4*groupBlocks
	anchorReach = recipe.AnchorSize + 256

	// MinBlock and MaxBlock bound the size of a block.
	MinBlock, MaxBlock = 512, 512 << 10
)

// BlockSize suggests the size of a block. It is a quarter of a chunk, so that an edit costs little more than the chunks that
// it touches. In a large release it grows, first to a whole chunk and then beyond, to keep the fingerprints of 4 TB within 100 MB.
func BlockSize(dataSize int64, chunkSize int) int {
	const ample, most = 4 << 20, 16 << 20 // blocks
	block := chunkSize
	for block > MaxBlock || block%2 == 0 && block/2 >= max(chunkSize/4, MinBlock) && dataSize/int64(block/2) <= ample {
		block /= 2
	}
	for block < MinBlock || dataSize/int64(block) > most && 2*block <= MaxBlock {
		block *= 2
	}
	return block
}

// RecordsSize is the length of a file's Records. It is 0 for a file of no more than one group, which is not worth any.
func RecordsSize(fileSize int64, block int) int64 {
	groups := (fileSize-1)/int64(groupBlocks*block) + 1
	if groups < 2 {
		return 0
	}
	return groups * recordSize
}

// A Window is some of a new file's bytes. Windows are handled side by side, and each block belongs to the one in which it ends.
type Window struct {
	Offset int64
	Data   []byte
	// Overlap is how many of the first bytes end the window before. It is at least a block, except at the start of the file.
	Overlap int
}

func (w Window) end() int64 { return w.Offset + int64(len(w.Data)) }

// Add fills in the records of the blocks that belong to a window.
func (p Prints) Add(w Window) {
	for n := (w.Offset + int64(w.Overlap)) / int64(p.Block); ; n++ {
		from, to := p.span(n)
		if from >= to || to > w.end() {
			return
		}
		block := w.Data[from-w.Offset : to-w.Offset]
		binary.LittleEndian.PutUint32(p.sum(n), uint32(xxh3.Hash(block)))
		if n%groupBlocks != 0 {
			continue
		}
		for end, hash := range recipe.Anchors(block[:min(len(block), anchorReach)]) {
			binary.LittleEndian.PutUint64(p.Records[n/groupBlocks*recordSize:], anchorKey(hash)|uint64(end-recipe.AnchorSize)<<56)
			break
		}
	}
}

// anchorKey drops the bits that are zero in every anchor's hash, and the two that depend on the fewest bytes.
func anchorKey(hash uint64) uint64 { return hash >> 2 }

// anchor returns that of a group, and where in the file it ends.
func (p Prints) anchor(group int64) (key uint64, end int64) {
	word := binary.LittleEndian.Uint64(p.Records[group*recordSize:])
	return word << 8 >> 8, group*groupBlocks*int64(p.Block) + recipe.AnchorSize + int64(word>>56)
}

// span returns where a block lies. It is empty for one past the end of the file.
func (p Prints) span(block int64) (from, to int64) {
	from = block * int64(p.Block)
	return from, min(from+int64(p.Block), p.Size)
}

func (p Prints) sum(block int64) []byte {
	return p.Records[block/groupBlocks*recordSize+8+block%groupBlocks*4:][:4]
}
