package exchange

import (
	"io"
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/protocol/step"
	"mete/internal/recipe"
	"mete/internal/wire"
)

// A form is a way to send a piece. Each asks more of the receiver than the one before.
type form uint8

const (
	raw        form = iota
	compressed      // a recipe that needs no base
	delta           // one that does
)

// compressPerCore is about the bytes a second that one core compresses. A peer spends a
// quarter of its cores on that at most, and sends the rest raw.
const compressPerCore = 64 << 20

// A peer that sends fastUplink bytes a second is better off without compression, but
// for any link that takes less than fastLink, as one between regions may.
const fastUplink, fastLink = 96 << 20, 4 << 20

// A gauge says whether some traffic has lately reached a rate.
type gauge struct {
	mu        sync.Mutex
	since     time.Time
	bytes     int
	fastUntil time.Time
}

func (g *gauge) add(bytes, fast int) {
	const part, memory = 4, 5 * time.Second // it measures over that part of a second
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := time.Now(); now.Sub(g.since) > time.Second/part {
		g.since, g.bytes = now, 0
	} else if g.bytes += bytes; g.bytes > fast/part {
		g.fastUntil = now.Add(memory)
	}
}

func (g *gauge) fast() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Now().Before(g.fastUntil)
}

type encoder struct {
	recipe.Encoder
	piece []byte
}

// Encode returns the recipe to send for a piece on a link, or nil to send it raw.
func (x *Exchange) Encode(id step.LinkID, piece int, check wire.Check) *io.SectionReader {
	l, root := x.link(id), x.root(piece)
	if l == nil {
		return nil
	}
	var r *io.SectionReader
	f, size := l.accepts(piece), x.job.Layout.Piece(piece).Size
	if wire.CheckOf(root) != check { // the piece has been dropped or replaced since it was asked for
		f = raw
	}
	for ; f > raw; f-- {
		if f == compressed && x.pace.fast() && l.pace.fast() {
			continue
		}
		if r = x.recipe(key{piece, f}, root); r != nil {
			size = int(r.Size())
			break
		}
	}
	l.sent(piece, f)
	x.pace.add(size, fastUplink)
	l.pace.add(size, fastLink)
	return r
}

// recipe takes a recipe from the cache, or makes it. It returns nil if there is none to be had.
func (x *Exchange) recipe(k key, root dataset.Hash) *io.SectionReader {
	if r, known := x.cache.find(k, root); known {
		return r
	}
	var b *base
	if k.form == delta && !x.job.Layout.Piece(k.piece).Pack {
		if b = x.bases.acquire(k.piece); b == nil {
			return nil
		}
		defer x.bases.release(b)
	}
	turn := &x.encoding[k.piece%len(x.encoding)]
	turn.Lock()
	defer turn.Unlock()
	if _, known := x.cache.find(k, root); !known {
		x.encode(k, root, b)
	}
	r, _ := x.cache.find(k, root)
	return r
}

// An unindexed base is searched only around a piece's own offset. An index costs the disk thousands of reads, and finds only bytes that have moved far.
type unindexed struct{ *base }

func (unindexed) Index() *recipe.Index { return nil }

// appended reports whether a piece reaches past the end of a base that has grown only a little. It is then most likely new.
func (b *base) appended(at dataset.Piece) bool {
	growth := b.all.layout.Files.Size(at.File) - b.size
	return at.Offset+int64(at.Size) > b.size && growth < b.size/16 && b.stayed.Load() > b.size/2
}

// stay notes that a piece has been found in its old place. The bytes before it have hardly moved.
func (b *base) stay(at dataset.Piece) {
	for end := at.Offset + int64(at.Size); ; {
		if was := b.stayed.Load(); was >= end || b.stayed.CompareAndSwap(was, end) {
			return
		}
	}
}

// Prepare makes the delta of a piece that this peer is the first to have, while its bytes are still in memory.
// last, if not nil, is what the previous version has in the piece's place. The piece is no pack.
func (x *Exchange) Prepare(piece int, root dataset.Hash, data, last []byte) {
	b := x.bases.acquire(piece)
	if b == nil {
		return
	}
	defer x.bases.release(b)
	if x.job.Layout.PieceSize() > recipe.MaxPiece {
		return
	}
	turn := &x.encoding[piece%len(x.encoding)]
	turn.Lock()
	defer turn.Unlock()
	e := x.encoders.take()
	defer x.encoders.giveBack(e)
	at, k := x.job.Layout.Piece(piece), key{piece, delta}
	if last != nil {
		var made []byte
		if x.unread != nil && provesBlocks(x.job, piece) {
			made = recipe.EncodeBlocks(data, at.Offset, last, root)
		}
		if made == nil {
			made = e.Patch(data, at.Offset, last)
		}
		if made != nil {
			b.stay(at)
			x.cache.keep(k, root, x.withProof(made, piece, root, data))
			return
		}
	}
	if !b.luck.worthTrying() {
		x.cache.keep(k, root, nil)
	} else if made, final := e.delta(data, at, b); final {
		x.cache.keep(k, root, x.withProof(made, piece, root, data))
	}
}

// delta searches a base for a piece. It reports false if that has failed, and a later try may do better.
func (e *encoder) delta(data []byte, at dataset.Piece, b *base) (made []byte, final bool) {
	var old recipe.Base = b
	if b.stayed.Load() > at.Offset || b.appended(at) {
		old = unindexed{b}
	}
	if made = e.Encode(data, at.Offset, old); made != nil {
		b.luck.hit()
	} else if b.indexing() {
		return nil, false
	} else {
		b.luck.miss()
	}
	return made, true
}

// encode caches a recipe, or the word that none is worth having, unless a later try may do better.
func (x *Exchange) encode(k key, root dataset.Hash, b *base) {
	at := x.job.Layout.Piece(k.piece)
	unmoved := b != nil && !x.hasWeakRoot(k.piece) && slices.Equal(x.inPlace(k.piece), []dataset.Hash{root})
	if b != nil && !unmoved && !b.luck.worthTrying() {
		x.cache.keep(k, root, nil)
		return
	}
	if k.form == compressed && !x.compressing.AllowN(time.Now(), at.Size) {
		return
	}
	e := x.encoders.take()
	defer x.encoders.giveBack(e)
	e.piece = slices.Grow(e.piece[:0], at.Size)[:at.Size]
	if unmoved {
		x.cache.keep(k, root, x.withProof(e.Unmoved(e.piece, at.Offset), k.piece, root, e.piece))
		return
	} else if k.form == delta && at.Pack {
		if made, read, err := x.encodePack(e, k.piece); err == nil && (made == nil || read == root) {
			x.cache.keep(k, root, x.withProof(made, k.piece, root, e.piece))
		}
		return
	} else if x.readPiece(k.piece, 0, e.piece) != nil {
		return
	}
	var made []byte
	if k.form == delta {
		var final bool
		if made, final = e.delta(e.piece, at, b); !final {
			return
		}
	} else if recipe.Compressible(e.piece) {
		made = e.Compress(e.piece)
	}
	// A rotten piece goes raw, for the receiver to complain of. Its recipe would outlive the repair.
	if made == nil || x.job.Root(k.piece, e.piece) == root {
		x.cache.keep(k, root, x.withProof(made, k.piece, root, e.piece))
	}
}
