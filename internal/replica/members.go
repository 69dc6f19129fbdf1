package replica

import (
	"sync"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// packs has the roots of the files in a replica's packs. The views of one replica share it.
type packs struct {
	noted   map[dataset.Hash]depot.MemberRoots // in the journal, by the pack's root
	derived sync.Map                           // from the bytes, where the journal has lost them: packPlace to MemberRoots
}

type packPlace struct {
	folder string
	piece  int
	root   dataset.Hash
}

// rootOf returns the settled root of a file's extent in a piece, or zero if there is none.
func (r *Replica) rootOf(file, piece int) dataset.Hash {
	layout := r.Job.Layout
	root, settled := r.settled[piece]
	if !settled || !layout.Packed(file) {
		return root
	}
	return r.members(piece, root).Root(r.Job, nthExtent(layout, file, piece))
}

// nthExtent says which of a piece's extents is the one of a file.
func nthExtent(layout *dataset.Layout, file, piece int) int {
	if !layout.Packed(file) {
		return 0
	}
	return layout.FirstExtent(file) - layout.ExtentsBefore(piece)
}

func (r *Replica) members(piece int, root dataset.Hash) (members depot.MemberRoots) {
	if members = r.packs.noted[root]; members != nil {
		return members
	}
	place := packPlace{r.root, piece, root}
	if known, ok := r.packs.derived.Load(place); ok {
		return known.(depot.MemberRoots)
	}
	data, err := r.inPlace(piece, nil)
	if data != nil {
		if roots := r.Job.ExtentRoots(piece, data); job.JoinRoots(roots) == root {
			members = depot.EncodeMembers(r.Job, roots)
		}
	}
	if err == nil {
		r.packs.derived.Store(place, members)
	}
	return members
}

// holdsBytes reports whether these are the bytes on record for one extent of a piece.
func (r *Replica) holdsBytes(piece int, e dataset.Extent, data []byte) bool {
	root := r.rootOf(e.File, piece)
	return root != (dataset.Hash{}) && r.Job.ExtentRoot(e, data) == root
}
