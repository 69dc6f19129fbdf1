// Package legacy turns the records of earlier releases into facts. It reads what releases d013375 (finished
// outputs only), 0790001, 991d55c, dea0d410 and a45b5564 left in a state folder.
//
// Those releases recorded that a piece was settled, and kept marks that said when not to trust it. This package
// is the only code that knows what the marks mean. It gives each piece the evidence that its record can show, and no more.
// It copies no bytes, and changes no old record. The store removes those when a later job publishes.
//
//	legacy.go    finds the old jobs, and converts each once
//	marks.go     decodes the marks in a job's journal
//	pieces.go    states the facts about whole pieces
//	loose.go     states the facts about chunks that lie in no whole piece
//	retract.go   states what the job found to be false
//	notes.go     reads the notes that lie beside the records
package legacy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/state"
	"mete/internal/store"
)

// Convert adds to an output's log the facts that the records of earlier releases can show, unless it has done so before.
// It may be cut short at any point, and repeated. The caller keeps other processes away from the output.
func Convert(out string) error {
	folder, err := state.FolderOf(nil, out)
	if err == nil {
		err = store.GatherArchived(out)
	}
	if err == nil {
		err = convert(folder, folder)
	}
	if err != nil {
		return fmt.Errorf("can't take up what an earlier release saved of %s, which is kept for the next try: %w", out, disk.Explain(err))
	}
	return nil
}

// convert reads the old records in one folder, and writes to the log in another. Only tests give two different folders.
func convert(from, to state.Folder) error {
	records, err := findRecords(from)
	if err != nil || len(records) == 0 {
		return err
	}
	if done, err := wereConverted(to, records); done || err != nil {
		return err
	}
	log, err := facts.Open(to)
	if err != nil {
		return err
	}
	defer log.Close()
	for n, r := range records {
		// The log's clock starts at zero. So every retraction that a later job makes covers these facts, even if they are added again.
		if err := addFacts(log, from, r, int64(n-len(records))); err != nil {
			return err
		}
	}
	if err := log.Sync(); err != nil {
		return err
	}
	return noteConverted(to, records)
}

// A record is where an earlier release left one job.
type record struct {
	out      string // the output that depot.ReadPast takes for it, or "" for the note of release 0790001
	dir      string // the folder that has its files
	id       dataset.Hash
	written  int64 // when its list of files was recorded, in Unix nanoseconds
	size     int64 // of its logs
	finished bool  // its place shows that it has been published
	inPlace  bool
}

// findRecords returns the jobs of earlier releases in a state folder, oldest first. It reads only their heads.
func findRecords(home state.Folder) (found []record, err error) {
	if info, exists, err := disk.Stat(home.FS, home.Path(state.LastNight)); exists {
		found = append(found, record{dir: home.Path(state.LastNight), size: info.Size, finished: true})
	} else if err != nil {
		return nil, err
	}
	archived, err := store.Archived(home.Out)
	if err != nil {
		return nil, err
	}
	var places []record
	for _, j := range slices.Backward(archived) {
		places = append(places, record{out: j.Out, dir: state.Dir(j.Out), finished: j.Stands})
	}
	for _, r := range append(places, record{out: home.Out, dir: home.Dir, inPlace: true}) {
		if old, err := r.readHead(home); err != nil {
			return nil, err
		} else if old {
			found = append(found, r)
		}
	}
	return found, nil
}

// readHead fills in the record, and reports whether its place holds a job of an earlier release.
func (r *record) readHead(home state.Folder) (old bool, err error) {
	head, err := state.Folder{FS: home.FS, Dir: r.dir}.ReadMemo(state.Job)
	if head == nil || !isOld(head.Body) {
		return false, err
	}
	info, err := home.FS.Stat(state.Job.In(r.dir))
	r.id, r.written = head.Job, info.Modified
	for _, name := range []state.Name{state.Journal, state.Parts, state.Unsynced} {
		info, _, failure := disk.Stat(home.FS, name.In(r.dir))
		r.size, err = r.size+info.Size, cmp.Or(err, failure)
	}
	return true, err
}

// isOld reports whether an earlier release wrote the head of a job's record. Up to release 991d55c that was JSON alone.
func isOld(head []byte) bool {
	return slices.ContainsFunc([]string{"mete job 3\n", "{", "["}, func(start string) bool { return bytes.HasPrefix(head, []byte(start)) })
}

// addFacts adds all that one record shows to a log, at one tick of its clock.
func addFacts(log *facts.Log, home state.Folder, r record, at int64) error {
	j, err := readJob(home, r)
	if disk.Missing(err) || errors.Is(err, depot.ErrBadRecord) { // such a record shows nothing
		return nil
	} else if err != nil {
		return err
	}
	j.log, j.at = log, at
	j.retract()
	j.addPieces()
	j.addLoose()
	return j.err
}

func readJob(home state.Folder, r record) (*oldJob, error) {
	read := func() (depot.Past, error) { return depot.ReadPast(r.out) }
	if r.out == "" {
		read = func() (depot.Past, error) { return LastNight(home.Out) }
	}
	past, err := read()
	if err != nil {
		return nil, err
	}
	j := &oldJob{Job: past.Job, record: r, home: home, host: past.Host, past: past.Past}
	j.id, j.marks = past.ID, decodeMarks(past.Job, past.Records)
	if j.finished = r.finished || past.Finished; !j.finished && r.inPlace {
		j.finished, err = lostItsReceipt(home)
	}
	if err == nil && j.Declaration.Byzantine {
		j.reader, err = readReader(home, r)
	}
	if err == nil && j.finished {
		j.retimed, err = readRetimed(home.Out, j.id)
	}
	return j, err
}

// lostItsReceipt reports whether the job in place has been published, though its receipt can no longer be read.
func lostItsReceipt(home state.Folder) (bool, error) {
	if receipt, err := home.ReadMemo(state.Published); receipt != nil || err != nil {
		return false, err
	}
	for path, wanted := range map[string]bool{home.Out: true, home.Path(state.Delivered): true,
		home.Path(state.Stage): false, home.Path(state.Archive): false, home.Path(state.Publishing): false} {
		if _, exists, err := disk.Stat(home.FS, path); exists != wanted || err != nil {
			return false, err
		}
	}
	return true, nil
}
