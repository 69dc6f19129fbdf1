package depot

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// A new seed, roster or release makes a new job of the same data. A finished copy serves such a job as it
// stands: no file moves, and an analysis that is running there sees nothing. The store keeps the old job's name.

// PublishedAlike reports whether the copy at out is that of a finished job other than j, and may have the same versions of the same files.
func PublishedAlike(out string, j *job.Job) bool { return publishedAlike(out, j, dataset.File.Same) }

// PublishedUnlike reports whether the copy at out is surely that of a finished job other than j, and has other files.
// It reports false if that job's journal cannot be read, which must stop the run.
func PublishedUnlike(out string, j *job.Job) bool {
	old, err := ReadOutline(out)
	return err == nil && old.Published && old.id != j.ID && !old.lists(j, func(a, b dataset.File) bool {
		return a.Name == b.Name && a.Size == b.Size && a.Version == b.Version && a.Mode == b.Mode && a.Link == b.Link
	}) && canRead(state.Journal.In(state.Dir(out)))
}

func canRead(path string) bool {
	f, err := disk.OS.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64))
	return err == nil
}

// publishedAlike reports whether the copy at out is that of a finished job other than j, and may have the same files.
// It builds no list of files, and stops at the first that differs.
func publishedAlike(out string, j *job.Job, same func(a, b dataset.File) bool) bool {
	if past, err := store.ReadOutline(out, nil); err != nil || !past.Published || past.ID == j.ID {
		return false
	}
	return recordsAlike(out, j, same)
}

// standsAlike is publishedAlike, but compares modes and links too, and finds the copy's job once that has given way.
func standsAlike(out string, j *job.Job) bool {
	jobs, _ := store.Archived(out)
	same := func(a, b dataset.File) bool {
		return a.Same(b) && a.Name == b.Name && a.Mode == b.Mode && a.Link == b.Link
	}
	return publishedAlike(out, j, same) || slices.ContainsFunc(jobs, func(a store.ArchivedJob) bool { return a.Stands && recordsAlike(a.Out, j, same) })
}

func recordsAlike(out string, j *job.Job, same func(a, b dataset.File) bool) bool {
	old, err := ReadOutline(out)
	return err == nil && old.lists(j, same)
}

// lists reports whether the record has the files of a job.
func (r *Outline) lists(j *job.Job, same func(a, b dataset.File) bool) bool {
	return r.Count == j.Files.Len() && !r.mayHavePage(func(p *decodedPage) bool {
		return !slices.EqualFunc(p.files, slices.Collect(j.Files.Between(p.first, min(p.first+len(p.files), j.Files.Len()))), same)
	})
}

// HasUnreadableFile reports whether this user may not read some file of a copy. Serving in place would
// fail on that file, whereas a job with a store of its own fetches it again.
func HasUnreadableFile(out string, j *job.Job) bool {
	return j.Files.ContainsFunc(func(f dataset.File) bool {
		if f.Seal || f.Size == 0 {
			return false
		}
		file, err := disk.OS.OpenFile(filepath.Join(out, f.Name), os.O_RDONLY)
		if err == nil {
			file.Close()
		}
		return errors.Is(err, os.ErrPermission)
	})
}

// StoreID returns the name of the store that holds a job.
func StoreID(j *job.Job) dataset.Hash { return cmp.Or(j.StoreID, j.ID) }

var guestNote = state.Gob[guestNotes](state.InPlace)

// GuestNotes returns the core's records that j saved while it served the copy at out in place.
func GuestNotes(out string, j *job.Job) [][]byte {
	g, err := guestNote.Read(out)
	if err != nil || g.Job != j.ID {
		return nil
	}
	return g.Records
}

type guestNotes struct {
	Job     dataset.Hash
	Records [][]byte
}

// WriteGuestNotes replaces what GuestNotes returns.
func WriteGuestNotes(out string, j *job.Job, records [][]byte) error {
	return guestNote.Write(out, guestNotes{j.ID, records})
}
