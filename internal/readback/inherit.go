package readback

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// An earlier job's check stands for an extent of this job if all of these hold:
//
//  1. The file is the very one that was checked, or the twin's clone of it.
//  2. The check is young enough, and found the root that the extent must have now, at the same offset.
//  3. Nobody has written to the extent since. Either the whole file is untouched, or it comes from
//     the twin, has been watched since this job began, and this job has left the piece in place.

// A voucher is an earlier check of one extent.
type voucher struct {
	piece // whose at, head and tail count
	root  dataset.Hash
	part  digest.Part // nil if it is unknown
}

// vouch returns the earlier check of an extent, if one stands but for its root.
func (c *Checker) vouch(fsys disk.FS, from earlier, e dataset.Extent, inPlace bool) (v voucher, ok bool) {
	info, err := fsys.Stat(c.Disk.Path(e.File))
	if err != nil {
		return v, false
	}
	r := from.published
	f, inTwin := from.twin.find(info)
	if !inTwin {
		if f, ok = r.find(info); !ok || f.stamp.Modified != info.Modified {
			return v, false
		}
	}
	if !(inTwin && inPlace) && !c.untouched(e.File, tripwire.StampFrom(info)) {
		return v, false
	} else if e.Offset%r.pieceSize != 0 || min(f.stamp.Size-e.Offset, r.pieceSize) != int64(e.Size) {
		return v, false
	}
	index := int(f.piece) + int(e.Offset/r.pieceSize)
	v.piece, v.root = r.pieces[index], r.roots[index]
	if inTwin && from.twin.at != nil {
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

// inherit tries to pass a claimed piece on earlier checks. Of a pack it reads the files that have none, into buf.
// It reports false if the piece must be read as usual. Each piece is tried once, so that any later check is a real one.
func (c *Checker) inherit(index int, was piece, buf []byte) bool {
	c.mu.Lock()
	from, u, tried := c.earlier, c.units[was.unit], c.pieces[index].tried
	c.pieces[index].tried = true
	c.mu.Unlock()
	if from.published == nil || tried || was.replaced {
		return false
	}
	want, _ := c.Disk.SyncedRoot(index) // no voucher has the zero root
	fsys, release := disk.Keeping(disk.OS)
	defer release()
	extents := slices.Collect(c.Layout.Extents(index))
	vouchers, lacking := make([]voucher, len(extents)), []int(nil)
	for nth, e := range extents {
		var ok bool
		if vouchers[nth], ok = c.vouch(fsys, from, e, was.inPlace && u.watchedFromStart); !ok {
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
	var part digest.Part
	for _, v := range vouchers {
		roots, part, at = append(roots, v.root), append(part, v.part...), min(at, v.at)
	}
	pack, whole := c.Layout.Piece(index).Pack, !slices.ContainsFunc(vouchers, func(v voucher) bool { return v.part == nil })
	if pack && c.JoinRoots(roots) != want || !pack && roots[0] != want || !whole && !u.kept {
		return false
	}
	if was.part == 0 && whole {
		was.part = c.parts.put(part)
	}
	if was.at, was.head, was.tail = at, vouchers[0].head, vouchers[0].tail; pack {
		was.members = c.keepMembers(roots)
	}
	return c.acceptInherited(index, was)
}

// acceptInherited marks a piece as checked, unless it has changed since it was claimed, or a neighbour's write has changed its edge.
func (c *Checker) acceptInherited(index int, as piece) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pieces[index]
	if p.turn != as.turn || c.earlier.published == nil || p.seenHead != 0 && p.seenHead != as.head || p.seenTail != 0 && p.seenTail != as.tail {
		return false
	}
	p.part, p.members, p.at, p.head, p.tail = as.part, as.members, as.at, as.head, as.tail
	c.set(index, checked)
	return true
}

// keepMembers spools the roots of a pack's files, since the next job may put those in other packs.
func (c *Checker) keepMembers(roots []dataset.Hash) place {
	joined := make([]byte, 0, len(roots)*len(dataset.Hash{}))
	for i := range roots {
		joined = append(joined, roots[i][:]...)
	}
	return c.parts.put(joined)
}

// watchTwinFiles lays a wire on each large file that comes from the twin, before this job's own writes can hide another program's.
func (c *Checker) watchTwinFiles() {
	for i := 0; i < len(c.units) && c.earlier.twin != nil; i++ {
		if u := &c.units[i]; u.absent > 0 && c.readableEarly(u) {
			info, _ := disk.OS.Stat(c.path(u))
			if _, ok := c.earlier.twin.find(info); ok && c.lay(u, false) == nil {
				u.watchedFromStart = u.guard == watched
			}
		}
	}
}
