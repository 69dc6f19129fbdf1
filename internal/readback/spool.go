package readback

import (
	"encoding/binary"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"mete/internal/scratch"
)

const (
	spoolPage  = 64 << 10
	spoolPages = 2 // stay in memory, which is enough for about 100 MB of data, or 4,000 small files. Each dataset of an agent has a spool
	sizeBits   = 24
	checkBytes = 8
)

// A spool keeps the pieces' parts of the digest, which take about a kilobyte each. Those of a large copy go to a
// temporary file, so that memory does not grow with the data. A page that cannot be written stays in memory.
type spool struct {
	folder string

	writing sync.Mutex
	file    *os.File // made under writing, before any page is nil

	mu    sync.Mutex
	pages []page
}

type page struct {
	start int64
	bytes []byte // nil once it is in the file
}

// A place is the offset of a record in the spool, and its size. It is never zero.
type place uint64

func (s *spool) put(record []byte) place {
	s.mu.Lock()
	full := len(s.pages) - 1
	if full < 0 {
		s.pages = []page{{}}
	} else if last := s.pages[full]; len(last.bytes) >= spoolPage {
		s.pages = append(s.pages, page{last.start + int64(len(last.bytes)), make([]byte, 0, spoolPage+spoolPage/64)})
	} else {
		full = -1
	}
	last := &s.pages[len(s.pages)-1]
	at := place(last.start+int64(len(last.bytes)))<<sizeBits | place(len(record)+checkBytes)
	last.bytes = binary.LittleEndian.AppendUint64(append(last.bytes, record...), xxh3.HashSeed(record, uint64(at)))
	s.mu.Unlock()
	if full >= spoolPages {
		s.spill(full)
	}
	return at
}

func (s *spool) spill(n int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.file == nil {
		if s.file, _ = scratch.File(s.folder); s.file == nil {
			return
		}
	}
	s.mu.Lock()
	p := s.pages[n]
	s.mu.Unlock()
	if _, err := s.file.WriteAt(p.bytes, p.start); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pages[n].bytes = nil
	}
}

// get returns a record, in buf if it fits. It reports false if the disk has lost that.
func (s *spool) get(at place, buf []byte) (record []byte, ok bool) {
	if at == 0 {
		return nil, false
	}
	offset, size := int64(at>>sizeBits), int(at&(1<<sizeBits-1))
	s.mu.Lock()
	n, found := slices.BinarySearchFunc(s.pages, offset, func(p page, offset int64) int { return int(p.start - offset) })
	if !found {
		n--
	}
	p := s.pages[n]
	s.mu.Unlock()
	buf = slices.Grow(buf[:0], size)[:size]
	if p.bytes != nil {
		copy(buf, p.bytes[offset-p.start:])
	} else if _, err := s.file.ReadAt(buf, offset); err != nil {
		return nil, false
	}
	record = buf[:size-checkBytes]
	return record, xxh3.HashSeed(record, uint64(at)) == binary.LittleEndian.Uint64(buf[len(record):])
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
}
