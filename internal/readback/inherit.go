package readback

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/tripwire"
)

// An earlier job's check stands for an extent of this job if all of these hold:
//
//  1. The file is the very one that was checked, or a clone of it.
//  2. The check is young enough, and found the root that the extent must have now, at the same offset.
//  3. Nobody has written to the extent since; see marks.go.

// A voucher is an earlier check of one extent.
type voucher struct {
	piece // whose at, head and tail count
	root  dataset.Hash
	part  digest.Part // nil if it is unknown
}

// vouch returns the earlier check of an extent, if one stands but for its root.
func (c *Checker) vouch(from earlier, e dataset.Extent, inPlace bool) (v voucher, ok bool) {
	r := from.published
	f, ok := c.origin(from, e.File, inPlace)
	if !ok || e.Offset%r.pieceSize != 0 || min(f.size-e.Offset, r.pieceSize) != int64(e.Size) {
		return v, false
	}
	index := int(f.piece) + int(e.Offset/r.pieceSize)
	v.piece, v.root = r.pieces[index], r.roots[index]
	if f.copied {
		v.at = from.twin.at[index]
	}
	if v.state != checked || c.History.clock.now()-v.at > c.History.Fresh/8*7 {
		return v, false
	}
	if !v.sharesPart {
		v.part, _ = r.parts.get(v.piece.part, nil)
	}
	if v.members != 0 { // it lay in a pack
		roots, ok := r.parts.get(v.members, nil)
		if !ok || v.part == nil {
			return v, false
		}
		v.root, v.part = dataset.Hash(roots[int(f.nth)*len(v.root):]), v.part[int(f.nth)*len(digest.Sum{}):][:len(digest.Sum{})]
	}
	return v, true
}

// inherit tries to pass a claimed piece on the checks of an earlier job or of the read-ahead; stamps are for the latter. Of a pack it reads the files that have none, into buf.
// It reports false if the piece must be read as usual. Each piece is tried once, so that any later check is a real one.
func (c *Checker) inherit(index int, was piece, stamps []tripwire.Stamp, buf []byte) bool {
	c.mu.Lock()
	from, u, tried := c.earlier, c.units[was.unit], c.pieces[index].tried
	c.pieces[index].tried = true
	c.mu.Unlock()
	vouch := c.readAhead(was, stamps)
	if from.published != nil {
		vouch, was.pass = func(_ int, e dataset.Extent) (voucher, bool) { return c.vouch(from, e, was.inPlace) }, 0
	}
	if vouch == nil || tried || was.replaced {
		return false
	}
	extents := slices.Collect(c.Layout.Extents(index))
	vouchers, lacking := make([]voucher, len(extents)), []int(nil)
	for nth, e := range extents {
		var ok bool
		if vouchers[nth], ok = vouch(nth, e); !ok {
			lacking = append(lacking, nth)
		}
	}
	if 2*len(lacking) > len(extents) { // a whole pack is read in batches, which is quicker
		return false
	}
	at := c.History.clock.now()
	for _, nth := range lacking {
		e := extents[nth]
		data, err := c.Disk.ReadStoredRange(e.File, 0, e.Size, buf)
		if err != nil || c.Disk.CheckCachedFile(e.File, data) != nil {
			return false
		}
		vouchers[nth] = voucher{piece{at: at}, c.ExtentRoot(e, data), digest.PartOf(int64(e.Size), 0, data)}
	}
	var roots []dataset.Hash
	var own ownHashes
	for _, v := range vouchers {
		roots, own.part, at = append(roots, v.root), append(own.part, v.part...), min(at, v.at)
	}
	if slices.ContainsFunc(vouchers, func(v voucher) bool { return v.part == nil }) {
		if own.part = nil; !u.kept {
			return false
		}
	}
	was.at, was.head, was.tail = at, vouchers[0].head, vouchers[0].tail
	if own.root = roots[0]; c.Layout.Piece(index).Pack {
		if own.root = c.JoinRoots(roots); c.History.Fresh > 0 {
			was.members = c.keepMembers(roots)
		}
	}
	return c.acceptUnread(index, was, own)
}

// keepMembers spools the roots of a pack's files, since the next job may put those in other packs.
func (c *Checker) keepMembers(roots []dataset.Hash) place {
	joined := make([]byte, 0, len(roots)*len(dataset.Hash{}))
	for i := range roots {
		joined = append(joined, roots[i][:]...)
	}
	return c.parts.put(joined)
}
