package readback

import (
	"bytes"
	"context"
	"sync/atomic"

	"mete/internal/digest"
)

// The digest is made of the bytes that were accepted for each piece. It is given out only while the disk is known to hold just those.

// keepPart spools a piece's part of the digest, and works it out first if it is nil.
func (c *Checker) keepPart(index int, data []byte, part digest.Part) place {
	if part == nil {
		part = c.hashPart(index, data)
	}
	return c.parts.put(part)
}

func (c *Checker) hashPart(index int, data []byte) (part digest.Part) {
	for e := range c.Layout.Extents(index) {
		part = append(part, digest.PartOf(c.Layout.Files.Size(e.File), e.Offset, e.Of(data))...)
	}
	return part
}

// HasPart reports whether data gives the part of the digest that is on record for a piece. Unless known, the piece has none of its own.
func (c *Checker) HasPart(index int, data []byte) (same, known bool) {
	if index >= len(c.pieces) {
		return false, false
	}
	p := c.piece(index)
	part, ok := c.parts.get(p.part, nil)
	if !ok || p.sharesPart {
		return false, false
	}
	return bytes.Equal(part, c.hashPart(index, data)), true
}

// needsParts reports whether the parts of a unit are wanted: for its digest, or for that of the next job's patched file. The caller holds mu.
func (c *Checker) needsParts(unit int32) bool { return !c.units[unit].kept || c.History.Fresh > 0 }

// keep takes over the digests of a unit's files from an earlier run, if all are known. It is part of Recall.
func (c *Checker) keep(u *unit, known func(file int) (digest.Sum, bool)) {
	var sums []byte
	for e := range c.Layout.Extents(int(u.first)) {
		sum, ok := known(e.File)
		if !ok {
			return
		}
		sums = append(sums, sum[:]...)
	}
	if u.kept = true; u.end-u.first == 1 {
		c.pieces[u.first].part = c.parts.put(sums)
	} else {
		u.sum = (*digest.Sum)(sums)
	}
}

// Kept reports whether a file still has the digest that Recall took over.
func (c *Checker) Kept(file int) bool {
	first, end := c.Layout.FilePieces(file)
	c.mu.Lock()
	defer c.mu.Unlock()
	return first < min(end, len(c.pieces)) && c.units[c.pieces[first].unit].kept
}

// KeptBytes is the size of all such files.
func (c *Checker) KeptBytes() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.units {
		if u := &c.units[i]; u.kept {
			bytes += c.bytesOf(u)
		}
	}
	return bytes
}

// Digests are those of a checked copy's files. Its methods may be called concurrently.
type Digests struct{ *byFile }

// Digests reports false unless every piece is checked.
func (c *Checker) Digests(ctx context.Context) (_ Digests, ok bool) {
	d := Digests{c.newByFile()}
	var failed atomic.Bool
	c.eachUnit(ctx, func(u *unit) {
		if d.places[u.first] = c.join(u); d.places[u.first] == 0 {
			failed.Store(true)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return d, !failed.Load() && ctx.Err() == nil && c.unchecked == 0
}

var emptyDigest = digest.SumOf(nil)

// Of returns the digest of a file that digest.Covers. It reports false if the disk has lost that meanwhile.
func (d Digests) Of(file int) (_ digest.Sum, ok bool) {
	if d.layout.Files.Size(file) == 0 {
		return emptyDigest, true
	}
	return d.of(file)
}

// Whole returns the digest of the dataset, likewise.
func (d Digests) Whole() (_ digest.Sum, ok bool) {
	var failed atomic.Bool
	whole := digest.Of(d.layout.Files, func(file int) digest.Sum {
		sum, ok := d.Of(file)
		if !ok {
			failed.Store(true)
		}
		return sum
	})
	return whole, !failed.Load()
}

// join returns where the spool has the digests of a unit's files, or zero if it has lost a part.
func (c *Checker) join(u *unit) (at place) {
	c.mu.Lock()
	kept := u.sum
	c.mu.Unlock()
	if kept != nil {
		return c.parts.put(kept[:])
	} else if u.end-u.first == 1 {
		_, at = c.partOf(int(u.first), nil)
		return at
	}
	sum := digest.Join(c.Layout.Files.Size(c.Layout.Piece(int(u.first)).File), func(yield func(digest.Part) bool) {
		var part digest.Part
		for index := int(u.first); index < int(u.end); index++ {
			if at != 0 && c.piece(index).part == at {
				continue // it shares the last part
			} else if part, at = c.partOf(index, part); at == 0 || !yield(part) {
				return
			}
		}
	})
	if at == 0 {
		return 0
	}
	return c.parts.put(sum[:])
}

// partOf returns a piece's part, in buf if it fits, and its place. If the spool has lost it, that is zero, and the next pass will work it out again.
func (c *Checker) partOf(index int, buf []byte) (digest.Part, place) {
	was := c.piece(index)
	part, ok := c.parts.get(was.part, buf)
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := &c.pieces[index]; !ok && p.turn == was.turn && p.state == checked {
		c.unshare(index)
		p.part = 0
		c.units[p.unit].kept = false
		c.set(index, unchecked)
	}
	if !ok {
		return nil, 0
	}
	return part, was.part
}
