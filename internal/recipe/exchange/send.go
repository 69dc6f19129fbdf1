package exchange

import (
	"io"
	"slices"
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
	now := time.Now()
	best, fast := l.accepts(piece, now)
	for f := best; f > raw; f-- {
		if f == compressed && fast {
			break
		}
		if r := x.recipe(key{piece, f}, check); r != nil {
			l.sent(piece, f, int(r.Size()), now)
			return r
		}
	}
	l.sent(piece, raw, x.job.Layout.Piece(piece).Size, now)
	return nil
}

// recipe takes a recipe from the shelf, or makes it. It returns nil if there is none to be had.
func (x *Exchange) recipe(k key, check wire.Check) *io.SectionReader {
	if r, known := x.shelf.find(k, check); known {
		return r
	}
	var b *base
	if k.form == delta {
		if b = x.bases.acquire(x.job.Layout.Piece(k.piece).File); b == nil {
			return nil
		}
		defer x.bases.release(b)
	}
	turn := &x.encoding[k.piece%len(x.encoding)]
	turn.Lock()
	defer turn.Unlock()
	if _, known := x.shelf.find(k, check); !known {
		x.encode(k, check, b)
	}
	r, _ := x.shelf.find(k, check)
	return r
}

// encode shelves a recipe, or the word that none is worth having, unless a later try may do better.
func (x *Exchange) encode(k key, check wire.Check, b *base) {
	at := x.job.Layout.Piece(k.piece)
	if k.form == delta && !b.luck.worthTrying() {
		x.shelf.keep(k, check, nil)
		return
	}
	if k.form == compressed && !x.compressing.AllowN(time.Now(), at.Size) {
		return
	}
	e := <-x.encoders
	defer func() { x.encoders <- e }()
	e.piece = slices.Grow(e.piece[:0], at.Size)[:at.Size]
	if x.readPiece(k.piece, e.piece) != nil {
		return
	}
	var made []byte
	if k.form == delta {
		if made = e.Encode(e.piece, at.Offset, b); made != nil {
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
		x.shelf.keep(k, check, made)
	}
}
