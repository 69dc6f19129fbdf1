package store

// A note is a small file of the caller's in an output's state folder. It outlives
// jobs, and is read back either whole or not at all.

const notePrefix = "note-"

// WriteNote replaces a note, atomically and durably.
func WriteNote(out, name string, body []byte) error {
	h, err := newHome(OS, out)
	if err != nil {
		return err
	}
	return explain(h.writeMemo(notePrefix+name, memo{body: body}))
}

// ReadNote returns a note, or nil, and when it was written by the disk's clock.
func ReadNote(out, name string) (body []byte, written int64) {
	h, err := newHome(OS, out)
	if err != nil {
		return nil, 0
	}
	info, err := h.fs.Stat(h.path(notePrefix + name))
	m, _ := h.readMemo(notePrefix + name)
	if err != nil || m == nil {
		return nil, 0
	}
	return m.body, info.Modified
}

// RemoveNote removes a note, if there is one.
func RemoveNote(out, name string) error {
	h, err := newHome(OS, out)
	if err != nil {
		return err
	}
	return removeAll(h.fs, h.path(notePrefix+name))
}
