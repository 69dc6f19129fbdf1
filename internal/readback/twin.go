package readback

import (
	"context"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// The next job starts from the twin of the published copy (see store.BuildTwin), so the twin needs checks too.
// A clone shares the blocks of the published file, and so its checks. A copy has a checker of its own.

// WatchTwin comes before the twin of the published copy is built. Call the result once the twin of out is in a folder.
// That keeps the twin's checks young until ctx ends. Without Fresh, or if the copy has changed in between, it does nothing.
func (h *History) WatchTwin() func(ctx context.Context, out, folder string, cloned bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	original := h.published
	if h.twin = nil; original == nil || original.untouched == nil {
		return func(context.Context, string, string, bool) {}
	}
	cfg, untouched := original.config, original.untouched
	return func(ctx context.Context, out, folder string, cloned bool) {
		twin := surveyTwin(ctx, cfg, original, out, folder, cloned, untouched())
		if !cloned && len(twin.files) > 0 {
			twin.at = rollTwin(ctx, cfg, original, twin)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.published == original {
			h.twin = twin
		}
	}
}

// surveyTwin records the twin's files. A clone counts only if nobody has touched its original.
func surveyTwin(ctx context.Context, cfg Config, original *record, out, folder string, cloned bool, untouched func(int, tripwire.Stamp) bool) *record {
	twin := &record{folder: folder}
	fsys, release := disk.Keeping(disk.OS)
	defer release()
	files := slices.Clone(original.files)
	slices.SortFunc(files, func(a, b recordedFile) int { return int(a.name - b.name) })
	for _, f := range files {
		name := cfg.Layout.Files[f.name].Name
		info, err := fsys.Stat(disk.Join(folder, name))
		if ctx.Err() != nil {
			break
		} else if err != nil || info.Type != 0 || info.ID == f.stamp.Inode || info.Size != f.stamp.Size || info.Modified != f.stamp.Modified {
			continue
		} else if now, _ := fsys.Stat(disk.Join(out, name)); cloned && (now.ID != f.stamp.Inode || !untouched(int(f.name), tripwire.StampFrom(now))) {
			continue
		}
		twin.files, twin.names = append(twin.files, recordedFile{tripwire.StampFrom(info), f.piece, f.nth, int32(len(twin.names))}), append(twin.names, name)
	}
	return twin
}

// rollTwin reads the pieces that lie wholly in the twin, round and round, and returns the moment of each one's last check.
// A wrong piece gets none, so the job that takes the twin reads it, and repairs it.
func rollTwin(ctx context.Context, cfg Config, original, twin *record) []moment {
	cfg.Disk, cfg.Retry = twinDisk{cfg.Disk, cfg.Layout, twin.folder, original.roots}, func(_ int, read func() error) error { return read() }
	c := New(cfg)
	defer c.Close()
	c.ofTwin = true
	extents := make([]int, len(c.units))
	for _, f := range twin.files {
		extents[c.pieces[f.piece].unit]++
	}
	for index := range c.pieces {
		p := &c.pieces[index]
		p.at, p.present = never, extents[p.unit] == c.Layout.ExtentsBefore(index+1)-c.Layout.ExtentsBefore(index)
	}
	for c.Roll(ctx, c.History.Period(0), func() bool { return false }, func(int) {}) {
	}
	at := make([]moment, len(c.pieces))
	for index, p := range c.pieces {
		if at[index] = p.at; p.state == spoilt {
			at[index] = never
		}
	}
	return at
}

// HandOver comes just before a job may take the twin, and after the function that WatchTwin returned has ended.
// It forgets the files that have been touched since they were surveyed, or that an earlier try has taken.
func (h *History) HandOver() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	twin := h.twin
	if twin == nil || twin.folder == "" {
		h.twin = nil
		return
	}
	_ = disk.Each(disk.OS, len(twin.files), func(fsys disk.FS, i int) error {
		f := &twin.files[i]
		if info, _ := fsys.Stat(disk.Join(twin.folder, twin.names[f.name])); tripwire.StampFrom(info) != f.stamp {
			f.stamp = tripwire.Stamp{}
		}
		return nil
	})
	twin.files, twin.folder, twin.names = slices.DeleteFunc(twin.files, func(f recordedFile) bool { return f.stamp == tripwire.Stamp{} }), "", nil
	twin.sortFiles()
}

// A twinDisk reads a twin's files in place of the published ones. It serves only Roll.
type twinDisk struct {
	Disk
	layout *dataset.Layout
	folder string
	roots  []dataset.Hash
}

func (d twinDisk) SyncedRoot(piece int) (root dataset.Hash, ok bool) {
	if piece >= len(d.roots) { // the seal's pages have no twin
		return root, false
	}
	return d.roots[piece], true
}

func (d twinDisk) ReadStoredRange(file int, offset int64, size int, buf []byte) ([]byte, error) {
	return disk.ReadStored(disk.OS, disk.Join(d.folder, d.layout.Files[file].Name), offset, size, buf)
}

func (d twinDisk) ReadPackStored(piece int, buf []byte) ([]byte, error) {
	size := d.layout.Piece(piece).Size
	one := disk.StoredBuffer(size)
	for e := range d.layout.Extents(piece) {
		data, err := d.ReadStoredRange(e.File, 0, e.Size, one)
		if err != nil {
			return nil, err
		}
		copy(e.Of(buf), data)
	}
	return buf[:size], nil
}

// CheckCached has nothing to compare, since the building of a twin evicts what it has written.
func (twinDisk) CheckCached(int, []byte) error { return nil }
