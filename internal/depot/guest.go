package depot

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// A new seed, roster or release makes a new job of the same data. A finished copy serves such a job as it
// stands: no file moves, and an analysis that is running there sees nothing. The new job is a guest in the old one's store.

// StoredAs returns the job under whose name j's copy is kept at out. That is j, or one that was finished with the same pieces.
func StoredAs(out string, j *job.Job) *job.Job {
	past, err := ReadPast(out)
	if err != nil || !past.Published || past.ID == j.ID || !admits(past, j) || closed(out, past.Job) {
		return j
	}
	if _, records := Left(past.Job, past.Records); verify.Testify(past.Job, records).Refuted {
		return j // it must begin again, as itself
	}
	if _, err := os.Lstat(store.StagePath(out)); err == nil && len(past.Fickle) > 0 {
		return j // a repair may be a damaged read, which only an heir leaves behind
	}
	host := *past.Job
	host.StoreID, host.Spoilt = past.ID, j.Spoilt
	return &host
}

// admits is MayStayIn. An earlier release trusted its orders, though its record does not say so.
func admits(past Past, j *job.Job) bool {
	host := *past.Job
	host.TrustOrders = host.TrustOrders || j.TrustOrders && past.ID != host.ID
	return j.MayStayIn(&host)
}

// closed reports whether this user may not read some file of a copy. That would stop a guest, where an heir fetches it again.
func closed(out string, j *job.Job) bool {
	return slices.ContainsFunc(j.Files, func(f dataset.File) bool {
		if f.Seal || f.Size == 0 {
			return false
		}
		file, err := store.OS.OpenFile(filepath.Join(out, f.Name), os.O_RDONLY)
		if err == nil {
			file.Close()
		}
		return errors.Is(err, os.ErrPermission)
	})
}

// StoreID returns the name of the store that holds a job.
func StoreID(j *job.Job) dataset.Hash { return cmp.Or(j.StoreID, j.ID) }

const guestNote = "guest"

// GuestNotes returns the records that j has left as a guest at out, if any.
func GuestNotes(out string, j *job.Job) [][]byte {
	var g guestNotes
	body, _, _ := store.ReadNote(out, guestNote)
	if gob.NewDecoder(bytes.NewReader(body)).Decode(&g) != nil || g.Job != j.ID {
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
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(guestNotes{j.ID, records}); err != nil {
		return err
	}
	return store.WriteNote(out, guestNote, body.Bytes())
}
