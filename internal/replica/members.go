package replica

import (
	"sync"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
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
	data, err := r.inPlace(piece)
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

// inPlace returns whatever lies in a pack's place, or nil if that is lost. An error says nothing of it.
func (r *Replica) inPlace(piece int) ([]byte, error) {
	data := make([]byte, r.Job.Layout.Piece(piece).Size)
	for e := range r.Job.Layout.Extents(piece) {
		if _, ok, err := present(r.path(e.File)); !ok {
			return nil, err
		}
		f, err := store.OpenSaved(r.out, r.path(e.File))
		if err != nil {
			return nil, err
		}
		n, _ := f.ReadAt(e.Of(data), e.Offset)
		if f.Close(); n < e.Size {
			return nil, f.Outage()
		}
	}
	return data, nil
}
