package readback

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/tripwire"
)

// A History is what the jobs of one agent have in common. Under Fresh it hands the checks of one version on to the next.
// It is kept in memory only, so a new process has none. The zero value remembers nothing.
type History struct {
	// Fresh is how long a check stays good for later jobs. With zero, each job reads all of its copy.
	Fresh time.Duration
	// Pacer paces the reads between jobs. Several Histories may share it. If it is nil, this one has its own.
	Pacer *background.Pacer
	pacer background.Pacer

	clock clock
	marks tripwire.Marks

	mu        sync.Mutex
	published *record // of the last copy that was published
	twin      *record // of that copy's twin

	ahead      *ahead // that no job has taken over yet
	aheadCalls int    // of ReadAhead

	// These are the last published copy's.
	hashFile  FileHash
	pieceSize int64
	scratch   string
}

// SetClock is for tests. It comes before any other call.
func (h *History) SetClock(now func() time.Time) { h.clock.source = now }

// Rest is background.Pacer's, for all idle work on the disk.
func (h *History) Rest(ctx context.Context, worked time.Duration) error {
	return cmp.Or(h.Pacer, &h.pacer).Rest(ctx, worked)
}

// Period returns how long a round of Roll may take, given how often the operator wants rot to be looked for. Zero is never.
func (h *History) Period(scrub time.Duration) time.Duration {
	if h == nil || h.Fresh == 0 {
		return scrub
	}
	return max(min(cmp.Or(scrub, h.Fresh), h.Fresh/4*3), 1) // the rest of a check's life is for the next job
}

// A record is what a checker knew of some files. No job uses it before that checker has closed.
type record struct {
	files     []recordedFile // in order of mark
	pieceSize int64
	roots     []dataset.Hash // by piece
	pieces    []piece        // as they stood at the close; nil until then
	parts     *spool
	paths     map[dataset.Hash]recordedPath // of the files that are in no pack, by the root of their first piece
	config    *Config                       // nil once the checker has closed

	// These are set only for a twin.
	at      []moment // by piece, for the files that are copies
	wires   *tripwire.Wires
	watched map[string]watchedFile // its large files, by name
	taken   bool                   // see HandOver
}

type recordedFile struct {
	size       int64
	mark       tripwire.Mark // that it had before its checks
	piece, nth int32         // its first piece, and which of that piece's extents it is
	file       int32         // its place in the job's files
	copied     bool          // it is a twin's file that has checks of its own, and not those of the published file
}

type recordedPath struct {
	recordedFile
	path string
}

// find returns the recorded file that has this mark.
func (r *record) find(mark tripwire.Mark) (f recordedFile, ok bool) {
	if r == nil {
		return f, false
	}
	at, ok := slices.BinarySearchFunc(r.files, mark, func(f recordedFile, mark tripwire.Mark) int { return cmp.Compare(f.mark, mark) })
	if !ok {
		return f, false
	}
	return r.files[at], true
}

func (r *record) sortFiles() {
	slices.SortFunc(r.files, func(a, b recordedFile) int { return cmp.Compare(a.mark, b.mark) })
}

// Published says that the copy has passed, and is in place. From now on no check lapses, since done has been earned.
func (c *Checker) Published() {
	var r *record
	if c.marks != nil {
		r = &record{pieceSize: int64(c.Layout.PieceSize()), roots: make([]dataset.Hash, len(c.pieces)), parts: c.parts, config: &c.Config, paths: map[dataset.Hash]recordedPath{}}
		for index := range c.pieces {
			r.roots[index], _ = c.Disk.SyncedRoot(index)
			nth := int32(0)
			for e := range c.Layout.Extents(index) {
				if f := (recordedFile{size: c.Layout.Files.Size(e.File), mark: c.markOf(e.File), piece: int32(index), nth: nth, file: int32(e.File)}); e.Offset == 0 && f.mark != 0 {
					if r.files = append(r.files, f); !c.Layout.Piece(index).Pack {
						r.paths[r.roots[index]] = recordedPath{f, c.Disk.Path(e.File)}
					}
				}
				nth++
			}
		}
		r.sortFiles()
		c.History.marks.Keep(func(mark tripwire.Mark) bool { _, ok := r.find(mark); return ok })
	}
	go c.ahead.close() // Close waits for it
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served, c.record, c.earlier, c.aheadIn = true, r, earlier{}, 0
	c.History.replace(r)
	c.History.noteKind(&c.Config)
}

// noteKind remembers what the next read-ahead needs to know of a job.
func (h *History) noteKind(cfg *Config) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hashFile, h.pieceSize, h.scratch = cfg.HashFile, int64(cfg.Layout.PieceSize()), cfg.Scratch
}

// replace forgets everything, and then remembers a published copy, unless that is nil.
func (h *History) replace(published *record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if old := h.published; old != nil && old.pieces != nil { // otherwise its checker still has the spool
		old.parts.close()
	}
	h.published = published
	h.setTwin(nil)
}

// setTwin replaces the record of the twin. The caller holds mu.
func (h *History) setTwin(twin *record) {
	if h.twin != nil {
		h.twin.wires.Close()
	}
	h.twin = twin
}

// retract comes before a published copy changes. The caller holds mu.
func (c *Checker) retract() {
	if c.record != nil {
		c.record = nil
		c.History.replace(nil)
	}
}

// disbelieve follows any sign that the disk has lost something. No check of an earlier job counts after that. The caller holds mu.
func (c *Checker) disbelieve() {
	if c.record, c.earlier, c.aheadIn = nil, (earlier{}), 0; !c.ofTwin {
		c.History.replace(nil)
	}
}

// bequeath completes the checker's record, and reports whether the History has taken over the spool with it.
func (c *Checker) bequeath() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, r := c.History, c.record
	h.mu.Lock()
	defer h.mu.Unlock()
	if r == nil || r != h.published {
		return false
	}
	r.pieces, r.config = append([]piece{}, c.pieces...), nil
	return true
}

// earlier holds the records that a job may take checks from. Either may be nil.
type earlier struct{ published, twin *record }

func (h *History) earlier() (e earlier) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.published == nil || h.published.pieces == nil {
		return e
	}
	if e.published = h.published; h.twin != nil && h.twin.taken {
		e.twin = h.twin
	}
	return e
}
