package depot

import (
	"strings"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/state"
)

// The count behind --max-reads covers one billing period: the work on one version of the data.
//
//   - The period begins with the first read of anything new, which may be a seal's trailer.
//   - Until the peer is done it goes on, through restarts and any new seal, seed, roster or flag that keeps the work.
//   - It ends at once when the data changes.
//   - After done, only the same job continues it, or that job under a late seal. Any other job starts from zero.
//
// The count is in the job's store. Package resolve holds the reads that come before there is a store, and says which reads of a seal count.

// A Night is a billing period. It says which job the count of reads in a store belongs to: the job
// that the store is named for, or a later one that serves its copy in place.
type Night struct {
	Store  dataset.Hash
	Job    dataset.Hash
	Roster dataset.Hash
	Seed   string
	Keys   []uint64 // as in job.Spec
	Over   bool     // that job has said done
}

var nightNote = state.Gob[Night](state.Period)

// NightOf returns the night of the job that is, or was last, stored at out.
func NightOf(out string, stored *job.Job, finished bool) Night {
	noted, err := nightNote.Read(out)
	if finished && err == nil && noted.Store == stored.ID {
		return noted
	}
	return Night{stored.ID, stored.ID, stored.Roster, stored.Seed, stored.Keys, finished}
}

// GoesOn reports whether job j continues this billing period, and so inherits the stored job's count of reads.
func (n Night) GoesOn(stored, j *job.Job) bool {
	lateSeal := n.Roster == j.Roster && n.Seed == j.Seed && len(stored.SealPages) == 0 && len(j.SealPages) > 0
	recut := stored.Layout.PieceSize() != j.Layout.PieceSize()
	same := func(stored, j *job.Job) bool { return MayBeSameRelease(stored, j.Files, string(j.Selection), recut) }
	return n.Job == j.ID || !n.Over && (same(stored, j) || stored.OwnTop+j.OwnTop != "" && same(asRead(stored), asRead(j))) || lateSeal && SameData(stored.Files, j.Files)
}

// asRead returns as much of a job as MayBeSameRelease needs, with its files as they would be without --canonical.
func asRead(j *job.Job) *job.Job {
	files := j.Files.Clone()
	for file := range files {
		files[file].Object = job.OwnObject(&files[file], j.OwnTop)
	}
	return &job.Job{Spec: job.Spec{Files: dataset.ListOf(files), Selection: j.Selection}}
}

// Note records the night, for NightOf.
func (n Night) Note(out string) error {
	return nightNote.Write(out, n)
}

// SameData reports whether two lists have the same files in the same versions, but for
// what a seal may change: it names hidden files, and makes links of what was listed as a copy.
func SameData(a, b dataset.List) bool {
	return listsAll(a, b, dataset.File.Same) && listsAll(b, a, dataset.File.Same)
}

// MayBeSameData is SameData, but goes by size where two versions cannot be compared. A seal that was
// made without the vault has versions of its own, and those differ too if its files are recut. --ignore-etags leaves none.
func MayBeSameData(a, b dataset.List, recut bool) bool {
	same := func(f, g dataset.File) bool { return mayBeSameFile(f, g, recut) }
	return listsAll(a, b, same) && listsAll(b, a, same)
}

func mayBeSameFile(f, g dataset.File, recut bool) bool {
	one, other := seal.NamedVersion(f), seal.NamedVersion(g)
	untimed := (f.Written == 0 || g.Written == 0) && f.SameByETag(g) // a seal may have no times of writing
	return f.Same(g) || untimed || facts.Relabelled(f, g) || facts.Relabelled(g, f) || f.Size == g.Size && (one != other || one && recut || source.AnyVersion(f) != source.AnyVersion(g))
}

// MayBeSameRelease is MayBeSameData for a job and the files of the selection that has this ID.
// If the job had another selection, only the files that both have are compared, and there must be some.
func MayBeSameRelease(j *job.Job, files dataset.List, selection string, recut bool) bool {
	if same := MayBeSameData(j.Files, files, recut); same || string(j.Selection) == selection {
		return same
	}
	shared := false
	for f := range j.Files.Values() {
		if now, ok := dataset.Find(files, f.Name); ok && !f.Seal && f.Size > 0 {
			if shared = true; !mayBeSameFile(f, now, recut) {
				return false
			}
		}
	}
	return shared
}

func listsAll(files, others dataset.List, same func(f, g dataset.File) bool) bool {
	return !others.ContainsFunc(func(f dataset.File) bool {
		now, ok := dataset.Find(files, f.Name)
		if f.Seal || f.Size == 0 || dataset.Follow(files, f.Name) != f.Name {
			return false
		}
		return ok && !same(now, f) || !ok && !strings.Contains("/"+f.Name, "/.")
	})
}

// ForgetNight removes what Note recorded.
func ForgetNight(out string) error { return nightNote.Remove(out) }
