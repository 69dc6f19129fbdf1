package store

import "mete/internal/dataset"

// A Handover links the two openings of a job's store: to import from older copies, and then to run. It spares the
// second the checks by which Open refuses a job early, and mostly the survey of the files. Publish still makes both.
type Handover struct {
	job   dataset.Hash
	files *files // nil if they must be surveyed again
}

// Handover follows the last Sync of a store that is about to be closed.
func (s *Store) Handover() *Handover {
	h := &Handover{job: s.job}
	if !s.files.needSurvey.Load() {
		h.files = s.files
	}
	return h
}

// takeFiles gives a new store the places of the files, and reports whether it could. It does so only once, as that store may move them.
func (h *Handover) takeFiles(to *files) bool {
	if h == nil || h.files == nil {
		return false
	}
	from := h.files
	h.files = nil
	to.each, to.published = from.each, from.published
	to.misfitting.Store(from.misfitting.Load())
	to.sharedMistimed.Store(from.sharedMistimed.Load())
	return true
}
