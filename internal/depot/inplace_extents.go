package depot

// A job's files may start as those of the last copy, so many extents are right before the job has read a byte.
// The import says which root each should have. That is only a claim, which spares a read and a write:
// a piece that rests on it is not called saved, and is not published, until the disk has given it back with its root.

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

// InPlace has, by piece, the roots of what an import has left in the places of the pieces that a job lacks.
type InPlace map[int]MemberRoots

// Expect takes over what is in place. Call it before any piece is written.
func (d *Depot) Expect(p InPlace) {
	size := 0
	for _, roots := range p {
		size += len(roots)
	}
	all := make(MemberRoots, 0, size) // apart, they would keep the import's half-empty spans of the heap alive
	for piece, roots := range p {
		all = append(all, roots...)
		p[piece] = all[len(all)-len(roots) : len(all) : len(all)]
	}
	d.inPlace = p
}

// InPlace returns the root that each extent of a piece should have as it lies on the disk, with zeros where
// that is unknown. It returns nil if none is known.
func (d *Depot) InPlace(piece int) []dataset.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	claimed := d.inPlace[piece]
	if claimed == nil || slices.ContainsFunc(d.partials[piece], func(p partial) bool { return p.members == "" }) { // those may lie over it
		return nil
	}
	roots := make([]dataset.Hash, len(claimed)/d.job.RootSize())
	for nth := range roots {
		roots[nth] = claimed.Root(d.job, nth)
	}
	return roots
}

// Patching lets the parts of a node share one read of a piece's place. Its functions are set before the node starts, and may be nil.
type Patching struct {
	// Last returns the bytes in a piece's place, which must not be changed, if those should be the last version's. Otherwise it returns nil.
	Last func(piece int) []byte
	// Ahead comes just before a piece is read from the vault. It may wait for the disk.
	Ahead func(piece int)
	// Remembered returns the part of the digest of the bytes in a piece's place, if an earlier check vouches for them. Otherwise it returns nil. It reads nothing.
	Remembered func(piece int) digest.Part
	// Unread is for data that has only some changed blocks of a piece, at these offsets in its file. If an earlier check vouches for the piece's place, it calls
	// patch with the part of the digest that lies there, for that of the piece. If that succeeds, data may be stored as unread until forget is called. Otherwise forget is nil.
	Unread func(piece int, data []byte, changed []int64, patch func(digest.Part) (digest.Part, bool)) (forget func())
	// Encode is told of a piece that this peer has read from the vault, with what lay in its place if that is known.
	Encode func(piece int, root dataset.Hash, data, last []byte)
}

// Patch is Put for a piece that is no pack, given the bytes that the disk has in its place. It writes the ranges that differ, and returns them.
func (d *Depot) Patch(e step.Store, stored []byte) ([]store.Range, error) {
	if err := d.beforePut(e); err != nil {
		return nil, err
	}
	ranges := store.DifferingBlocks(stored, e.Data, d.job.Layout.Piece(e.Index).Offset)
	if len(ranges) > 0 { // whatever the roots say, since those of the crash rule can be made to agree
		d.withdraw(e.Index)
	}
	return ranges, d.build(e, []dataset.Hash{e.Root}, ranges)
}

// withdraw ends the claim on a piece's place.
func (d *Depot) withdraw(piece int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.inPlace, piece)
}

// PutUnread is Put for a piece whose data lacks some extents, because they are in place. unread has the roots of those, and zeros for the others.
func (d *Depot) PutUnread(e step.Store, unread []dataset.Hash) error {
	d.dropIfUnchecked(e.Index)
	d.assume(e.Held)
	return d.build(e, d.job.RootsBeside(e.Index, e.Data, unread), d.rangesBeside(e.Index, func(nth int) bool { return unread[nth] != dataset.Hash{} }))
}

// assume comes before the write of a piece that leaves some bytes as they are, unread.
func (d *Depot) assume(p step.Held) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unchecked.set(p.Index, store.Piece{Index: p.Index, Root: p.Root}) // the sync that saves it will call it settled
	d.assumed[p.Index] = true
}

// rangesBeside returns the extents of a piece that do not stay.
func (d *Depot) rangesBeside(piece int, stays func(nth int) bool) []store.Range {
	ranges := []store.Range{}
	for nth, e := range slices.Collect(d.job.Layout.Extents(piece)) {
		if !stays(nth) {
			ranges = append(ranges, store.Range{From: e.At, To: e.At + e.Size})
		}
	}
	return ranges
}

// build records why a piece is right, and writes the ranges that differ, as store.WriteRanges takes them. Every piece of every job is stored by it.
func (d *Depot) build(e step.Store, roots []dataset.Hash, ranges []store.Range) error {
	var members MemberRoots
	if d.job.Layout.Piece(e.Index).Pack {
		members = EncodeMembers(d.job, roots)
		NotePack(d.Store, e.Root, members)
	}
	claims := d.InPlace(e.Index)
	for nth, root := range claims {
		if root != (dataset.Hash{}) && root != roots[nth] {
			claims = nil
		}
	}
	if claims == nil {
		d.withdraw(e.Index)
	}
	d.witnessWrite(store.Piece(e.Held), e.Why, e.Stamp, members)
	return d.WriteRanges(store.Piece(e.Held), e.Data, ranges)
}

// ReadKept reads together those files of a pack that should be in place. It returns the pack's bytes if each had its root, and otherwise nil.
func (d *Depot) ReadKept(piece int) []byte {
	roots := d.InPlace(piece)
	if roots == nil || !d.job.Layout.Piece(piece).Pack {
		return nil
	}
	data := make([]byte, d.job.Layout.Piece(piece).Size)
	d.ReadPlaced(piece, data)
	intact := true
	for nth, e := range slices.Collect(d.job.Layout.Extents(piece)) {
		intact = intact && (roots[nth] == dataset.Hash{} || d.job.ExtentRoot(e, e.Of(data)) == roots[nth])
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.confirmed[piece] = intact; !intact {
		delete(d.inPlace, piece)
		return nil
	}
	return data
}

// differing returns the ranges that Put must write of a piece whose extents have these roots, or nil if the store is to find out.
func (d *Depot) differing(e step.Store, roots []dataset.Hash) []store.Range {
	claims := d.InPlace(e.Index)
	d.mu.Lock()
	confirmed := d.confirmed[e.Index]
	d.mu.Unlock()
	at := d.job.Layout.Piece(e.Index)
	switch {
	case claims != nil && confirmed:
		return d.rangesBeside(e.Index, func(nth int) bool { return claims[nth] == roots[nth] })
	case claims == nil || at.Pack:
		return nil
	}
	d.withdraw(e.Index) // the caller has found it not worth a Patch
	return []store.Range{{From: 0, To: at.Size}}
}

// PassUnread follows a pass that has found every piece right. It reports whether the next Sync has any more to call saved.
func (d *Depot) PassUnread() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	some := len(d.assumed) > 0
	for piece := range d.assumed {
		d.pass(d.unchecked.byPiece[piece])
	}
	return some
}

// PassAssumed is PassUnread for one piece, which has passed a check.
func (d *Depot) PassAssumed(piece int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.assumed[piece] {
		d.pass(d.unchecked.byPiece[piece])
	}
}

func (d *Depot) isAssumed(piece int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.assumed[piece]
}
