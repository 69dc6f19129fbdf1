package readback

import (
	"context"
	"sync/atomic"

	"mete/internal/digest"
)

// The digest is made of the bytes that were accepted for each piece. It is given out only while the disk is known to hold just those.

// keepPart spools a piece's part of the digest, and works it out first if it is nil.
func (c *Checker) keepPart(index int, data []byte, part digest.Part) place {
	if part == nil {
		for e := range c.Layout.Extents(index) {
			part = append(part, digest.PartOf(c.Layout.Files[e.File].Size, e.Offset, e.Of(data))...)
		}
	}
	return c.parts.put(part)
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

// Digests returns the digest of each file that digest.Covers. It reports false unless every piece is checked.
func (c *Checker) Digests(ctx context.Context) (sums []digest.Sum, ok bool) {
	sums = make([]digest.Sum, len(c.Layout.Files))
	empty := digest.Sum(digest.NewHash().Sum(nil))
	for file := range sums {
		sums[file] = empty
	}
	var failed atomic.Bool
	c.eachUnit(ctx, func(u *unit) {
		if !c.join(u, sums) {
			failed.Store(true)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return sums, !failed.Load() && ctx.Err() == nil && c.unchecked == 0
}

// join fills in the digests of a unit's files.
func (c *Checker) join(u *unit, sums []digest.Sum) (ok bool) {
	c.mu.Lock()
	kept := u.sum
	c.mu.Unlock()
	file := c.Layout.Piece(int(u.first)).File
	if kept != nil {
		sums[file] = *kept
		return true
	}
	if u.end-u.first == 1 {
		part, ok := c.partOf(int(u.first), nil)
		for e := range c.Layout.Extents(int(u.first)) {
			part = part[copy(sums[e.File][:], part):]
		}
		return ok
	}
	sums[file] = digest.Join(c.Layout.Files[file].Size, func(yield func(digest.Part) bool) {
		var part digest.Part
		var last place
		for index := int(u.first); index < int(u.end); index++ {
			at := c.piece(index).part
			if at != 0 && at == last {
				continue // it shares the last part
			}
			last = at
			if part, ok = c.partOf(index, part); !ok || !yield(part) {
				return
			}
		}
	})
	return ok
}

// partOf returns a piece's part, in buf if it fits. If the spool has lost it, the next pass will work it out again.
func (c *Checker) partOf(index int, buf []byte) (digest.Part, bool) {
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
	return part, ok
}
