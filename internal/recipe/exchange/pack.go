package exchange

// The delta of a pack leaves out the files that have not changed, so neither side need read those.
// It is packDelta, a byte that says which of two forms follows, and then the changed files, end to end:
// as they are, or as a recipe whose base is their previous versions.

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/recipe"
)

const (
	packDelta         = 0xff // no recipe begins so
	asTheyAre, asDiff = 0, 1
)

// A splitPack has the extents of a pack, by whether their files have changed.
type splitPack struct {
	changed []dataset.Extent
	size    int // of those

	// absent has the unchanged ones whose roots are not known, and unread the roots of the others, by their place in the pack.
	absent []dataset.Extent
	unread []dataset.Hash
}

func (x *Exchange) split(piece int) (p splitPack) {
	known := x.inPlace(piece)
	for nth, e := range slices.Collect(x.job.Layout.Extents(piece)) {
		p.unread = append(p.unread, dataset.Hash{})
		if _, same := x.bases.previous(e.File); !same {
			p.changed, p.size = append(p.changed, e), p.size+e.Size
		} else if known != nil && known[nth] != (dataset.Hash{}) {
			p.unread[nth] = known[nth]
		} else {
			p.absent = append(p.absent, e)
		}
	}
	return p
}

// encodePack returns the delta of a pack, or nil if that gains nothing, and the root of what it has read.
func (x *Exchange) encodePack(e *encoder, piece int) (delta []byte, root dataset.Hash, err error) {
	p := x.split(piece)
	b := x.bases.ofPack(p.changed)
	if b == nil && p.size == len(e.piece) {
		return nil, root, nil
	}
	for _, part := range slices.Concat(p.changed, p.absent) {
		if err := x.readPiece(piece, part.At, part.Of(e.piece)); err != nil {
			return nil, root, err
		}
	}
	changed := make([]byte, 0, p.size)
	for _, part := range p.changed {
		changed = append(changed, part.Of(e.piece)...)
	}
	var diff []byte
	if b != nil {
		diff = e.Encode(changed, 0, b)
	}
	if diff == nil && p.size < len(e.piece) && recipe.Compressible(changed) {
		diff = e.Compress(changed)
	}
	if delta = slices.Concat([]byte{packDelta, asDiff}, diff); diff == nil {
		delta = slices.Concat([]byte{packDelta, asTheyAre}, changed)
	}
	if len(delta) >= len(e.piece) {
		return nil, root, nil
	}
	return delta, job.JoinRoots(x.job.RootsBeside(piece, e.piece, p.unread)), nil
}

// decodePack fills the decoder's piece, but for the extents that are in place. It returns the roots of those, and how many bytes are from the previous version.
func (x *Exchange) decodePack(d *decoder, piece int, delta []byte) (unread []dataset.Hash, copied int, err error) {
	p := x.split(piece)
	if len(delta) < 2 || delta[0] != packDelta || len(p.absent) > 0 && x.bases.isRetired() {
		return nil, 0, recipe.ErrMalformed
	}
	changed := delta[2:]
	if delta[1] == asDiff {
		var old io.ReaderAt
		if recipe.UsesBase(changed) {
			if b := x.bases.ofPack(p.changed); b != nil {
				old = b
			}
		}
		changed = make([]byte, p.size)
		copied, err = d.Decode(changed, delta[2:], old)
	}
	if err != nil || len(changed) != p.size {
		return nil, 0, recipe.ErrMalformed
	}
	for _, e := range p.changed {
		changed = changed[copy(e.Of(d.piece), changed):]
	}
	if x.bases.readPrevious(p.absent, d.piece); len(p.changed)+len(p.absent) == len(p.unread) {
		p.unread = nil
	}
	return p.unread, copied + len(d.piece) - p.size, nil
}

// ofPack returns the previous versions of some files of a pack, end to end and in memory, or nil if they have none. It serves one recipe.
func (all *bases) ofPack(changed []dataset.Extent) *base {
	var olds []dataset.Extent
	total := 0
	for _, e := range changed {
		if size, _ := all.previous(e.File); size > 0 {
			e.At, e.Size = total, int(min(size, 2*int64(e.Size))) // a file that has shrunk must not push the others out of reach
			olds, total = append(olds, e), total+e.Size
		}
	}
	if total == 0 || all.isRetired() {
		return nil
	}
	data := make([]byte, total)
	all.readPrevious(olds, data)
	return &base{File: inMemory{bytes.NewReader(data)}, size: int64(total), all: all, file: olds[0].File, pack: true}
}

func (all *bases) isRetired() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.retired
}

// filesPerReader shares out a pack's files, since the link that brought its recipe waits for them.
const filesPerReader = 8

// readPrevious puts the beginnings of some files' previous versions in their extents of data.
func (all *bases) readPrevious(extents []dataset.Extent, data []byte) {
	var readers sync.WaitGroup
	for some := range slices.Chunk(extents, filesPerReader) {
		readers.Go(func() {
			for _, e := range some {
				clear(e.Of(data)) // what is missing only fails the recipe, as any wrong base does
				if f, _, err := all.opener(e.File); err == nil {
					f.ReadAt(e.Of(data), 0)
					f.Close()
				}
			}
		})
	}
	readers.Wait()
}

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }
