package exchange

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/recipe"
)

const (
	maxOpen    = 64      // bases that stay open while unused
	maxAnchors = 1 << 18 // in all indexes, if last night's files are as large as tonight's
	// A peer that is done can make recipes for slower ones until it has sent none for retiredIdle.
	retiredIdle, retiredFor = time.Minute, time.Hour
)

// bases are last night's versions of tonight's files.
type bases struct {
	ctx    context.Context
	layout *dataset.Layout
	opener func(name string) (File, int64, error)
	stride int64 // between anchors

	mu      sync.Mutex
	files   map[int]*base // nil for a file that has none
	open    int
	retired bool
	closing *time.Timer
	latest  time.Time // for closing
}

// A base is a recipe.Base. It may be used between acquire and release.
type base struct {
	File  // nil while it is closed
	size  int64
	users int
	luck  streak

	index   *recipe.Index
	filling bool // has begun
}

func newBases(ctx context.Context, l *dataset.Layout, open func(string) (File, int64, error)) *bases {
	return &bases{ctx: ctx, layout: l, opener: open, files: map[int]*base{},
		stride: max(int64(l.PieceSize()/8), l.Bytes()/maxAnchors, recipe.SampleSize)}
}

// acquire returns nil if a file has no base.
func (all *bases) acquire(file int) *base {
	all.mu.Lock()
	defer all.mu.Unlock()
	b, known := all.files[file]
	if b == nil || b.File == nil {
		if known && b == nil || all.retired || all.layout.Files[file].Seal {
			return nil
		}
		f, size, err := all.opener(all.layout.Files[file].Name)
		if err != nil {
			if errors.Is(err, fs.ErrNotExist) {
				all.files[file] = nil
			}
			return nil
		}
		if b == nil {
			// A file that has shrunk gets no more anchors than its new size is worth.
			stride := max(all.stride, size/(2*all.layout.Files[file].Size/all.stride+16))
			b = &base{size: size}
			b.index = recipe.NewIndex(b, size, stride)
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
	if b.users--; b.users == 0 && (all.open > maxOpen || all.files == nil) {
		all.shut(b)
	}
}

func (all *bases) shut(b *base) {
	b.Close()
	b.File = nil
	all.open--
}

func (all *bases) retire(changed []int) {
	// A slower peer may yet ask for what nobody has so far.
	slices.SortFunc(changed, func(a, b int) int { return cmp.Compare(all.layout.Files[b].Size, all.layout.Files[a].Size) })
	for _, file := range changed[:min(len(changed), maxOpen)] {
		if b := all.acquire(file); b != nil {
			defer all.release(b)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.retired {
		all.retired, all.closing, all.latest = true, time.AfterFunc(retiredIdle, all.close), time.Now().Add(retiredFor)
	}
}

// needed follows the sending of a delta.
func (all *bases) needed() {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.retired && all.files != nil {
		all.closing.Reset(min(retiredIdle, time.Until(all.latest)))
	}
}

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

func (b *base) Index() *recipe.Index { return b.index }

// fill completes a base's index in the background if that would pay.
func (all *bases) fill(b *base) {
	wanting := b.index.Wanting()
	all.mu.Lock()
	defer all.mu.Unlock()
	if wanting && !b.filling {
		b.filling, b.users = true, b.users+1
		go func() {
			defer all.release(b)
			b.index.Fill(all.ctx)
		}()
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
