package replica

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// resume is for a job that gave way unfinished, as to a wrong command, and has come back. Its earlier self had paid
// for more than its saved pieces: for the beginnings of others, for spot checks, and for what a slow sync had only logged.
// They are taken once, along with its count of reads, so that none comes back which the job has since let go of.
func (h *importer) resume(bases []*Replica, policy depot.Policy) error {
	at := slices.IndexFunc(bases, func(r *Replica) bool { return r.Finished() || r.Job.ID == h.job.ID })
	if at < 0 || bases[at].refuted() || h.reads > 0 || h.finished || slices.Contains(h.failed, true) {
		return nil
	} else if bases[at].Finished() {
		return h.resumeFinished(bases[at:])
	}
	for self := range h.opener.each(bases[at : at+1]) {
		return h.resumeFrom(self, bases, policy)
	}
	return h.opener.err
}

func (h *importer) resumeFrom(self *Replica, bases []*Replica, policy depot.Policy) error {
	barred := self.barredTo(h.job, policy, bases)
	wanted := func(piece int) bool {
		return self.everyFile(piece, func(file int) bool { return !h.job.Spoilt[file] && !barred[file] })
	}
	table, err := store.ReadTable(self.out)
	if err != nil && !disk.Missing(err) {
		return err
	}
	return depot.Resume(h.store, h.job, self.out, wanted, func(piece int) ([]byte, error) {
		if h.held[piece] {
			return nil, nil
		}
		return self.inPlace(piece, table)
	})
}

// resumeFinished is for a job that was done in the copy that stands at the output, as itself or as a guest. Its fleet may have
// left. Without the seal's table it would then wait, and without the farewells it would never leave.
func (h *importer) resumeFinished(bases []*Replica) error {
	at := slices.IndexFunc(bases, func(r *Replica) bool { return r.Published() && r.root == h.out && r.night.Job == h.job.ID })
	if at < 0 || !slices.Equal(bases[at].Job.SealPages, h.job.SealPages) {
		return nil
	}
	self := bases[at]
	notes := depot.GuestNotes(h.out, h.job)
	if self.storeID == h.job.ID {
		past, err := depot.ReadPast(self.out)
		if err != nil {
			return err
		}
		_, records := depot.Left(h.job, past.Records)
		notes = verify.Notes(records)
	}
	for _, note := range notes {
		depot.KeepRecord(h.store, note)
	}
	return h.takePagesOf(self)
}

// inPlace returns whatever lies in a piece's place, or nil if that is lost. An error says nothing of it.
func (r *Replica) inPlace(piece int, table []byte) ([]byte, error) {
	at := r.Job.Layout.Piece(piece)
	if r.Job.Files[at.File].Seal {
		return pageIn(table, at), nil
	}
	data := make([]byte, at.Size)
	for e := range r.Job.Layout.Extents(piece) {
		if ok, err := r.readInPlace(e, e.Of(data)); !ok {
			return nil, err
		}
	}
	return data, nil
}

func (r *Replica) readInPlace(e dataset.Extent, buf []byte) (ok bool, err error) {
	if _, ok, err := present(r.path(e.File)); !ok {
		return false, err
	}
	f, err := store.OpenSaved(r.out, r.path(e.File))
	if err != nil {
		return false, err
	}
	defer f.Close()
	if n, _ := f.ReadAt(buf, e.Offset); n < len(buf) {
		return false, f.Outage()
	}
	return true, nil
}
