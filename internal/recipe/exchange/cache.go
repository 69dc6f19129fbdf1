package exchange

import (
	"io"
	"os"
	"sync"

	"mete/internal/dataset"
	"mete/internal/scratch"
	"mete/internal/wire"
)

// A cache keeps recipes in a ring on disk, where the newest replace the oldest. Nothing in it
// needs to last or be right: a recipe that is spoilt while it is being sent comes back as a Redo.
type cache struct {
	folder string
	room   int64

	mu      sync.Mutex
	ring    *os.File // made when first needed
	closed  bool
	head    int64 // bytes that have been through the ring
	entries map[key]entry
	// useless has, by piece and by form, the version for which that form gains nothing. For most data that is every piece.
	useless [][delta]wire.Check
}

type key struct {
	piece int
	form  form
}

// An entry is for one version of a piece. It has the whole root, since a forgery can be made to have a given wire.Check.
type entry struct {
	root dataset.Hash
	at   int64 // the head when it was written
	size int
}

func newCache(folder string, room int64, pieces int) *cache {
	return &cache{folder: folder, room: room, entries: map[key]entry{}, useless: make([][delta]wire.Check, pieces)}
}

// find returns a recipe, or nil; and whether that is the last word.
func (s *cache) find(k key, root dataset.Hash) (recipe *io.SectionReader, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.useless[k.piece][k.form-1] == wire.CheckOf(root) {
		return nil, true
	}
	e, ok := s.entries[k]
	if !ok || e.root != root || s.head-e.at > s.room*3/4 { // the rest is its time to get out
		return nil, false
	}
	return io.NewSectionReader(s.ring, e.at%s.room, int64(e.size)), true
}

// keep caches a recipe. If it is nil, or the disk will not have it, the piece is to go in another form.
func (s *cache) keep(k key, root dataset.Hash, recipe []byte) {
	e := entry{root: root}
	if ring, at := s.reserve(len(recipe)); ring != nil {
		if _, err := ring.WriteAt(recipe, at%s.room); err == nil {
			e.at, e.size = at, len(recipe)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.useless[k.piece][k.form-1] = wire.CheckOf(root); e.size > 0 {
		s.useless[k.piece][k.form-1], s.entries[k] = wire.Check{}, e
	}
}

// reserve returns no file if there is no room.
func (s *cache) reserve(size int) (ring *os.File, at int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size == 0 || int64(size) > s.room/2 || s.closed {
		return nil, 0
	}
	if s.ring == nil {
		f, err := scratch.File(s.folder)
		if err != nil {
			return nil, 0
		}
		s.ring = f
	}
	if left := s.room - s.head%s.room; left < int64(size) {
		s.head += left
	}
	s.head += int64(size)
	return s.ring, s.head - int64(size)
}

func (s *cache) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.ring != nil {
		s.ring.Close()
	}
}
