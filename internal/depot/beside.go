package depot

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// Under a seal, the reader of a pack buys its changed files and leaves the others unread, as the peers that it sends the pack to do.
// Its Reading then has no extent for those, and nothing in their places. That ends if the seal refuses the pack.

// besideClaims says which files of a pack were left unread by the read that gave a root.
type besideClaims struct {
	root   dataset.Hash
	unread []dataset.Hash
}

// mayLeaveUnread returns the roots of a pack's files that are in place, with zeros for the others, or nil if its Reading needs their bytes.
func (d *Depot) mayLeaveUnread(piece int) []dataset.Hash {
	claims := d.InPlace(piece)
	d.mu.Lock()
	begun := len(d.parts[piece])+len(d.unread[piece]) > 0
	d.mu.Unlock()
	if d.stays == nil || begun || len(claims) < 2 || !slices.Contains(claims, dataset.Hash{}) {
		return nil
	}
	return d.stays(piece, claims)
}

// Fills reports whether a Reading has the bytes of one of its piece's files.
func (d *Depot) Fills(r *Reading, file int) bool {
	return r.unread == nil || r.unread[d.job.Layout.FirstExtent(file)-d.job.Layout.ExtentsBefore(r.Piece)] == dataset.Hash{}
}

func (d *Depot) rootsOf(r *Reading, data []byte) []dataset.Hash {
	if r.unread == nil {
		return d.job.ExtentRoots(r.Piece, data)
	}
	return d.job.RootsBeside(r.Piece, data, r.unread)
}

// Root hashes a Reading that is whole. If it has left files unread and the seal refuses the result, it first reads them, so that the core can find the culprit.
func (d *Depot) Root(r *Reading, data []byte) (dataset.Hash, digest.Part) {
	if r.unread == nil {
		return d.job.HashArriving(r.Piece, data)
	} else if root := job.JoinRoots(d.rootsOf(r, data)); !d.earlier.Refuses(r.Piece, root) {
		return root, nil
	}
	placed := make([]byte, len(data))
	d.ReadPlaced(r.Piece, placed)
	for e := range d.job.Layout.Extents(r.Piece) {
		if !d.Fills(r, e.File) {
			copy(e.Of(data), e.Of(placed))
		}
	}
	return d.job.Hash(r.Piece, data)
}

// Unread returns what PutUnread needs for a piece whose bytes come from such a Reading, and otherwise nil.
func (d *Depot) Unread(p step.Held) []dataset.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.beside[p.Index]
	if b.root != p.Root {
		return nil
	}
	delete(d.beside, p.Index)
	return b.unread
}
