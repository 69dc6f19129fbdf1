// Package lastsync remembers which files an output may hold, so that the next sync can tell which of them a release would remove.
//
// The note has the plain files of the last sync that finished, and of every sync that has begun since. It is kept
// apart from the jobs' records, so that what the vault is asked depends on no store's format or state.
package lastsync

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/spool"
	"mete/internal/state"
)

// A Note is what is remembered of an output's syncs. The zero value has no files.
type Note struct {
	// Unsealed says that one of the syncs had no seal.
	Unsealed bool
	// Sum is a hash of the names, by which a sync of the same names spares a write.
	Sum dataset.Hash
	// Packed is the names in order, as a spool stream.
	Packed []byte
}

var noteFile = state.Gob[Note](state.LastSync)

func nameField(name *string, c *spool.Coder) { c.Text(name) }

// Read returns an output's note, and whether it has one. A note that is beyond repair counts as none.
func Read(out string) (n Note, found bool, err error) {
	n, err = noteFile.ReadIfAny(out)
	return n, n.Packed != nil, err
}

// Names yields the names of the files, in order.
func (n Note) Names() iter.Seq[string] {
	return func(yield func(string) bool) {
		_ = spool.Read(bytes.NewReader(n.Packed), nameField, func(name string) error { // the note's own checksum has ruled out damage
			if !yield(name) {
				return io.EOF
			}
			return nil
		})
	}
}

// With returns the note with a job's files added.
func (n Note) With(j *job.Job) Note {
	n.Unsealed = n.Unsealed || len(j.SealPages) == 0
	if sumOf(Note{}.union(j.Files)) == n.Sum {
		return n
	}
	var packed bytes.Buffer
	names := n.union(j.Files)
	_ = spool.Write(&packed, nameField, names) // memory takes every write
	return Note{n.Unsealed, sumOf(names), packed.Bytes()}
}

// union yields the note's names and those of a tree's plain files, in order and once each.
func (n Note) union(tree dataset.List) iter.Seq[string] {
	return func(yield func(string) bool) {
		next := 0
		plain := func(f dataset.File) bool { return f.Mode.IsRegular() && !f.Seal }
		for name := range n.Names() {
			for ; next < tree.Len() && tree.At(next).Name <= name; next++ {
				if f := tree.At(next); plain(f) && f.Name != name && !yield(f.Name) {
					return
				}
			}
			if !yield(name) {
				return
			}
		}
		for f := range tree.Between(next, tree.Len()) {
			if plain(f) && !yield(f.Name) {
				return
			}
		}
	}
}

func sumOf(names iter.Seq[string]) dataset.Hash {
	h := dataset.NewLineHash()
	for name := range names {
		h.Hex(name).End()
	}
	return h.Sum()
}

// Write makes n the output's note, unless it is that already. Where there is no state folder, it does nothing.
func (n Note) Write(out string) error {
	if was, _, _ := Read(out); was.Sum == n.Sum && was.Unsealed == n.Unsealed {
		return nil
	} else if err := noteFile.Write(out, n); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Begin adds the files of a job that is about to run to an output's note.
func Begin(out string, j *job.Job) error {
	n, _, err := Read(out)
	if err != nil {
		return err
	}
	return n.With(j).Write(out)
}

// Finish leaves only the files of a job that is done in an output's note.
func Finish(out string, j *job.Job) error {
	n, _, _ := Read(out)
	if n.Sum != sumOf(Note{}.union(j.Files)) {
		n = Note{}.With(j)
	}
	n.Unsealed = len(j.SealPages) == 0
	return n.Write(out)
}
