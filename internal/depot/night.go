package depot

import (
	"bytes"
	"encoding/gob"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// This file says what the count behind --max-reads covers. That is one night: the work on one version of the data.
//
//   - It begins with the first read of anything new, which may be a seal's trailer.
//   - Until the peer is done it goes on, through restarts and any new seal, seed, roster or flag that keeps the work.
//   - It ends at once when the data changes.
//   - After done, only the same job goes on with it, or that job under a late seal. Any other begins at nought.
//   - After done, to read the same seal's trailer again is a check, and is in that night's count. One that finds news begins the next.
//     The check that a run begins with is the one read that may pass the ceiling; see journal/bug-rerun-at-ceiling-fails.md.
//   - So is every read that only waits for a seal, after the first look at new data. Only a peer with no last night spends some of the next on it.
//
// The count is in the job's store. What is read before there is one waits on a tab; see package resolve.

// A Night says whose the count in a store is: that of the job that it is named for, or of a guest.
type Night struct {
	Store  dataset.Hash
	Job    dataset.Hash
	Roster dataset.Hash
	Seed   string
	Keys   []uint64 // as in job.Spec
	Over   bool     // that job has said done
}

const nightNote = "night"

// NightOf returns the night of the job that is, or was last, stored at out.
func NightOf(out string, stored *job.Job, finished bool) Night {
	var noted Night
	body, _, _ := store.ReadNote(out, nightNote)
	if finished && gob.NewDecoder(bytes.NewReader(body)).Decode(&noted) == nil && noted.Store == stored.ID {
		return noted
	}
	return Night{stored.ID, stored.ID, stored.Roster, stored.Seed, stored.Keys, finished}
}

// GoesOn reports whether j is of the night whose count the stored job has.
func (n Night) GoesOn(stored, j *job.Job) bool {
	lateSeal := n.Roster == j.Roster && n.Seed == j.Seed && len(stored.SealPages) == 0 && len(j.SealPages) > 0
	return n.Job == j.ID || SameData(stored.Files, j.Files) && (!n.Over || lateSeal)
}

// Note records the night, for NightOf.
func (n Night) Note(out string) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(n); err != nil {
		return err
	}
	return store.WriteNote(out, nightNote, body.Bytes())
}

// SameData reports whether two lists have the same files in the same versions, but for
// what a seal may change: it names hidden files, and makes links of what was listed as a copy.
func SameData(a, b []dataset.File) bool { return listsAll(a, b) && listsAll(b, a) }

func listsAll(files, others []dataset.File) bool {
	files = slices.DeleteFunc(slices.Clone(files), func(f dataset.File) bool { return f.Seal })
	return !slices.ContainsFunc(others, func(f dataset.File) bool {
		now, ok := dataset.Find(files, f.Name)
		if f.Seal || f.Size == 0 || dataset.Follow(files, f.Name) != f.Name {
			return false
		}
		return ok && !now.Same(f) || !ok && !strings.Contains("/"+f.Name, "/.")
	})
}

// ForgetNight removes what Note recorded.
func ForgetNight(out string) error { return store.RemoveNote(out, nightNote) }
