package exchange

import (
	"io"
	"slices"
	"sync"
	"time"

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
	l := x.link(id)
	if l == nil {
		return nil
	}
	var r *io.SectionReader
	f, size := l.accepts(piece), x.job.Layout.Piece(piece).Size
	for ; f > raw; f-- {
		if f == compressed && x.pace.fast() && l.pace.fast() {
			continue
		}
		if r = x.recipe(key{piece, f}, check); r != nil {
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
func (x *Exchange) recipe(k key, check wire.Check) *io.SectionReader {
	if r, known := x.cache.find(k, check); known {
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
	if _, known := x.cache.find(k, check); !known {
		x.encode(k, check, b)
	}
	r, _ := x.cache.find(k, check)
	return r
}

// An unindexed base is searched only around a piece's own offset. An index costs the disk thousands of reads, and finds only bytes that have moved far.
type unindexed struct{ *base }

func (unindexed) Index() *recipe.Index { return nil }

// encode caches a recipe, or the word that none is worth having, unless a later try may do better.
func (x *Exchange) encode(k key, check wire.Check, b *base) {
	at := x.job.Layout.Piece(k.piece)
	unmoved := b != nil && x.unmoved(k.piece, check) != nil
	if b != nil && !unmoved && !b.luck.worthTrying() {
		x.cache.keep(k, check, nil)
		return
	}
	if k.form == compressed && !x.compressing.AllowN(time.Now(), at.Size) {
		return
	}
	e := <-x.encoders
	defer func() { x.encoders <- e }()
	e.piece = slices.Grow(e.piece[:0], at.Size)[:at.Size]
	if unmoved {
		x.cache.keep(k, check, e.Unmoved(e.piece, at.Offset))
		return
	} else if k.form == delta && at.Pack {
		if made, root, err := x.encodePack(e, k.piece); err == nil && (made == nil || wire.CheckOf(root) == check) {
			x.cache.keep(k, check, made)
		}
		return
	} else if x.readPiece(k.piece, 0, e.piece) != nil {
		return
	}
	var made []byte
	if k.form == delta {
		var old recipe.Base = b
		if stayed := x.stayed(at.File); stayed > min(at.Offset, max(b.size-int64(x.job.Layout.PieceSize()), 0)) {
			old = unindexed{b}
		}
		if made = e.Encode(e.piece, at.Offset, old); made != nil {
			b.luck.hit()
		} else if b.indexing() {
			return
		} else {
			b.luck.miss()
		}
	} else if recipe.Compressible(e.piece) {
		made = e.Compress(e.piece)
	}
	// A rotten piece goes raw, for the receiver to complain of. Its recipe would outlive the repair.
	if made == nil || wire.CheckOf(x.job.Root(k.piece, e.piece)) == check {
		x.cache.keep(k, check, made)
	}
}
