package sorted

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"mete/internal/scratch"
)

// spillFrom is how many bytes of pages a cache encodes before it uses its file.
const spillFrom = 1 << 20

// NewCache returns an empty Map that keeps most of its pages in a temporary file in some folder. If a page cannot be read
// back, its entries are lost, so it is only for what can be worked out again. The file goes when the Map is collected.
func NewCache[V any](format Format[V], folder string) *Map[V] {
	m := NewMap(format)
	m.spill = &spill{file: sync.OnceValues(func() (*os.File, error) { return scratch.File(folder) })}
	return m
}

// A spill is a cache's file. A nil one keeps everything in memory.
type spill struct {
	file func() (*os.File, error)
	size atomic.Int64
}

// A blob is an encoded page, in memory or in a spill.
type blob struct {
	bytes  []byte
	offset int64
	size   uint32 // 0 unless it is in the spill
	sum    uint32
}

// keep returns a copy of some bytes.
func (s *spill) keep(encoded []byte) blob {
	if s != nil && len(encoded) > 0 {
		if offset := s.size.Add(int64(len(encoded))) - int64(len(encoded)) - spillFrom; offset >= 0 && s.write(encoded, offset) == nil {
			return blob{offset: offset, size: uint32(len(encoded)), sum: uint32(xxh3.Hash(encoded))}
		}
	}
	return blob{bytes: bytes.Clone(encoded)}
}

func (s *spill) write(encoded []byte, offset int64) error {
	f, err := s.file()
	if err == nil {
		_, err = f.WriteAt(encoded, offset)
	}
	return err
}

func (s *spill) load(b blob) []byte {
	if b.size == 0 {
		return b.bytes
	}
	f, _ := s.file() // which keep has opened
	encoded := make([]byte, b.size)
	if _, err := f.ReadAt(encoded, b.offset); err != nil || uint32(xxh3.Hash(encoded)) != b.sum {
		return nil
	}
	return encoded
}
