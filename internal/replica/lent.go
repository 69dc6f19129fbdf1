package replica

import (
	"context"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
)

// This file takes bytes from folders that no fact of this output is about: those of --reuse, and an agent's other datasets.
// Only a seal or a hash can prove such bytes, and none reaches the stage before that. The folders are only read, and nothing
// is linked to. A file there that cannot be read is passed over.

// A lent file may have some of the bytes of one of the job's files.
type lent struct{ root, name string }

func (l lent) path() string { return disk.Join(l.root, l.name) }

// lenders has the lent files of each file that the job lacks.
type lenders struct {
	mu    sync.Mutex
	files map[int][]lent
}

// mostLent bounds the files that are hashed for one of the job's.
const mostLent = 4

func (l *lenders) add(files []int, from lent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, file := range files {
		if len(l.files[file]) < mostLent && !slices.Contains(l.files[file], from) {
			l.files[file] = append(l.files[file], from)
		}
	}
}

// sizeClue leads to a file that may have been renamed. Small files often have the same size, so those must keep their base name.
func sizeClue(name string, size int64) clue {
	if size < 1<<20 {
		return clue{size: size, base: path.Base(name)}
	}
	return clue{size: size}
}

// findLent looks for the files that the job lacks and could prove. The direct rule believes nothing but its own reads.
func (h *importer) findLent() {
	h.lent.files = map[int][]lent{}
	var wanted []int
	for file := 0; file < len(h.job.Files) && h.known != nil && len(h.policy.Reuse)+len(h.policy.Siblings) > 0 && h.job.Rule != job.Direct; file++ {
		if f := &h.job.Files[file]; !f.Seal && h.lacksFile(file) && !h.known.stale.Has(file) && (h.job.Rule == job.Seal || facts.Proves(f.Checksum)) {
			wanted = append(wanted, file)
		}
	}
	for _, dir := range h.policy.Reuse {
		if root, err := filepath.EvalSymlinks(dir); err == nil && wanted != nil {
			h.findInFolder(root, wanted)
		}
	}
	if len(h.policy.Siblings) > 0 && wanted != nil {
		h.findInSiblings(wanted)
	}
}

// findInFolder looks for each file under its own name. It walks the folder only for those that are not there at their size.
func (h *importer) findInFolder(root string, wanted []int) {
	var mu sync.Mutex
	missing := map[clue][]int{}
	_ = disk.Each(disk.OS, len(wanted), func(fsys disk.FS, n int) error {
		f := &h.job.Files[wanted[n]]
		info, there, _ := presentIn(fsys, disk.Join(root, f.Name))
		if there && (info.Size == f.Size || h.job.Rule == job.Seal && !h.job.Layout.Packed(wanted[n])) { // a seal finds single pieces too
			h.lent.add(wanted[n:n+1], lent{root, f.Name})
		}
		if c := sizeClue(f.Name, f.Size); !there || info.Size != f.Size {
			mu.Lock()
			defer mu.Unlock()
			missing[c] = append(missing[c], wanted[n])
		}
		return nil
	})
	if len(missing) > 0 {
		_ = disk.WalkReachable(disk.OS, root, func(fsys disk.FS, name string, _ disk.Info) error {
			info, there, _ := presentIn(fsys, disk.Join(root, name))
			if files := missing[sizeClue(name, info.Size)]; there && len(files) <= mostLent {
				h.lent.add(files, lent{root, string([]byte(name))})
			}
			return nil
		})
	}
}

// findInSiblings goes by the other datasets' records. Many have large files of one name and size, and to hash them all would take too long.
func (h *importer) findInSiblings(wanted []int) {
	cluesOf := func(f *dataset.File) (list []clue) {
		if f.Version != "" {
			list = append(list, clue{size: f.Size, version: f.Version})
		}
		if f.Checksum.Known() {
			list = append(list, clue{size: f.Size, sum: f.Checksum})
		}
		return list
	}
	missing := map[clue][]int{}
	for _, file := range wanted {
		for _, c := range cluesOf(&h.job.Files[file]) {
			missing[c] = append(missing[c], file)
		}
	}
	for _, out := range h.policy.Siblings {
		root, err := filepath.EvalSymlinks(out)
		if err != nil {
			continue
		} else if outline, err := depot.ReadOutline(root); err == nil {
			outline.MayList(func(was dataset.File) bool {
				for _, c := range cluesOf(&was) {
					if files := missing[c]; len(files) <= mostLent && files != nil {
						h.lent.add(files, lent{root, string([]byte(was.Name))})
					}
				}
				return false
			})
		}
	}
}

