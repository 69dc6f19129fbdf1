package replica

import (
	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// The files of a pack are imported one by one, perhaps from several places. If all have come, the pack is recorded.
// Otherwise those that have are kept as remnants, so that whoever reads the pack pays for the others alone.

// An arrival is an extent that has been imported, with as much of its facts.Verdict as the core needs.
type arrival struct {
	root                           dataset.Hash // zero until it has come
	settled, own, confirmed, guess bool
}

func (a arrival) come() bool { return a.root != dataset.Hash{} }

// arrivals has an arrival for each of a job's files, in as few bytes as its roots allow. Different files may be set at once.
type arrivals struct {
	bytes []byte // for each file its root, and then a bit for each of arrival.flags
	each  int
}

func newArrivals(j *job.Job) *arrivals {
	return &arrivals{make([]byte, j.Files.Len()*(j.RootSize()+1)), j.RootSize() + 1}
}

func (a *arrival) flags() [4]*bool { return [...]*bool{&a.settled, &a.own, &a.confirmed, &a.guess} }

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

// recordPacks follows the import of all files.
func (h *importer) recordPacks() {
	h.present = map[int]int{}
	if h.members == nil || h.known == nil {
		return
	}
	h.known.close()
	records := h.job.Files.Len()*h.job.RootSize() + len(h.held)*len(dataset.Hash{})
	background.MakeRoom(2 * records)
	h.store.ExpectRecords(len(h.held), records)
	roots, kept := make([]dataset.Hash, 0, dataset.MaxPackFiles), make([]dataset.Hash, 0, dataset.MaxPackFiles)
	for piece, held := range h.held {
		if !held && h.job.Layout.Piece(piece).Pack {
			h.recordPack(piece, roots, kept)
		}
	}
}

// recordPack is given two empty buffers.
func (h *importer) recordPack(piece int, roots, kept []dataset.Hash) {
	all, whole, some := arrival{settled: true, own: true, confirmed: true}, true, false
	for e := range h.job.Layout.Extents(piece) {
		a := h.members.of(e.File)
		if a.come() && (a.settled || !a.guess) {
			h.present[piece] += e.Size
		}
		whole, all.settled, all.own, all.confirmed = whole && a.come(), all.settled && a.settled, all.own && a.own, all.confirmed && a.confirmed
		if roots, kept = append(roots, a.root), append(kept, dataset.Hash{}); a.settled { // any other would pass for this peer's own read
			kept[len(kept)-1], some = a.root, true
		}
	}
	if some && !(whole && all.settled) && !h.kept(piece) {
		depot.KeepMembers(h.store, piece, depot.EncodeMembers(h.job, kept))
	}
	if !whole && h.present[piece] > 0 && !h.kept(piece) {
		h.inPlace[piece] = depot.EncodeMembers(h.job, roots)
	} else if whole {
		if all.settled { // or else the seal may refute the pack, and have it fetched
			delete(h.present, piece)
		}
		all.root = job.JoinRoots(roots)
		depot.NotePack(h.store, all.root, depot.EncodeMembers(h.job, roots))
		h.hold(piece, all)
	}
}
