package replica

import (
	"context"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/seal"
)

// This file takes bytes from folders that no fact of this output is about: those of --reuse, and an agent's other datasets.
// Only a seal or a hash can prove such bytes, and none reaches the stage before that. The folders are only read, and nothing
// is linked to. A file there that cannot be read is passed over.

// A lent file may have some of the bytes of one of the job's files.
type lent struct{ root, name string }

func (l lent) path() string { return disk.Join(l.root, l.name) }

// offers has, for each lent file, those of the job's that it may be.
type offers struct {
	mu    sync.Mutex
	files map[lent][]int
}

// add does not copy files, since many lent files may share one list.
func (o *offers) add(from lent, files []int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if had := o.files[from]; had != nil {
		files = slices.Concat(had, files)
	} else if o.files == nil {
		o.files = map[lent][]int{}
	}
	o.files[from] = files
}

// sizeClue leads to a file that may have been renamed. Small files often have the same size, so those must keep their base name.
func sizeClue(name string, size int64) clue {
	if size < 1<<20 {
		return clue{size: size, base: path.Base(name)}
	}
	return clue{size: size}
}

// wanted returns the files that the job lacks and could prove. The direct rule believes nothing but its own reads.
func (h *importer) wanted() (files []int) {
	for file := 0; file < h.job.Files.Len() && h.known != nil && len(h.policy.Reuse)+len(h.policy.Siblings) > 0 && h.job.Rule != job.Direct; file++ {
		if f := h.job.Files.Ref(file); !f.Seal && h.mayLack(file) && !h.known.stale.Has(file) && (h.job.Rule == job.Seal || facts.Proves(f.Checksum)) {
			files = append(files, file)
		}
	}
	return files
}

// mayLack reports whether the job lacks any of a file, or holds a guess at it that its seal may refute.
func (h *importer) mayLack(file int) bool {
	return h.lacksFile(file) || h.job.Rule == job.Seal && h.guessed.Has(file)
}

// importLent takes the lent files that their hashes prove. A seal's table comes later; see addLent.
// It looks for each file under its own name first, and walks a folder only for those that are still missing.
func (h *importer) importLent(ctx context.Context) error {
	for _, root := range resolved(h.policy.Reuse) {
		elsewhere := h.findByName(root, h.wanted())
		if err := h.takeOffers(ctx); err != nil {
			return err
		} else if h.job.Rule != job.Seal {
			elsewhere = h.wanted()
		}
		h.findBySize(root, elsewhere)
		if err := h.takeOffers(ctx); err != nil {
			return err
		}
	}
	h.findOnRecord(resolved(h.policy.Siblings), h.wanted())
	return h.takeOffers(ctx)
}

// resolved follows the links in some folders' names, and leaves out those that are gone.
func resolved(dirs []string) (roots []string) {
	for _, dir := range dirs {
		if root, err := filepath.EvalSymlinks(dir); err == nil {
			roots = append(roots, root)
		}
	}
	return roots
}

// findByName returns the files that a folder does not have under their own names, at their sizes.
func (h *importer) findByName(root string, wanted []int) (elsewhere []int) {
	var mu sync.Mutex
	_ = disk.Each(disk.OS, len(wanted), func(fsys disk.FS, n int) error {
		f := h.job.Files.Ref(wanted[n])
		info, there, _ := presentIn(fsys, disk.Join(root, f.Name))
		if there && (info.Size == f.Size || h.job.Rule == job.Seal && !h.job.Layout.Packed(wanted[n])) { // a seal finds single pieces too
			h.lent.add(lent{root, f.Name}, wanted[n:n+1])
		}
		if !there || info.Size != f.Size {
			mu.Lock()
			defer mu.Unlock()
			elsewhere = append(elsewhere, wanted[n])
		}
		return nil
	})
	return elsewhere
}

func (h *importer) findBySize(root string, wanted []int) {
	missing := map[clue][]int{}
	for _, file := range wanted {
		c := sizeClue(h.job.Files.At(file).Name, h.job.Files.Size(file))
		missing[c] = append(missing[c], file)
	}
	if len(missing) > 0 {
		_ = disk.WalkReachable(disk.OS, root, func(fsys disk.FS, name string, _ disk.Info) error {
			info, there, _ := presentIn(fsys, disk.Join(root, name))
			if files := missing[sizeClue(name, info.Size)]; there && files != nil {
				h.lent.add(lent{root, strings.Clone(name)}, files)
			}
			return nil
		})
	}
}

// mostTried bounds the files of other datasets that are hashed, on the strength of their size alone, for each file that the job lacks.
// Those datasets may have thousands of shards of one size, and are looked at for every release.
const mostTried = 4

