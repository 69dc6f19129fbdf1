package depot

import (
	"slices"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/store"
)

// An Outline is a job's record in a tenth of the memory that ReadPast takes. Its header has Files only if an earlier release wrote it.
type Outline struct {
	recordHeader
	Published bool
	Count     int // of the files

	beside string       // the output whose state folder has it
	id     dataset.Hash // of its store
	pages  encodedFiles
}

// ReadOutline reads an output's record.
func ReadOutline(out string) (*Outline, error) {
	r := &Outline{beside: out}
	past, err := store.ReadPastPages(nil, out, &r.pages)
	if err != nil {
		return nil, err
	}
	header, current, err := decodeHeader(past.Meta)
	if !current {
		header, err = importRecord(past.Meta)
		r.Count = len(header.Files)
	} else if err == nil {
		r.Count, err = r.pages.count()
	}
	r.recordHeader, r.id, r.Published = header, past.ID, past.Published
	return r, err
}

// MayList reports false only if the job has no file that is wanted. It calls wanted from several goroutines.
func (r *Outline) MayList(wanted func(dataset.File) bool) bool {
	var found atomic.Bool
	return r.eachPage(func(p *decodedPage) {
		if slices.ContainsFunc(p.files, wanted) {
			found.Store(true)
		}
	}) != nil || found.Load()
}

func (r *Outline) eachPage(visit func(*decodedPage)) error {
	if r.Files == nil {
		return r.pages.eachPage(visit)
	}
	visit(&decodedPage{files: r.Files})
	return nil
}
