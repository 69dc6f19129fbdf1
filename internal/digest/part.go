package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"

	"mete/internal/dataset"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3/guts"
)

// A Part is what some bytes of a file add to its digest. BLAKE3 is a tree, so a file's
// parts can be hashed in any order and on any core, and joined without the bytes.
//
// The Part of a whole file is its Sum. Any other has, with big-endian numbers:
//
//	offset (8 bytes) and length (4 bytes)
//	the bytes before the first boundary between BLAKE3's own chunks of 1,024
//	the chaining values of the largest subtrees that fit from there on, 32 bytes each
//	the bytes after the last boundary
//
// Seals hold hashes of Parts, so this format must not change.
type Part []byte

const partHead = 8 + 4

// widestStep is as much as BLAKE3 hashes in one step with the widest vectors.
const widestStep = guts.MaxSIMD * guts.ChunkSize

// SumOf returns the digest of a whole file.
func SumOf(data []byte) Sum { return finish(subtree(data, 0)) }

// subtree hashes data that starts at the given one of BLAKE3's own chunks.
func subtree(data []byte, chunk uint64) guts.Node {
	if len(data) <= widestStep {
		return guts.CompressSlice(data, &guts.IV, chunk, 0)
	}
	left := split(len(data))
	return guts.ParentNode(guts.ChainingValue(subtree(data[:left], chunk)),
		guts.ChainingValue(subtree(data[left:], chunk+uint64(left/guts.ChunkSize))), &guts.IV, 0)
}

// split returns the size of a node's left side: the largest power of two below n.
func split(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }

func finish(top guts.Node) (s Sum) {
	top.Flags |= guts.FlagRoot
	appendValue(s[:0], guts.ChainingValue(top))
	return s
}

func appendValue(b []byte, value [8]uint32) []byte {
	for _, word := range value {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}

// PartOf hashes the bytes at an offset in a file. They must be fewer than 4 GiB.
func PartOf(fileSize, offset int64, data []byte) Part {
	if offset == 0 && int64(len(data)) == fileSize {
		sum := SumOf(data)
		return sum[:]
	}
	head, tail := edges(offset, len(data))
	p := make(Part, 0, partHead+head+tail+2*bits.Len(uint(len(data)/guts.ChunkSize))*len(Sum{}))
	p = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(p, uint64(offset)), uint32(len(data)))
	p = append(p, data[:head]...)
	for first, chunks := range subtrees(offset, len(data)) {
		p = appendValue(p, guts.ChainingValue(subtree(data[int64(first)*guts.ChunkSize-offset:][:chunks*guts.ChunkSize], first)))
	}
	return append(p, data[len(data)-tail:]...)
}

// IsFor reports whether a Part has the form that PartOf gives a range of a file.
func (p Part) IsFor(fileSize, offset int64, size int) bool {
	forRange := len(p) >= partHead && int64(binary.BigEndian.Uint64(p)) == offset && int(binary.BigEndian.Uint32(p[8:])) == size
	if offset == 0 && int64(size) == fileSize {
		return len(p) == len(Sum{}) && !forRange // as in startsLongerFile
	}
	return forRange
}

// Entry is PartOf, with the hash that stands for those bytes in a seal's table. For a whole file that is its Sum.
// Otherwise it is 8 bytes of XXH3 and then 24 of the Part's SHA-256. The latter prove the bytes, but also bind
// their offset. The former do not, so a piece that has moved can still be found in an older copy.
func Entry(fileSize, offset int64, data []byte) (dataset.Hash, Part) {
	part := PartOf(fileSize, offset, data)
	if int64(len(data)) == fileSize && offset == 0 {
		return dataset.Hash(part), part
	}
	entry := sha256.Sum256(part)
	binary.BigEndian.PutUint64(entry[:], xxh3.Hash(data))
	return entry, part
}

// edges returns how many bytes at each end of a range lie in chunks that it does not fill.
func edges(offset int64, size int) (head, tail int) {
	head = min(int(-offset&(guts.ChunkSize-1)), size)
	return head, (size - head) % guts.ChunkSize
}

// subtrees yields the first chunk and the count of chunks of each largest subtree in a range.
func subtrees(offset int64, size int) iter.Seq2[uint64, uint64] {
	return func(yield func(first, chunks uint64) bool) {
		end := uint64(offset+int64(size)) / guts.ChunkSize
		for first := uint64(offset+guts.ChunkSize-1) / guts.ChunkSize; first < end; {
			chunks := uint64(1) << min(bits.TrailingZeros64(first), bits.Len64(end-first)-1)
			if !yield(first, chunks) {
				return
			}
			first += chunks
		}
	}
}

// Join returns the digest of a file, given Parts that cover it, in order. It keeps none of them.
func Join(fileSize int64, parts iter.Seq[Part]) Sum {
	j := joiner{left: fileSize}
	for p := range parts {
		if len(p) == len(Sum{}) && j.left == fileSize && !startsLongerFile(p, fileSize) {
			return Sum(p)
		}
		offset, size := int64(binary.BigEndian.Uint64(p)), int(binary.BigEndian.Uint32(p[8:]))
		head, _ := edges(offset, size)
		j.addBytes(p[partHead:][:head])
		p = p[partHead+head:]
		for _, chunks := range subtrees(offset, size) {
			var value [8]uint32
			for i := range value {
				value[i], p = binary.LittleEndian.Uint32(p), p[4:]
			}
			j.left -= int64(chunks) * guts.ChunkSize
			j.addSubtree(value, chunks)
		}
		j.addBytes(p)
	}
	return j.sum()
}

// startsLongerFile tells the Part of a file's first 20 bytes from a Sum, which is as long.
// To find a Sum that starts with those 12 bytes would take 2^96 tries.
func startsLongerFile(p Part, fileSize int64) bool {
	const size = len(Sum{}) - partHead
	return fileSize > int64(size) && binary.BigEndian.Uint64(p) == 0 && binary.BigEndian.Uint32(p[8:]) == uint32(size)
}

// A joiner builds BLAKE3's tree from left to right.
type joiner struct {
	left   int64       // bytes of the file that have yet to come
	stack  [][8]uint32 // subtrees, from the largest. The last is not merged yet, as that might give the root
	chunks uint64      // under them
	begun  []byte      // the next chunk so far
}

func (j *joiner) addBytes(b []byte) {
	j.begun, j.left = append(j.begun, b...), j.left-int64(len(b))
	if len(j.begun) == guts.ChunkSize && j.left > 0 {
		j.endChunk()
	}
}

func (j *joiner) endChunk() {
	j.addSubtree(guts.ChainingValue(subtree(j.begun, j.chunks)), 1)
	j.begun = j.begun[:0]
}

func (j *joiner) addSubtree(value [8]uint32, chunks uint64) {
	for len(j.stack) > bits.OnesCount64(j.chunks) {
		j.merge()
	}
	j.stack, j.chunks = append(j.stack, value), j.chunks+chunks
}

// merge replaces the last two subtrees with their parent.
func (j *joiner) merge() guts.Node {
	n := len(j.stack)
	parent := guts.ParentNode(j.stack[n-2], j.stack[n-1], &guts.IV, 0)
	j.stack = append(j.stack[:n-2], guts.ChainingValue(parent))
	return parent
}

func (j *joiner) sum() Sum {
	if j.chunks == 0 {
		return SumOf(j.begun)
	} else if len(j.begun) > 0 {
		j.endChunk()
	}
	var top guts.Node
	for len(j.stack) > 1 {
		top = j.merge()
	}
	return finish(top)
}
