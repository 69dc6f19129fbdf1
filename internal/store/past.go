package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// This file reads the record of a job that is not open.

// A Past is what is on record of the last job that was opened for an output.
type Past struct {
	ID        dataset.Hash // the name that it was opened under
	Meta      []byte
	Pieces    []Piece
	Records   [][]byte
	Reads     int64
	Published bool // the output is that job's
	Finished  bool // it has been, though it may be gone
	// Lost has the last root of each piece that was settled, and has been dropped.
	Lost map[int]dataset.Hash
	// Fickle has the pieces that have been settled with more than one root.
	Fickle map[int]bool
}

// ReadPast reads an output's record. It changes nothing and checks no data. If there
// is no state, the error wraps fs.ErrNotExist. A nil fsys means OS.
func ReadPast(fsys disk.FS, out string) (Past, error) { return ReadPastPages(fsys, out, nil) }

// ReadPastPages is ReadPast, and gives pages as many of Options.MetaPages as can be read.
func ReadPastPages(fsys disk.FS, out string, pages state.PageReader) (Past, error) {
	return readPast(fsys, out, pages, true)
}

// ReadOutline is ReadPastPages without all that the journal says, which may be far larger than the rest.
func ReadOutline(out string, pages state.PageReader) (Past, error) {
	return readPast(nil, out, pages, false)
}

// Leaving names, for ReadPast, the job of the copy at an output if that is on its way into the archive. Otherwise it returns "".
func Leaving(out string) string {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return ""
	}
	left, _ := h.leaving().folder().ReadMemo(state.Job)
	if current, _ := h.currentReceiptPart(topEntry); left == nil || current == nil || current.job != left.Job {
		return ""
	}
	return h.leaving().dir
}

func (h home) leaving() home { return home{fs: h.fs, dir: h.path(state.Archiving)} }

func readPast(fsys disk.FS, out string, pages state.PageReader, withJournal bool) (Past, error) {
	h, err := newHome(fsys, out)
	if err != nil {
		return Past{}, err
	}
	journals := []home{h}
	if above := filepath.Dir(h.out); h.out == state.Archiving.In(above) && filepath.Ext(above) == ".mete" { // see Leaving. The journal moves after the memo
		h.dir = h.out
		journals = []home{{fs: h.fs, dir: above}, h}
	}
	var job *state.Memo
	if pages == nil {
		job, err = h.folder().ReadMemo(state.Job)
	} else {
		job, _, err = h.folder().ReadTable(state.Job, pages)
	}
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("only the user who synced %s may read its record: %w", out, err)
	}
	if err != nil {
		return Past{}, err
	}
	if job == nil {
		for _, name := range []state.Name{state.Archiving, state.Archive} { // one job is giving way to the next
			if _, exists, _ := disk.Stat(h.fs, h.path(name)); exists {
				return Past{}, fmt.Errorf("the last sync of %s has not finished; the same command completes it: %w", out, os.ErrNotExist)
			}
		}
		return Past{}, fmt.Errorf("no intact record of %s in %s; sync it with mete get first: %w", out, h.dir, os.ErrNotExist)
	}
	past := newHistory()
	for i := 0; withJournal && i < len(journals) && past.end == 0; i++ {
		if past, err = journals[i].readHistory(state.NewFramer(job.Job), dataset.MaxPieces); err != nil {
			return Past{}, err
		}
	}
	current, err := h.currentReceiptPart(topEntry)
	p := Past{ID: job.Job, Meta: job.Body, Pieces: past.sortedPieces(), Records: past.records, Reads: past.reads, Lost: past.lost, Fickle: past.fickle}
	p.Published = current != nil && current.job == job.Job
	if p.Finished = p.Published; current == nil && err == nil {
		current, err = h.readReceiptPart(state.Published, topEntry)
		p.Finished = current != nil && current.job == job.Job
	}
	return p, err
}

// ReadTable returns as much as an output's job has of the table of its seal.
func ReadTable(out string) ([]byte, error) { return state.Bytes(state.SealTable).Read(out) }
