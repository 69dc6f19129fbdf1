package resolve

import (
	"iter"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/lastsync"
	"mete/internal/store"
)

// lastSync returns what is remembered of an output's syncs. If the note is lost, or an earlier release kept none, it is
// made again from the jobs' records. With none of those either, this peer judges as a new one would.
func (t Terms) lastSync(out string) lastsync.Note {
	note, found, _ := lastsync.Read(out)
	if !found {
		for j := range t.earlierJobs(out) {
			note = note.With(j)
		}
	}
	return note
}

// earlierJobs yields the jobs on record, from the newest back to the last that finished. A record that cannot be read is passed over.
func (t Terms) earlierJobs(out string) iter.Seq[*job.Job] {
	return func(yield func(*job.Job) bool) {
		outs := []string{out}
		if t.Outs != nil {
			outs = t.Outs()
		}
		for _, out := range outs {
			archived, _ := store.Archived(out)
			for _, record := range append([]store.ArchivedJob{{Out: out}}, archived...) {
				if past, err := depot.ReadPast(record.Out); err == nil && (!yield(past.Job) || past.Finished || record.Stands) {
					return
				}
			}
		}
	}
}

// noteBegun adds a tree's files to the note. A full disk must not stop the sync that may make room, and NoteDone writes the note again.
func (t Terms) noteBegun(out string, l Listing, j *job.Job) {
	if !l.single() {
		_ = t.lastSync(out).With(j).Write(out)
	}
}

// NoteDone follows done at out. It forgets the files of earlier syncs, and what is kept of the seals that no version has.
func (r Resolved) NoteDone(out string) {
	if r.Home == "" {
		return
	}
	if r.keepSealWith(out); r.tree {
		_ = lastsync.Finish(r.Home, r.Job) // or else the next sync also asks about files that have gone before
	}
}