// findOnRecord goes by the other datasets' records: by versions and checksums, and where those cannot be compared, by size.
func (h *importer) findOnRecord(roots []string, wanted []int) {
	if len(wanted) == 0 {
		return
	}
	proofs := func(f *dataset.File) (list []clue) {
		if f.Version != "" {
			list = append(list, clue{size: f.Size, version: f.Version})
		}
		if f.Checksum.Known() {
			list = append(list, clue{size: f.Size, sum: f.Checksum})
		}
		return list
	}
	missing, bases := map[clue][]int{}, map[string]bool{}
	for _, file := range wanted {
		f := h.job.Files.Ref(file)
		for _, c := range append(proofs(f), sizeClue(f.Name, f.Size)) {
			missing[c] = append(missing[c], file)
		}
		bases[path.Base(f.Name)] = true
	}
	var mu sync.Mutex
	alike := map[clue][]lent{}
	for _, root := range roots {
		outline, err := depot.ReadOutline(root)
		if err != nil {
			continue
		}
		cutAlike := outline.PieceChunks*outline.ChunkSize == h.job.Layout.PieceSize()
		outline.MayList(func(was dataset.File) bool {
			for _, c := range proofs(&was) {
				if files := missing[c]; files != nil {
					h.lent.add(lent{root, strings.Clone(was.Name)}, files)
					return false
				}
			}
			if c := sizeClue(was.Name, was.Size); missing[c] != nil && !canCompare(was, h.job.Files.At(missing[c][0]), cutAlike) {
				mu.Lock()
				defer mu.Unlock()
				alike[c] = append(alike[c], lent{root, strings.Clone(was.Name)})
			}
			return false
		})
	}
	for c, some := range alike {
		likeliest := func(l lent) bool { return bases[path.Base(l.name)] }
		some = slices.Concat(slices.DeleteFunc(slices.Clone(some), func(l lent) bool { return !likeliest(l) }), slices.DeleteFunc(some, likeliest))
		for _, from := range some[:min(len(some), mostTried*len(missing[c]))] {
			h.lent.add(from, missing[c])
		}
	}
}

// canCompare reports whether two files of other datasets would have the same version or checksum if they had the same bytes.
func canCompare(a, b dataset.File, cutAlike bool) bool {
	return cutAlike && seal.NamedVersion(a) && seal.NamedVersion(b) || a.Checksum.Known() && kindOf(a.Checksum) == kindOf(b.Checksum)
}

// kindOf returns all of a checksum but its sum.
func kindOf(sum dataset.Checksum) dataset.ChecksumFields {
	kind := sum.Unpack()
	kind.Sum = ""
	return kind
}

// takeOffers takes the lent files that have the hash of a file that they were offered for. Under a seal the offers wait.
func (h *importer) takeOffers(ctx context.Context) error {
	if h.job.Rule == job.Seal || len(h.lent.files) == 0 {
		return nil
	}
	byFile := h.matchOffers(ctx)
	h.lent.files = nil
	return h.store.Each(h.job.Files.Len(), func(fsys disk.FS, file int) error {
		for _, from := range byFile[file] {
			t := &taking{fileImport: &fileImport{importer: h, file: file, is: h.job.Files.Ref(file)}, fsys: fsys}
			if t.first, t.end = h.job.Layout.FilePieces(file); !h.lacksFile(file) {
				break
			} else if err := t.takeLent(ctx, from); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// matchOffers returns the lent files that are worth trying, by the job's file. It hashes a file that may be any of several, and looks the result up.
func (h *importer) matchOffers(ctx context.Context) map[int][]lent {
	byFile, bySum, kinds := map[int][]lent{}, map[dataset.Checksum][]int{}, map[int64][]dataset.ChecksumFields{}
	for _, file := range h.wanted() {
		f := h.job.Files.Ref(file)
		if bySum[f.Checksum] = append(bySum[f.Checksum], file); !slices.Contains(kinds[f.Size], kindOf(f.Checksum)) {
			kinds[f.Size] = append(kinds[f.Size], kindOf(f.Checksum))
		}
	}
	var mu sync.Mutex
	all := slices.Collect(maps.Keys(h.lent.files))
	_ = h.store.Each(len(all), func(fsys disk.FS, n int) error {
		files := h.lent.files[all[n]]
		if size := h.job.Files.Size(files[0]); len(files) > 1 {
			files = nil
			for _, kind := range kinds[size] {
				sum := sumOf(ctx, fsys, all[n].path(), kind, size)
				mu.Lock()
				files = append(files, bySum[sum]...)
				delete(bySum, sum) // one lent file is enough, however many have these bytes
				mu.Unlock()
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for _, file := range files {
			byFile[file] = append(byFile[file], all[n])
		}
		return ctx.Err()
	})
	return byFile
}

// sumOf returns a file's checksum of some kind, or none if the file cannot be read.
func sumOf(ctx context.Context, fsys disk.FS, path string, kind dataset.ChecksumFields, size int64) dataset.Checksum {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return dataset.Checksum{}
	}
	defer f.Close()
	sum, buf := checksum.Like(kind.Pack()), make([]byte, min(size, 1<<20))
	for at := int64(0); at < size; at += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), size-at)]
		if n, _ := f.ReadAt(buf, at); n < len(buf) || ctx.Err() != nil {
			return dataset.Checksum{}
		}
		sum.Write(buf)
	}
	kind.Sum = sum.Hex()
	return kind.Pack()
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
	all, stale := slices.Collect(maps.Keys(h.lent.files)), map[int64]bool{}
	for file := range h.known.stale.All() { // a store's hashes of the parts may still list such a file's old bytes, unlike a publisher's seal
		stale[h.job.Files.Size(file)] = h.job.PartSize != 0
	}
	_ = h.store.Each(len(all), func(fsys disk.FS, n int) error {
		if info, there, _ := presentIn(fsys, all[n].path()); there && !stale[info.Size] {
			roots := h.hashAnew(ctx, h.lent.files[all[n]][0], all[n].path(), info.Size)
			h.mu.Lock()
			defer h.mu.Unlock()
			for nth, root := range roots {
				e.addHashed(lead{keyOf(root), int32(len(e.names)), int32(nth)}, info.Size)
			}
			e.lentFrom[int32(len(e.names))], e.names = all[n].root, append(e.names, all[n].name)
		}
		return ctx.Err()
	})
}
