package exchange

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/recipe"
)

const (
	maxOpen    = 64      // bases that stay open while unused
	maxAnchors = 1 << 18 // in all indexes, if the old files are as large as the new
	// With anchors this far apart, a cloud disk takes a tenth as long for the index as for the whole base. Each piece still needs two.
	cheapStride = 448 << 10
	// indexWait is how long pieces wait for an index. After that they go without, until it is ready.
	indexWait = time.Second
	// retiredFor is how long a peer that is done can still make recipes for those that are not.
	retiredFor = time.Minute
)

// bases are the previous versions of the job's files.
type bases struct {
	ctx      context.Context
	layout   *dataset.Layout
	opener   func(file int) (File, int64, error)
	previous func(file int) (size int64, same bool)
	places   func(file int, offset int64, size int) []int64
	edited   []int
	stride   int64 // between anchors

	mu      sync.Mutex
	files   map[int]*base // nil for a file that has none
	open    int
	retired bool
	closing *time.Timer
}

// A base is a recipe.Base. It may be used between acquire and release.
type base struct {
	File   // nil while it is closed
	size   int64
	users  int
	luck   streak
	shifts recipe.Shifts
	stayed atomic.Int64 // see stay
	pack   bool         // see ofPack

	all      *bases
	file     int
	deadline time.Time     // for waiting on the index
	indexed  chan struct{} // nil until the index is asked for
	index    *recipe.Index
}

func newBases(ctx context.Context, cfg Config) *bases {
	l := cfg.Job.Layout
	return &bases{ctx: ctx, layout: l, opener: cfg.OpenBase, previous: cfg.Previous, places: cfg.Places, edited: cfg.Edited, files: map[int]*base{},
		stride: max(int64(max(l.PieceSize()/8, min(l.PieceSize()-cheapStride, cheapStride))), l.Bytes()/maxAnchors, recipe.SampleSize)}
}

// acquire returns nil if a piece, which is no pack, has no base.
func (all *bases) acquire(piece int) *base {
	file := all.layout.Piece(piece).File
	all.mu.Lock()
	defer all.mu.Unlock()
	b, known := all.files[file]
	if b == nil || b.File == nil {
		if known && b == nil || all.retired || all.layout.Files.At(file).Seal {
			return nil
		}
		f, size, err := all.opener(file)
		if err != nil {
			if errors.Is(err, fs.ErrNotExist) {
				all.files[file] = nil
			}
			return nil
		}
		if b == nil {
			b = &base{all: all, file: file, size: size}
		}
		b.File, all.files[file] = f, b
		all.open++
	}
	b.users++
	return b
}

func (all *bases) release(b *base) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if b.users--; b.users == 0 && !b.pack && (all.open > maxOpen || all.files == nil) {
		all.shut(b)
	}
}

func (all *bases) shut(b *base) {
	b.Close()
	b.File = nil
	all.open--
}

func (all *bases) retire() {
	// After a small change, the reader of a piece may be done before anybody has asked for it.
	for _, file := range all.edited[:min(len(all.edited), maxOpen)] {
		if piece, _ := all.layout.FilePieces(file); !all.layout.Packed(file) {
			if b := all.acquire(piece); b != nil {
				all.release(b)
			}
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.retired {
		all.retired, all.closing = true, time.AfterFunc(retiredFor, all.close)
	}
}

// CloseBases gives up the previous version's files at once, since the disk needs the room of those that are deleted. No more deltas are made from them.
func (x *Exchange) CloseBases() { x.bases.close() }

// close leaves the bases that are in use to their last release.
func (all *bases) close() {
	all.mu.Lock()
	for _, b := range all.files {
		if b != nil && b.File != nil && b.users == 0 {
			all.shut(b)
		}
	}
	if all.closing != nil {
		all.closing.Stop()
	}
	all.files, all.retired = nil, true
	all.mu.Unlock()
}

func (b *base) Size() int64 { return b.size }

func (b *base) Places(offset int64, size int) []int64 {
	if b.pack || b.all.places == nil {
		return nil
	}
	return b.all.places(b.file, offset, size)
}

func (b *base) Shifts() *recipe.Shifts { return &b.shifts }

// Index begins the index when it is first asked for, so a file that has not changed is never sampled.
func (b *base) Index() *recipe.Index {
	all := b.all
	all.mu.Lock()
	if b.indexed == nil {
		b.indexed, b.deadline = make(chan struct{}), time.Now().Add(indexWait)
		b.users++
		// A file that has shrunk gets no more anchors than its new size is worth.
		stride := max(all.stride, b.size/(2*all.layout.Files.Size(b.file)/all.stride+16))
		go func() {
			defer all.release(b)
			b.index = recipe.NewIndex(all.ctx, b, b.size, stride)
			close(b.indexed)
		}()
	}
	all.mu.Unlock()
	select {
	case <-b.indexed:
	case <-time.After(time.Until(b.deadline)):
		if b.indexing() {
			return nil
		}
	}
	return b.index
}

// indexing reports whether the index has been begun, and is not ready.
func (b *base) indexing() bool {
	b.all.mu.Lock()
	defer b.all.mu.Unlock()
	select {
	case <-b.indexed:
		return false
	default:
		return b.indexed != nil
	}
}

// A streak spares the search of a base that has nothing to give, such as an index that was
// rebuilt. After a few misses in a row only some pieces are tried, until one hits.
type streak struct {
	mu           sync.Mutex
	misses, skip int
}

func (s *streak) worthTrying() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.skip = max(s.skip-1, -1)
	return s.skip < 0
}

func (s *streak) hit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.misses, s.skip = 0, 0
}

func (s *streak) miss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.misses++
	s.skip = min(max(s.misses-8, 0)*2, 64)
}
