// Package replica reads a copy that an earlier run left on disk, with no vault
// and no fleet: to check it, or to carry its unchanged files into a new job.
package replica

import (
	"os"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/store"
)

// workers is how many files, or spans of one, are read and hashed at once.
const workers = 4

// A Replica is an output, finished or not, and the record beside it.
type Replica struct {
	Job *job.Job
	// Published is false while the files are still in the state folder.
	Published bool
	// Linkable lets Inherit share a published copy's files by hard links, where
	// they can't be cloned. A write to one is then a write to both.
	Linkable bool

	out     string
	root    string               // where the files are
	settled map[int]dataset.Hash // by piece; the bytes may have rotted since
}

// Open reads the record beside an output. It changes nothing.
func Open(out string) (*Replica, error) {
	out, err := store.Locate(out)
	if err != nil {
		return nil, err
	}
	j, pieces, published, err := node.Stored(out)
	if err != nil {
		return nil, err
	}
	r := &Replica{Job: j, Published: published, out: out, root: out, settled: map[int]dataset.Hash{}}
	if !published {
		r.root = store.StagePath(out)
	}
	for _, p := range pieces {
		if p.Settled {
			r.settled[p.Index] = p.Root
		}
	}
	return r, nil
}

func (r *Replica) path(file int) string { return filepath.Join(r.root, r.Job.Files[file].Name) }

// read fills buf with a piece from its open file, and reports whether those are the bytes on record.
func (r *Replica) read(f *os.File, piece int, buf []byte) bool {
	root, ok := r.settled[piece]
	if !ok {
		return false
	}
	_, err := f.ReadAt(buf, r.Job.Layout.Piece(piece).Offset)
	return err == nil && r.Job.Root(piece, buf) == root
}
