package audit

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// A Dataset is random bytes: one file, or a tree.
type Dataset struct {
	Bytes     []byte // of all its files, in order
	ChunkSize int
	Steady    int     // in a tree, the chunks of the first files, which no version changes
	files     []*file // in the order of their names
	release   int     // how many versions came before it
}

type file struct {
	name       string // "" unless it is in a tree
	firstChunk int
	bytes      []byte

	sha256, md5, crc32c, gitSHA1 func() []byte

	uploading sync.Once
	uploaded  upload
}

func newFile(name string, firstChunk int, bytes []byte) *file {
	sum := func(h hash.Hash, prefix string) func() []byte {
		return sync.OnceValue(func() []byte {
			h.Write([]byte(prefix))
			h.Write(bytes)
			return h.Sum(nil)
		})
	}
	return &file{name: name, firstChunk: firstChunk, bytes: bytes, sha256: sum(sha256.New(), ""), md5: sum(md5.New(), ""),
		crc32c: sum(crc32.New(crc32.MakeTable(crc32.Castagnoli)), ""), gitSHA1: sum(sha1.New(), fmt.Sprintf("blob %d\x00", len(bytes)))}
}

// NewDataset makes the same bytes for the same seed. Its last chunk is short.
func NewDataset(seed uint64, chunks, chunkSize int) Dataset {
	return newTree(seed, chunkSize, map[string]int{"": chunks*chunkSize - chunkSize/3})
}

// newTree makes files of the given sizes. The first half of them are steady.
func newTree(seed uint64, chunkSize int, sizes map[string]int) Dataset {
	total := 0
	for _, size := range sizes {
		total += size
	}
	d := Dataset{Bytes: make([]byte, total), ChunkSize: chunkSize}
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(d.Bytes)
	rest := d.Bytes
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		d.files = append(d.files, newFile(name, d.Chunks(), rest[:sizes[name]]))
		rest = rest[sizes[name]:]
	}
	d.Steady = d.files[len(d.files)/2].firstChunk
	return d
}

// dataset makes the night's data. Only a tree of two files has exactly its Chunks.
func (n Night) dataset(seed uint64) Dataset {
	if n.Shape == "" && n.Week == nil {
		return NewDataset(seed, n.Chunks, n.ChunkSize)
	}
	d, size := dice{rand.New(rand.NewPCG(seed, 10))}, n.ChunkSize
	sizes := map[string]int{"archive": n.Chunks / 2 * size, "news": (n.Chunks-n.Chunks/2)*size - size/3}
	small := 0
	switch n.Shape {
	case smallFiles:
		small, sizes["archive"], sizes["news"] = n.Chunks/2, 1+d.IntN(n.Chunks*size/4), 1+d.IntN(n.Chunks*size/16)
	case largeFiles:
		small, sizes["archive"] = 20, sizes["archive"]+d.IntN(size)
	}
	for i := range small {
		name := fmt.Sprintf(pick(d, "f%d", "f%d.txt", "f %d", "é%d", "f%d+&=%%", ".f%d"), i)
		folder := pick(d, "b", "b/c", "b-c", "b/c/d e", fmt.Sprint("m", d.IntN(20)), "z")
		sizes[folder+"/"+name] = pick(d, 0, 1, size, size+1, d.IntN(size), d.IntN(size), d.IntN(2*size), d.IntN(5*size))
	}
	return newTree(seed, size, sizes)
}

// next returns a tree's next version, in which the files that are not steady have other bytes.
func (d Dataset) next() Dataset { return d.changedFrom(d.Steady) }

// forged returns the same files, with other bytes in all.
func (d Dataset) forged() Dataset { return d.changedFrom(0) }

func (d Dataset) changedFrom(chunk int) Dataset {
	random := rand.NewChaCha8(sha256.Sum256(d.Bytes))
	d.release++
	d.Bytes, d.files = slices.Clone(d.Bytes), slices.Clone(d.files)
	rest := d.Bytes
	for i, f := range d.files {
		d.files[i], rest = newFile(f.name, f.firstChunk, rest[:len(f.bytes)]), rest[len(f.bytes):]
		if f.firstChunk >= chunk && len(f.bytes) > 0 {
			random.Read(d.files[i].bytes[1:])
			d.files[i].bytes[0]++ // so that even a file of one byte differs from all its last versions
		}
	}
	return d
}

// Chunks counts short ones too.
func (d Dataset) Chunks() int {
	if len(d.files) == 0 {
		return 0
	}
	last := d.files[len(d.files)-1]
	return last.firstChunk + (len(last.bytes)+d.ChunkSize-1)/d.ChunkSize
}

// SHA256 is in hex.
func (d Dataset) SHA256() string { return fmt.Sprintf("%x", sha256.Sum256(d.Bytes)) }

func (d Dataset) isTree() bool { return d.files[0].name != "" }

const sealName = ".mete.seal"

// withSeal lists all that the vault holds, in the order of their names.
func (d Dataset) withSeal(seal []byte) []*file {
	switch f := newFile(sealName, d.Chunks(), seal); {
	case seal == nil:
		return d.files
	case d.isTree():
		return append([]*file{f}, d.files...)
	default:
		return []*file{d.files[0], f}
	}
}
