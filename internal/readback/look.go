package readback

import (
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
)

// A job that patches a piece must first read what lies in its place. It makes that read through the checker, after the
// file's wire has been laid and from the disk itself. So the read is also the check of every block that the job then
// leaves alone, and only the blocks that it writes are read back.

// lookRoom bounds the bytes of the looks that wait for their pieces. The oldest goes first, and is repeated if it is needed.
const lookRoom = 64 << 20

// A Look is what the disk had in the place of a piece that has yet to be written.
type Look struct {
	// Bytes must not be changed.
	Bytes []byte

	index      int
	as         piece  // whose at, pass, head and tail are those of this read
	unguarding uint32 // the unit's, when the wire was known to be in place
	counts     bool   // the kernel watched the file, so this may serve as a check
}

// A patch is a look whose piece has been written, in these ranges only.
type patch struct {
	Look   // without its bytes
	ranges []patched

	// This node has computed one of these for the patched piece.
	root dataset.Hash
	part place
}

type patched struct {
	disk.Span        // in the file
	sum       uint64 // of the bytes that it should have
}

// Look returns what lies in the place of a piece that is no pack. It returns nil if that cannot be read, or if this job has begun to write it.
// Unless read is set, it returns only a look that has been made already.
func (c *Checker) Look(index int, read bool) *Look {
	c.mu.Lock()
	at := slices.IndexFunc(c.looks, func(l *Look) bool { return l.index == index })
	if at >= 0 {
		defer c.mu.Unlock()
		return c.looks[at]
	} else if !read || index >= len(c.pieces) || c.pieces[index].begun || c.pieces[index].present {
		c.mu.Unlock()
		return nil
	}
	u := &c.units[c.pieces[index].unit]
	c.mu.Unlock()

	l := c.look(index, u)
	c.mu.Lock()
	defer c.mu.Unlock()
	if l == nil || c.pieces[index].begun {
		return nil
	}
	c.looks = append(c.looks, l)
	c.looks = slices.Delete(c.looks, 0, max(len(c.looks)-lookRoom/c.Layout.PieceSize()-1, 0))
	return l
}

func (c *Checker) look(index int, u *unit) *Look {
	if c.readableEarly(u) {
		_ = c.lay(u, false) // or else the look does not count
	}
	c.resume()
	defer c.rest()
	c.mu.Lock()
	l := &Look{index: index, as: piece{at: c.History.clock.now(), pass: c.passes}, unguarding: u.unguardings, counts: u.guard == watched}
	c.keptIn, c.looking = c.passes, c.looking+1
	c.mu.Unlock()

	w, err := c.read(index, index+1, disk.StoredBuffer(int(c.size(index))+2*disk.DirectBlock))
	c.mu.Lock()
	c.looking--
	c.mu.Unlock()
	if err != nil {
		return nil
	}
	at := c.Layout.Piece(index)
	_, l.as.head = w.around(at.Offset)
	l.as.tail, _ = w.around(at.Offset + int64(at.Size))
	l.Bytes = c.bytesIn(w, index)
	return l
}

// Remembered is Look for a caller who needs no bytes. It reads nothing, but takes over an earlier job's check that has found
// this root in the piece's place, and returns that with the part of the digest. Both are nil if there is no such check.
func (c *Checker) Remembered(index int, root dataset.Hash) (*Look, digest.Part) {
	c.mu.Lock()
	from, p := c.earlier, c.pieces[index]
	c.mu.Unlock()
	u := &c.units[p.unit]
	if from.published == nil || p.begun || p.present || p.tried || c.hashedBySpan(index) || !c.readableEarly(u) || c.lay(u, false) != nil {
		return nil, nil
	}
	c.mu.Lock()
	l := &Look{index: index, unguarding: u.unguardings, counts: u.guard == watched}
	c.mu.Unlock()
	v, ok := c.vouch(from, c.Layout.Extent(c.Layout.Piece(index).File, index), true)
	if l.as = (piece{at: v.at, head: v.head, tail: v.tail}); !ok || !l.counts || v.root != root || v.part == nil {
		return nil, nil
	}
	return l, v.part
}

