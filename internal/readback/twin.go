package readback

import (
	"context"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// The next job starts from the twin of the published copy (see store.BuildTwin), so the twin needs checks too.
// A clone shares the blocks of the published file, and so its checks. A copy has a checker of its own.

// WatchTwin comes before the twin of the published copy is built. Call the result once the twin of out is in a folder.
// That keeps the twin's checks young until ctx ends. Without Fresh, or if the copy has changed in between, it does nothing.
func (h *History) WatchTwin() func(ctx context.Context, out, folder string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	original := h.published
	if h.setTwin(nil); original == nil || original.config == nil {
		return func(context.Context, string, string) {}
	}
	cfg := *original.config
	return func(ctx context.Context, out, folder string) {
		twin := h.surveyTwin(ctx, cfg.Layout, original, out, folder)
		if slices.ContainsFunc(twin.files, func(f recordedFile) bool { return f.copied }) {
			twin.at = rollTwin(ctx, cfg, original, twin, folder)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.published == original {
			h.setTwin(twin)
		} else {
			twin.wires.Close()
		}
	}
}

// A watchedFile is a large file of a twin. A job's own writes end its mark, so it has a wire too, which ignores those.
type watchedFile struct {
	recordedPath
	wire int
}

// surveyTwin marks and records the twin's files.
func (h *History) surveyTwin(ctx context.Context, layout *dataset.Layout, original *record, out, folder string) *record {
	files, large := slices.Clone(original.files), 0
	slices.SortFunc(files, func(a, b recordedFile) int { return int(a.file - b.file) })
	for _, f := range files {
		if f.size >= LargeFile {
			large++
		}
	}
	twin := &record{wires: tripwire.New(large), watched: map[string]watchedFile{}}
	for _, was := range files {
		if ctx.Err() != nil {
			break
		}
		f, name := was, layout.Files.At(int(was.file)).Name
		path, wire := disk.Join(folder, name), len(twin.watched)
		if info, exists, _ := disk.StatIn(disk.OS, folder, name); !exists || info.Links > 1 { // a link needs no record of its own
			continue
		} else if f.mark = h.marks.Of(path, f.size >= LargeFile); f.mark == 0 || f.mark == was.mark {
			continue
		}
		watched := f.size >= LargeFile && twin.wires.Lay(wire, path, true)
		f.copied = !h.isClone(path, recordedPath{was, disk.Join(out, name)})
		if twin.files = append(twin.files, f); watched {
			twin.watched[name] = watchedFile{recordedPath{f, path}, wire}
		}
	}
	twin.sortFiles()
	return twin
}

// rollTwin reads the pieces that lie wholly in the twin, round and round, and returns the moment of each one's last check.
// A wrong piece gets none, so the job that takes the twin reads it, and repairs it.
func rollTwin(ctx context.Context, cfg Config, original, twin *record, folder string) []moment {
	cfg.Disk, cfg.Retry = twinDisk{cfg.Disk, cfg.Layout, folder, original.roots}, func(_ int, read func() error) error { return read() }
	c := New(cfg)
	defer c.Close()
	c.ofTwin = true
	extents := make([]int, len(c.units))
	for _, f := range twin.files {
		if f.copied {
			extents[c.pieces[f.piece].unit]++
		}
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
// From then on only its wire guards a large file. An earlier try may have written to the twin, so a second call forgets that.
func (h *History) HandOver() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.twin == nil || h.twin.taken {
		h.setTwin(nil)
		return
	}
	h.twin.taken = true
	maps.DeleteFunc(h.twin.watched, func(_ string, f watchedFile) bool { return h.marks.Of(f.path, true) != f.mark })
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
	return disk.ReadStored(disk.OS, disk.Join(d.folder, d.layout.Files.At(file).Name), offset, size, buf)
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
