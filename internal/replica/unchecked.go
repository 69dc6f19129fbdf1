package replica

import (
	"bytes"
	"crypto/sha256"
	"maps"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// Where reads are made twice, a sum or a seal spares the second, and a piece is saved before either has judged it.
// If the next job has neither, nothing ever would. So it takes only what the donor's own sum or seal bears out.

// checkedFor returns a donor without the pieces that rest on one read, and that j would not check.
func (r *Replica) checkedFor(j *job.Job) (*Replica, error) {
	if r.Finished || len(j.SealPages) > 0 {
		return r, nil
	}
	var table []byte
	if r.Job.Rule == job.Seal {
		var err error
		if table, err = store.ReadTable(r.out); err != nil && !store.Missing(err) {
			return nil, err
		}
	}
	checked := *r
	checked.settled, checked.remnants, checked.unjudged = maps.Clone(r.settled), maps.Clone(r.remnants), map[int]bool{}
	for _, p := range pairs(j, r) {
		sealed, summed := r.Job.Rule == job.Seal, len(r.Job.SealPages) == 0 && !r.Job.Unguarded(p.old)
		if j.Files[p.file].Checksum.Known() || !sealed && !summed { // under the direct rule a seal judges each read at once
			continue
		}
		if _, whole := r.roots(p.old); summed && whole {
			checked.unjudged[p.old] = true
			continue
		}
		for piece, end := r.Job.Layout.FilePieces(p.old); piece < end; piece++ {
			if delete(checked.remnants, piece); summed || r.firsthand(piece) && !r.inTable(table, piece) {
				delete(checked.settled, piece)
			}
		}
	}
	return &checked, nil
}

// inTable reports whether the seal, as far as its table has come, has a piece's root.
func (r *Replica) inTable(table []byte, piece int) bool {
	root, at := r.settled[piece], piece
	if marker, roots := r.Job.MarkerRoots(); piece >= marker+len(roots) {
		at -= len(roots)
	} else if piece >= marker {
		return root == roots[piece-marker]
	}
	return bytes.HasPrefix(table[min(at*sha256.Size, len(table)):], root[:])
}

// sumFor returns what a donor's file must match to be taken for one with this checksum.
func (r *Replica) sumFor(file int, want dataset.Checksum) dataset.Checksum {
	if r.unjudged[file] {
		return r.Job.Files[file].Checksum
	}
	return want
}
