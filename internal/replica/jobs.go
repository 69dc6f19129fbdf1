package replica

import (
	"slices"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/protocol/budget"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// This file takes from earlier jobs what is no file's bytes: the count of reads, the seal's table, and who has finished.

func (h *importer) takeFromJobs() error {
	counting, finishedAlike := !h.finished, h.finished
	var table []byte
	for _, p := range h.places {
		if p.refetching() || h.finished && p.root == h.out {
			continue
		}
		outline, err := depot.ReadHead(p.out)
		if err != nil {
			continue
		}
		sameSeal := len(h.job.SealPages) > 0 && slices.Equal(outline.SealPages, h.job.SealPages)
		if sameSeal {
			kept, err := store.ReadTable(p.out)
			if err != nil && !disk.Missing(err) {
				return err
			} else if err = h.takePages(kept); err != nil {
				return err
			} else if outline.Finished || p.Published() {
				finishedAlike, table = true, kept
			}
		}
		// Each job's count includes those before it. A job that is older than a finished one is of an earlier billing period.
		finished := p.Published() || outline.Finished
		if counting && (!finished || outline.MayGoOn(p.output(), h.job)) {
			r, err := p.open()
			if err == nil && r != nil {
				err = h.takeFromJob(r, sameSeal)
			}
			if err != nil {
				return err
			}
		}
		counting = counting && !finished
	}
	h.store.SetReads(h.reads)
	return h.rebuildTable(table, finishedAlike)
}

func (h *importer) takeFromJob(r *Replica, sameSeal bool) error {
	fresh := h.judged == depot.Judgement{}
	if r.night.GoesOn(r.Job, h.job) && r.reads > h.reads {
		h.reads = r.reads
		depot.KeepRecord(h.store, budget.InheritedRecord)
		depot.KeepRecord(h.store, budget.ResolvingRecord(r.resolving))
	}
	// A job that was done may find that its fleet has left. Without their done messages it would never leave.
	if fresh && r.Published() && r.root == h.out && r.night.Job == h.job.ID {
		notes := depot.GuestNotes(h.out, h.job)
		if r.storeID == h.job.ID {
			past, err := depot.ReadPast(r.out)
			if err != nil {
				return err
			}
			_, records := depot.Left(h.job, past.Records)
			notes = verify.Notes(records)
		}
		for _, note := range notes {
			depot.KeepRecord(h.store, note)
		}
	}
	if fresh && sameSeal && !r.Finished() {
		return h.takeBegunPages(r)
	}
	return nil
}
