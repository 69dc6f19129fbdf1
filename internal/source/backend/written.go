package backend

import (
	"sync"
	"time"

	"mete/internal/dataset"
)

// WriteTimes knows when objects were written, in a store that may keep an ETag when the bytes change.
// A File has no room for that, and its ModTime may be the uploader's. A nil WriteTimes knows of no such object.
type WriteTimes struct {
	// Listed says that a file's ModTime is that time, unless Note has said otherwise.
	Listed bool

	noted sync.Map // of writeTime, by name
}

type writeTime struct{ modTime, written int64 }

// Note records the time of writing of a file that has just been described.
func (w *WriteTimes) Note(f dataset.File, written time.Time) {
	if w != nil && !f.Seal {
		w.noted.Store(f.Name, writeTime{f.ModTime, max(written.Unix(), 0)})
	}
}

// Of returns a file's time of writing in Unix seconds, or 0.
func (w *WriteTimes) Of(f dataset.File) int64 {
	if w == nil || f.Size == 0 {
		return 0
	} else if noted, ok := w.noted.Load(f.Name); ok && noted.(writeTime).modTime == f.ModTime {
		return noted.(writeTime).written
	} else if w.Listed {
		return f.ModTime / int64(time.Second)
	}
	return 0
}
