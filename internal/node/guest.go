package node

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/step"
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
	if _, records := depot.Left(past.Job, past.Records); verify.Testify(past.Job, records).Refuted {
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

func storeID(j *job.Job) dataset.Hash { return cmp.Or(j.StoreID, j.ID) }

// guestNotes are the farewells and the evidence of a job whose copy is stored as another. The journal is that
// other's, and would grow with every seed. But a peer that is run again when its fleet has left needs them to leave too.
type guestNotes struct {
	Job     dataset.Hash
	Records [][]byte

	adding sync.Mutex
	saved  int // how many of the records are on the disk; under the disk's syncing
}

const guestNote = "guest"

// loadGuestNotes returns nil for a job that has a journal of its own.
func loadGuestNotes(cfg Config) *guestNotes {
	if cfg.StoredAs == nil || storeID(cfg.StoredAs) == cfg.Job.ID {
		return nil
	}
	records := GuestNotes(cfg.Out, cfg.Job)
	return &guestNotes{Job: cfg.Job.ID, Records: records, saved: len(records)}
}

// GuestNotes returns the records that j has left as a guest at out, if any.
func GuestNotes(out string, j *job.Job) [][]byte {
	var g guestNotes
	body, _, _ := store.ReadNote(out, guestNote)
	if gob.NewDecoder(bytes.NewReader(body)).Decode(&g) != nil || g.Job != j.ID {
		return nil
	}
	return g.Records
}

// remember keeps a record of the core's. The lock is held.
func (n *Node) remember(r step.Record) {
	if n.guest == nil || verify.Testify(n.job, [][]byte{r.Data}).Refuted { // which speaks against the copy too
		n.disk.depot.Remember(r)
	} else if len(verify.Notes([][]byte{r.Data})) > 0 {
		n.guest.adding.Lock()
		defer n.guest.adding.Unlock()
		n.guest.Records = append(n.guest.Records, bytes.Clone(r.Data))
	}
}

// saveGuestNotes is part of each sync. A failure stops nothing, since a finished copy needs no room, and the next sync tries again.
func (n *Node) saveGuestNotes() {
	g := n.guest
	if g == nil {
		return
	}
	g.adding.Lock()
	now := &guestNotes{Job: g.Job, Records: g.Records}
	g.adding.Unlock()
	var body bytes.Buffer
	if len(now.Records) > g.saved && gob.NewEncoder(&body).Encode(now) == nil && store.WriteNote(n.cfg.Out, guestNote, body.Bytes()) == nil {
		g.saved = len(now.Records)
	}
}
