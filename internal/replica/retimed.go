package replica

import (
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/state"
)

// A retiming has, by name, the later times of writing under which the fleet has read a copy's objects again and found the same bytes.
type retiming struct {
	Store   dataset.Hash // of that copy
	Written map[string]uint32
}

var retimingNote = state.Gob[retiming](state.Retimed)

// NoteRetimed is for a job that has ended, in another place, with this published copy's digest. The next import need not read its objects again.
func (r *Replica) NoteRetimed(j *job.Job) {
	written := map[string]uint32{}
	for _, f := range j.Files {
		if !f.Timed {
			continue
		} else if was, _ := dataset.Find(r.Job.Files, f.Name); was.SameByETag(f) && !was.Same(f) {
			written[f.Name] = f.Written
		}
	}
	if len(written) > 0 {
		_ = retimingNote.Write(r.root, retiming{r.storeID, written}) // if this fails, the next run pays again
	}
}

// retimed returns the times that NoteRetimed has kept for this copy.
func (r *Replica) retimed() map[string]uint32 {
	if !r.Published() {
		return nil
	} else if note, err := retimingNote.Read(r.root); err == nil && note.Store == r.storeID {
		return note.Written
	}
	return nil
}
