package readback

import (
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// A check outlasts its job only if the kernel has watched the file without a gap, from before that check until the next job is done.
// No time stamp counts, because mete's own links, renames and removals move a file's change time, and so could hide another program's write.
//
// The watch is a tripwire.Mark. While mete itself writes to a large file, it is a wire that ignores those writes.
// Where one takes over from the other, the new one is laid before the old one is looked at for the last time.

// fileMarks is what mark has found of a unit.
type fileMarks struct {
	each   []tripwire.Mark // by extent of its first piece
	sole   bool            // see unit.sole
	cloned *recordedFile   // the earlier file whose blocks it has, if any
}

// mark follows the laying of a unit's wire, and comes before its checks. Without History.Fresh it does nothing.
func (c *Checker) mark(u *unit) (m fileMarks) {
	if c.marks == nil {
		return m
	}
	at := c.Layout.Piece(int(u.first))
	if u.wire >= 0 {
		info, _ := disk.OS.Stat(c.path(u))
		m.sole = info.Links == 1
	} else if !at.Pack {
		c.Disk.Reopen(at.File) // a file that is open for writing has no mark
	}
	for e := range c.Layout.Extents(int(u.first)) {
		m.each = append(m.each, c.History.marks.Of(c.Disk.Path(e.File), u.wire >= 0))
	}
	c.mu.Lock()
	from := c.earlier
	c.mu.Unlock()
	if _, known := from.find(m.each[0]); !known && from.published != nil && m.each[0] != 0 {
		root, _ := c.Disk.SyncedRoot(int(u.first))
		if was, ok := from.published.paths[root]; ok && c.History.isClone(c.path(u), was) {
			m.cloned = &was.recordedFile
		}
	}
	return m
}

// keepMarks takes what mark returned. The caller holds mu.
func (c *Checker) keepMarks(u *unit, m fileMarks) {
	if m.each == nil {
		return
	} else if u.sole = m.sole; m.cloned != nil {
		c.clones[m.each[0]] = *m.cloned
	}
	for e := range c.Layout.Extents(int(u.first)) {
		c.marks[e.File], m.each = m.each[0], m.each[1:]
	}
}

func (c *Checker) markOf(file int) tripwire.Mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.marks[file]
}

// isClone reports whether the file at path, which is marked already, has the blocks of an earlier file that nobody has written to.
func (h *History) isClone(path string, of recordedPath) bool {
	return tripwire.SameBlocks(path, of.path) && h.marks.Of(of.path, of.size >= LargeFile).Proves(of.mark)
}

// find returns the earlier file that has this mark.
func (e earlier) find(mark tripwire.Mark) (recordedFile, bool) {
	if f, ok := e.published.find(mark); ok {
		return f, true
	}
	return e.twin.find(mark)
}

// origin returns the earlier file whose checks a file may take over. With inPlace, that is only for a piece which this job has not written.
func (c *Checker) origin(from earlier, file int, inPlace bool) (recordedFile, bool) {
	c.mu.Lock()
	mark := c.marks[file]
	f, ok := c.clones[mark]
	c.mu.Unlock()
	if ok {
		return f, true
	} else if f, ok = from.find(mark); ok || !inPlace || from.twin == nil {
		return f, ok
	}
	w, ok := from.twin.watched[c.Layout.Files.At(file).Name]
	return w.recordedFile, ok && !from.twin.wires.Tripped(w.wire, c.Disk.Path(file), true)
}

// markWatched comes before a look at the wire of a large file that has been published, and that mete has therefore closed.
// A wire ignores a write through any name that has been removed, so a file that has had other names keeps the mark that it had before its checks.
func (c *Checker) markWatched(u *unit) {
	c.mu.Lock()
	sole := u.sole
	c.mu.Unlock()
	if sole {
		mark := c.History.marks.Of(c.path(u), true)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.marks[c.Layout.Piece(int(u.first)).File] = mark
	}
}

// marksStand reports whether the files of a unit still have the marks that they had before their checks, if they had any.
func (c *Checker) marksStand(u *unit) bool {
	if c.marks == nil {
		return true
	}
	for e := range c.Layout.Extents(int(u.first)) {
		if mark := c.markOf(e.File); mark != 0 && !c.History.marks.Stands(c.Disk.Path(e.File), mark) {
			return false
		}
	}
	return true
}