// importLent takes the lent files that their hashes prove. A seal's table comes later; see addLent.
func (h *importer) importLent(ctx context.Context) error {
	if h.findLent(); len(h.lent.files) == 0 || h.job.Rule == job.Seal {
		return nil
	}
	return h.store.Each(len(h.job.Files), func(fsys disk.FS, file int) error {
		for _, from := range h.lent.files[file] {
			t := &taking{fileImport: &fileImport{importer: h, file: file, is: &h.job.Files[file]}, fsys: fsys}
			if t.first, t.end = h.job.Layout.FilePieces(file); !h.lacksFile(file) {
				break
			} else if err := t.takeLent(ctx, from); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// takeLent reads a lent file to prove it, and then takes the extents that the job lacks. The file may change
// in between, but the roots are those of the bytes that were proved, and a node checks each piece before it uses it.
func (t *taking) takeLent(ctx context.Context, from lent) error {
	info, there, _ := presentIn(t.fsys, from.path())
	if !there || info.Size != t.is.Size {
		return nil
	}
	f, err := t.fsys.OpenFile(from.path(), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer f.Close()
	buf := make([]byte, min(t.is.Size, int64(t.job.Layout.PieceSize())))
	roots, why := t.proveLent(ctx, f, buf), t.evidence(facts.Summed)
	why.Mirrored, why.Forgeable = true, t.job.HasherOf(t.file).Kind == job.XXH3
	begun := t.begun[t.file]
	for nth, root := range roots {
		piece := t.first + nth
		if t.has(t.file, piece) {
			continue
		}
		x := assembly{Extent: t.job.Layout.Extent(t.file, piece)}
		found := t.rootFact(x, root, why)
		verdict := t.judge([]facts.Fact{found}, nil)
		if verdict.Standing != facts.Settled {
			return nil
		} else if !begun {
			err = t.adopt(&candidate{place: &place{Replica: &Replica{root: from.root}}, name: from.name, info: info})
			if err != nil && !disk.Full(err) { // nothing of the file is on record, and a fault of the job's own disk will show again
				return nil
			}
		} else if _, failed := f.ReadAt(buf[:x.Size], x.Offset); failed != nil && failed != io.EOF || t.job.ExtentRoot(x.Extent, buf[:x.Size]) != root {
			return nil
		} else {
			err = t.store.WriteRemnant(piece, x.At, buf[:x.Size])
		}
		if err != nil {
			return err
		}
		t.arrive(piece, root, verdict)
		if err := t.record(found); err != nil {
			return err
		}
	}
	return nil
}

// proveLent returns the roots of a file's extents, or nil unless the file has the job's hash.
func (t *taking) proveLent(ctx context.Context, f disk.File, buf []byte) (roots []dataset.Hash) {
	sum := checksum.Like(t.is.Checksum)
	for piece := t.first; piece < t.end; piece++ {
		e := t.job.Layout.Extent(t.file, piece)
		if n, _ := f.ReadAt(buf[:e.Size], e.Offset); n < e.Size || ctx.Err() != nil {
			return nil
		}
		sum.Write(buf[:e.Size])
		roots = append(roots, t.job.ExtentRoot(e, buf[:e.Size]))
	}
	if sum.Hex() != t.is.Checksum.Sum() {
		return nil
	}
	return roots
}

// addLent adds the lent files to what a sealed job can find by its seal's roots. It hashes each of them.
func (h *importer) addLent(ctx context.Context, e *earlier) {
	hashed := map[lent]int{} // each with a file that it may be
	for file, some := range h.lent.files {
		for _, from := range some {
			hashed[from] = file
		}
	}
	all := slices.Collect(maps.Keys(hashed))
	_ = h.store.Each(len(all), func(fsys disk.FS, n int) error {
		if info, there, _ := presentIn(fsys, all[n].path()); there {
			roots := h.hashAnew(ctx, hashed[all[n]], all[n].path(), info.Size)
			h.mu.Lock()
			defer h.mu.Unlock()
			for nth, root := range roots {
				e.leads = append(e.leads, lead{keyOf(root), int32(len(e.names)), int32(nth)})
			}
			e.lentFrom[int32(len(e.names))], e.names = all[n].root, append(e.names, all[n].name)
		}
		return ctx.Err()
	})
}
