// Package replica reads a copy that an earlier run left on disk, with no vault
// and no fleet: to check it, or to carry its unchanged files into a new job.
package replica

import (
	"bytes"
	"encoding/gob"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/intact"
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
	intact  intact.Record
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
	r := &Replica{Job: j, Published: published, out: out, root: out, settled: map[int]dataset.Hash{}, intact: intact.Load(out)}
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

// A new job clears the record beside its output, while the old files stay until it is done.
// So a published copy's record is first put in a note.
const lastNote = "last-night"

type remembered struct {
	Spec    job.Spec
	Settled map[int]dataset.Hash
	Intact  intact.Record
}

// Remember keeps a published copy's record for Recall, until Forget.
func (r *Replica) Remember() error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(remembered{r.Job.Spec, r.settled, r.intact}); err != nil {
		return err
	}
	return store.WriteNote(r.out, lastNote, body.Bytes())
}

// Recall returns the copy that a job under way is to replace, or nil.
func Recall(out string) *Replica {
	var was remembered
	body, _ := store.ReadNote(out, lastNote)
	root, err := store.Locate(out)
	if err != nil || gob.NewDecoder(bytes.NewReader(body)).Decode(&was) != nil {
		return nil
	}
	j, err := job.New(was.Spec)
	if err != nil {
		return nil
	}
	return &Replica{Job: j, Published: true, out: root, root: root, settled: was.Settled, intact: was.Intact}
}

// Forget follows the replacement of the copy that was remembered.
func Forget(out string) error { return store.RemoveNote(out, lastNote) }

// Unlinking runs remove, which may take away other names of the files of the job at
// out. That changes their stamps, and must not cost a pass over them.
func Unlinking(out string, remove func()) {
	intact.Across(out, func(name string) string {
		if staged := filepath.Join(store.StagePath(out), name); exists(staged) {
			return staged
		}
		return filepath.Join(out, name)
	}, remove)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// roots returns those of a file's pieces, with zeros for any that are not settled.
func (r *Replica) roots(file int) (roots []dataset.Hash, whole bool) {
	for piece, end := r.Job.Layout.FilePieces(file); piece < end; piece++ {
		roots = append(roots, r.settled[piece])
	}
	return roots, !slices.Contains(roots, dataset.Hash{})
}

// untouched returns what was found when a file was last hashed, and whether that still holds.
func (r *Replica) untouched(file int) (intact.File, bool) {
	f := r.intact[r.Job.Files[file].Name]
	roots, _ := r.roots(file)
	return f, f.Roots == intact.Roots(roots) && f.At(r.path(file))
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