// Writing comes before each write to a piece, and reports whether that is the first. Any look that was made of it is then out of date.
func (c *Checker) Writing(index int) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index < len(c.pieces) {
		first, c.pieces[index].begun = !c.pieces[index].begun, true
		c.looks = slices.DeleteFunc(c.looks, func(l *Look) bool { return l.index == index })
		delete(c.patches, index)
	}
	return first
}

// Patched is Stored for the first write to a piece, if that has written only some ranges of the file, and data has the look's bytes everywhere else.
// This node has computed root from data.
func (c *Checker) Patched(l *Look, data []byte, root dataset.Hash, part digest.Part, ranges []disk.Span) {
	c.notePatch(patch{Look: *l, root: root}, data, ranges)
	c.Stored(l.index, data, part)
}

// PatchedUnread is Patched for data that has the piece's bytes only in those ranges. The piece is then held unread, as after InPlace.
// This node has derived part from what Remembered returned. Unless that part proves the piece's root, the pass reads the whole piece.
func (c *Checker) PatchedUnread(l *Look, data []byte, part digest.Part, ranges []disk.Span) {
	c.notePatch(patch{Look: *l, part: c.parts.put(part)}, data, ranges)
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pieces[l.index]
	if u := &c.units[p.unit]; p.present {
		c.drop(l.index)
	} else if u.guard != watched {
		c.unguard(u)
	}
	p.tried, p.unseen, c.anyUnseen = true, true, true
	c.set(l.index, unchecked)
	c.setPresent(l.index, true)
}

func (c *Checker) notePatch(p patch, data []byte, ranges []disk.Span) {
	at, block := c.Layout.Piece(p.index), int64(disk.DirectBlock)
	worth := p.counts && !c.hashedBySpan(p.index)
	p.Bytes = nil
	// A write to a block that the piece shares must be seen from both sides, as only the check of the whole piece does.
	from, to := (at.Offset+block-1)/block*block, (at.Offset+int64(at.Size))/block*block
	for _, r := range ranges {
		r = disk.Span{From: r.From / block * block, To: (r.To + block - 1) / block * block}
		if worth = worth && from <= r.From && r.To <= to; worth {
			p.ranges = append(p.ranges, patched{r, xxh3.HashSeed(data[r.From-at.Offset:r.To-at.Offset], c.seed)})
		}
	}
	// A disk takes about as long for each request as for 64 KiB.
	if worth && len(ranges) <= at.Size>>16+1 {
		c.mu.Lock()
		c.patches[p.index] = p
		c.mu.Unlock()
	}
}

// checkPatch tries to pass a claimed piece on its look, by reading only what has been written since, into buf.
// It reports false if the piece must be read as usual. Each piece is tried once.
func (c *Checker) checkPatch(index int, was piece, buf []byte, bytes *int64) bool {
	c.mu.Lock()
	p, ok := c.patches[index]
	ok = ok && was.present && (was.part != 0 || p.part != 0) && !was.replaced && p.unguarding == c.units[was.unit].unguardings &&
		(p.as.pass == c.passes || c.History.clock.now()-p.as.at < c.History.Fresh/8*7)
	if was.present {
		delete(c.patches, index)
	}
	c.mu.Unlock()
	if _, synced := c.Disk.SyncedRoot(index); !ok || !synced {
		return false
	}
	file := c.Layout.Piece(index).File
	for _, r := range p.ranges {
		data, err := c.Disk.ReadStoredRange(file, r.From, int(r.To-r.From), buf)
		if *bytes += r.To - r.From; err != nil || xxh3.HashSeed(data, c.seed) != r.sum || disk.CheckCached(disk.OS, c.Disk.Path(file), r.From, data) != nil {
			return false
		}
	}
	was.at, was.pass, was.head, was.tail = p.as.at, p.as.pass, p.as.head, p.as.tail
	own := ownHashes{root: p.root}
	if part, ok := c.parts.get(p.part, nil); ok {
		own.part, was.part = part, p.part
	}
	return c.acceptUnread(index, was, own)
}
