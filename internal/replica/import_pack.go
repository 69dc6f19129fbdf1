package replica

import (
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

// The files of a pack are imported one by one, perhaps from several bases. If all have come, the pack is recorded.
// Otherwise those that have are kept as remnants, so that whoever reads the pack pays for the others alone.

// An arrival is an extent that has been imported, and how far it may be believed.
type arrival struct {
	root      dataset.Hash // zero until it has come
	settled   bool
	read      bool // it has the root of this peer's own read; see Replica.wasRead
	firsthand bool // and that read skipped nothing
	ownChunks bool // see Replica.ownChunks
	owned     bool // all of it is among fileImport.ownIn
	unproven  bool // some of it rests on this peer's read alone; see Replica.hadQuorum
}

func (a arrival) come() bool { return a.root != dataset.Hash{} }

// arrivals has an arrival for each of a job's files, in as few bytes as its roots allow. Different files may be set at once.
type arrivals struct {
	bytes []byte // for each file its root, and then a bit for each of arrival.flags
	each  int
}

func newArrivals(j *job.Job) *arrivals {
	return &arrivals{make([]byte, len(j.Files)*(j.RootSize()+1)), j.RootSize() + 1}
}

func (a *arrival) flags() [6]*bool {
	return [...]*bool{&a.settled, &a.read, &a.firsthand, &a.ownChunks, &a.unproven, &a.owned}
}

func (t *arrivals) set(file int, a arrival) {
	var bits byte
	for i, flag := range a.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	entry := t.bytes[file*t.each:][:t.each]
	entry[copy(entry, a.root[:t.each-1])] = bits
}

func (t *arrivals) of(file int) (a arrival) {
	entry := t.bytes[file*t.each:][:t.each]
	bits := entry[copy(a.root[:t.each-1], entry)]
	for i, flag := range a.flags() {
		*flag = bits&(1<<i) != 0
	}
	return a
}

// has reports whether the job needs no more of a file's extent in a piece.
func (h *importer) has(file, piece int) bool {
	return h.held[piece] || h.members != nil && h.members.of(file).come()
}

// lacks reports whether the job needs any of a file's extents in some pieces, end exclusive.
func (h *importer) lacks(file, first, end int) bool {
	for piece := first; piece < end; piece++ {
		if !h.has(file, piece) {
			return true
		}
	}
	return false
}

// lacksFile reports whether the job needs any of a file.
func (h *importer) lacksFile(file int) bool {
	first, end := h.job.Layout.FilePieces(file)
	return h.lacks(file, first, end)
}

// recordPacks follows the import from all bases.
func (h *importer) recordPacks() {
	roots, kept := make([]dataset.Hash, 0, dataset.MaxPackFiles), make([]dataset.Hash, 0, dataset.MaxPackFiles)
	h.present = map[int]int{}
	for piece, held := range h.held {
		if !held && h.members != nil && h.job.Layout.Piece(piece).Pack {
			h.recordPack(piece, roots, kept)
		}
	}
}

// recordPack is given two empty buffers.
func (h *importer) recordPack(piece int, roots, kept []dataset.Hash) {
	all, whole, some := arrival{settled: true, read: true, firsthand: true, ownChunks: true}, true, false
	var own depot.OwnChunks
	for e := range h.job.Layout.Extents(piece) {
		a := h.members.of(e.File)
		for n := 0; a.owned && n < e.Chunks; n++ {
			own.Add(nthChunk(h.job.Layout, piece, e) + n)
		}
		if a.come() {
			h.present[piece] += e.Size
		}
		whole, all.settled, all.read, all.firsthand = whole && a.come(), all.settled && a.settled, all.read && a.read, all.firsthand && a.firsthand
		all.unproven = all.unproven || a.unproven
		if roots, kept = append(roots, a.root), append(kept, dataset.Hash{}); a.settled { // any other would pass for this peer's own read
			kept[len(kept)-1], all.ownChunks = a.root, all.ownChunks && a.ownChunks
			some = true
		}
	}
	if whole {
		delete(h.present, piece)
		all.root = job.JoinRoots(roots)
		members := depot.EncodeMembers(h.job, roots)
		if depot.NotePack(h.store, all.root, members); h.rebuildsTable {
			h.packs[all.root] = members
		}
		if !all.firsthand {
			depot.NoteOwnChunks(h.store, depot.Cut{Piece: piece, Root: all.root}, own)
		}
		h.store.Record(store.Piece{Index: piece, Root: all.root, Settled: all.settled})
		h.hold(piece, all)
	} else if members := depot.EncodeMembers(h.job, kept); some && !h.remnants.HasMembers(piece, members) {
		if !all.ownChunks {
			depot.NoteBorrowed(h.store, piece)
		}
		depot.NoteOwnMembers(h.store, piece, members, own)
		depot.KeepMembers(h.store, piece, members)
	}
}
