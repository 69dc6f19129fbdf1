package exchange

import (
	"io"
	"os"
	"sync"

	"mete/internal/wire"
)

// A shelf keeps recipes in a file with no name. Nothing on it needs to last or be right:
// a recipe that is spoilt while it is being sent comes back as a Redo.
//
// Most pieces of a changed file have only moved, and their recipes are a few bytes. Those have a ring
// of their own, with room for all, so that they are still there for a peer that comes hours late.
type shelf struct {
	folder string
	brief  int // the longest recipe in the first ring
	pieces int

	mu      sync.Mutex
	file    *os.File // made when first needed
	closed  bool
	rings   [2]ring
	entries [delta + 1][]entry // by form and piece; made when first needed
}

// A ring is a part of the file in which the newest recipes replace the oldest.
type ring struct {
	start, room int64
	head        int64 // bytes that have been through it
}

func (r *ring) place(head int64) int64 { return r.start + head%r.room }

type key struct {
	piece int
	form  form
}

// An entry is for one version of a piece, so that a forgery's recipe does not outlive it.
type entry struct {
	check wire.Check
	at    int64 // the head when it was written
	size  int32 // 0 says that this form gains nothing
	known bool
}

func newShelf(folder string, room int64, pieces int) *shelf {
	first := room / 4
	return &shelf{folder: folder, brief: int(first / 2 / int64(max(pieces, 1))), pieces: pieces,
		rings: [2]ring{{room: first}, {start: first, room: room - first}}}
}

func (s *shelf) ringFor(size int) *ring {
	if size <= s.brief {
		return &s.rings[0]
	}
	return &s.rings[1]
}

// find returns a recipe, or nil; and whether that is the last word.
func (s *shelf) find(k key, check wire.Check) (recipe *io.SectionReader, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var e entry
	if s.entries[k.form] != nil {
		e = s.entries[k.form][k.piece]
	}
	r := s.ringFor(int(e.size))
	switch {
	case !e.known || e.check != check:
		return nil, false
	case e.size == 0:
		return nil, true
	case r.head-e.at > r.room*3/4: // the rest is its time to get out
		return nil, false
	}
	return io.NewSectionReader(s.file, r.place(e.at), int64(e.size)), true
}

// keep shelves a recipe. If it is nil, or the disk will not have it, the piece is to go in another form.
func (s *shelf) keep(k key, check wire.Check, recipe []byte) {
	e := entry{check: check, known: true}
	if file, at := s.reserve(len(recipe)); file != nil {
		if _, err := file.WriteAt(recipe, s.ringFor(len(recipe)).place(at)); err == nil {
			e.at, e.size = at, int32(len(recipe))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[k.form] == nil {
		s.entries[k.form] = make([]entry, s.pieces)
	}
	s.entries[k.form][k.piece] = e
}

// reserve returns no file if there is no room.
func (s *shelf) reserve(size int) (file *os.File, at int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.ringFor(size)
	if size == 0 || int64(size) > r.room/2 || s.closed {
		return nil, 0
	}
	if s.file == nil {
		f, err := os.CreateTemp(s.folder, "recipes-*.tmp")
		if err != nil {
			return nil, 0
		}
		os.Remove(f.Name())
		s.file = f
	}
	if left := r.room - r.head%r.room; left < int64(size) {
		r.head += left
	}
	r.head += int64(size)
	return s.file, r.head - int64(size)
}

func (s *shelf) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.file != nil {
		s.file.Close()
	}
}
