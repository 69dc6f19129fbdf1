package readback

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/merkle"
	"mete/internal/tripwire"
)

const (
	fresh        = time.Hour
	versionPiece = 100_000
	smallFiles   = 20
	smallSize    = 1000
)

// A version is a folder of plain files, and its checker. File 0 is large, and the others lie in one pack.
type version struct {
	twinDisk
	*Checker
	t     *testing.T
	truth [][]byte
	read  [2]atomic.Int64                           // bytes of the large file, and of the small ones
	moved func()                                    // if set, it is called while the copy is being moved into place
	rot   func(file int, offset int64, data []byte) // if set, it sees each read
}

func (v *version) Path(file int) string { return filepath.Join(v.folder, v.layout.Files.At(file).Name) }
func (v *version) Reopen(int)           {}
func (v *version) Unpin(int) error      { return nil }

func (v *version) CheckCachedFile(int, []byte) error { return nil }

func (v *version) UnpinPack(piece int) (all tripwire.Stamp, each []tripwire.Stamp, _ error) {
	all = v.PackStamp(piece, func(_ int, one tripwire.Stamp) { each = append(each, one) })
	return all, each, nil
}

func (v *version) PackStamp(piece int, each func(int, tripwire.Stamp)) (all tripwire.Stamp) {
	for e := range v.layout.Extents(piece) {
		one, _ := tripwire.StampOf(v.Path(e.File))
		if all.Changed += one.Changed; each != nil {
			each(e.File, one)
		}
	}
	return all
}

func (v *version) Synced() bitset.Set {
	all := bitset.New(len(v.roots))
	for piece := range v.roots {
		all.Add(piece)
	}
	return all
}

func (v *version) ReadStoredRange(file int, offset int64, size int, buf []byte) ([]byte, error) {
	data, err := v.twinDisk.ReadStoredRange(file, offset, size, buf)
	if v.read[min(file, 1)].Add(int64(size)); v.rot != nil {
		v.rot(file, offset, data)
	}
	return data, err
}

func (v *version) ReadPackStored(piece int, buf []byte) ([]byte, error) {
	v.read[1].Add(int64(v.layout.Piece(piece).Size))
	data, err := v.twinDisk.ReadPackStored(piece, buf)
	for e := range v.layout.Extents(piece) {
		if err == nil && v.rot != nil {
			v.rot(e.File, 0, e.Of(data))
		}
	}
	return data, err
}

func newVersion(t *testing.T, h *History, folder string, truth [][]byte) *version {
	var files []dataset.File
	for i, data := range truth {
		files = append(files, dataset.File{Name: fmt.Sprintf("f%02d", i), Size: int64(len(data))})
	}
	layout, err := dataset.NewPackedLayout(files, 1, versionPiece, versionPiece, func(int) dataset.PackClass { return dataset.Alone + 1 })
	must(t, err)
	v := &version{twinDisk: twinDisk{layout: layout, folder: folder}, t: t, truth: truth}
	extentRoot := func(e dataset.Extent, data []byte) dataset.Hash {
		entry, _ := digest.Entry(files[e.File].Size, e.Offset, data)
		return entry
	}
	hash := func(piece int, data []byte) (dataset.Hash, digest.Part) {
		var roots []dataset.Hash
		for e := range layout.Extents(piece) {
			roots = append(roots, extentRoot(e, e.Of(data)))
		}
		return merkle.RootOf(roots), nil
	}
	for piece := range layout.Pieces() {
		root, _ := hash(piece, layout.Gather(piece, truth))
		v.roots = append(v.roots, root)
	}
	v.Checker = New(Config{Layout: layout, Disk: v, History: h, Hash: hash, ExtentRoot: extentRoot, JoinRoots: merkle.RootOf, CheapRoots: true,
		HashFile: func(data []byte) (dataset.Hash, digest.Part) { return digest.Entry(int64(len(data)), 0, data) },
		ErrLost:  os.ErrNotExist, Retry: func(_ int, read func() error) error { return read() }})
	return v
}

// finish returns the wrong pieces. If there are none, it wants the true digests.
func (v *version) finish() []int {
	wrong, unread, err := v.Finish(v.t.Context(), false)
	if wrong == nil && err == nil {
		if v.moved != nil {
			v.moved()
		}
		wrong, unread, err = v.Finish(v.t.Context(), true)
	}
	must(v.t, err)
	if sums, ok := v.Digests(v.t.Context()); wrong == nil {
		for file, truth := range v.truth {
			if sum, known := sums.Of(file); !ok || !known || sum != digest.SumOf(truth) {
				v.t.Errorf("the digest of file %d is wrong, or missing (%t)", file, !ok)
			}
		}
	}
	return append(wrong, unread...)
}

// Two nights have a published version, its twin, and a release that changes a piece of the large file and one small file.
type twoNights struct {
	t       *testing.T
	history *History
	now     atomic.Int64
	first   *version
	twin    string
	second  [][]byte
	// next is the second night, once its files are in place.
	next *version
}

const changedPiece, changedFile = 7, 3

// write changes a file and restores its time. With hidden, it goes through a name that has been removed, as mete's own writes do.
func (n *twoNights) write(hidden bool, path string, offset int64, data ...byte) {
	info, err := os.Stat(path)
	must(n.t, err)
	name := path
	if hidden {
		name += ".alias"
		must(n.t, os.Link(path, name))
	}
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if must(n.t, err); hidden {
		must(n.t, os.Remove(name))
	}
	_, err = f.WriteAt(data, offset)
	must(n.t, err)
	must(n.t, f.Close())
	must(n.t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

// spoil is another program's write. It comes at once, so that it may well leave even the change time as it was.
func (n *twoNights) spoil(folder string, file int, offset int64) {
	n.write(false, filepath.Join(folder, n.first.layout.Files.At(file).Name), offset, ^n.first.truth[file][offset])
}

// miswrite is a write of the second job's own that damages the large file.
func (n *twoNights) miswrite(offset int64) {
	n.write(true, n.next.Path(0), offset, ^n.first.truth[0][offset])
}

// spoilMapped changes a published file through a mapping that stays, and restores its time.
func (n *twoNights) spoilMapped(path string) {
	info, err := os.Stat(path)
	must(n.t, err)
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(n.t, err)
	data, err := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(n.t, err)
	n.t.Cleanup(func() { syscall.Munmap(data); f.Close() })
	data[0] ^= 1
	must(n.t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

// relink moves the change time of a published file, as mete does when it links the file or prunes another name of it.
func (n *twoNights) relink(file int) {
	must(n.t, os.Link(n.first.Path(file), n.first.Path(file)+".old"))
	must(n.t, os.Remove(n.first.Path(file)+".old"))
}

func (n *twoNights) publishFirst() {
	t, truth := n.t, [][]byte{make([]byte, LargeFile+12345)}
	for range smallFiles {
		truth = append(truth, make([]byte, smallSize))
	}
	n.first = newVersion(t, n.history, t.TempDir(), func() [][]byte {
		for i := range truth {
			rand.NewChaCha8([32]byte{byte(i)}).Read(truth[i])
		}
		return truth
	}())
	for piece := range n.first.roots {
		n.first.InPlace(piece)
	}
	for file, data := range truth {
		must(t, os.WriteFile(n.first.Path(file), data, 0o644))
	}
	if n.history.marks.Of(n.first.Path(0), true) == 0 {
		t.Skip("this disk cannot show that a file has had no writer")
	} else if wrong := n.first.finish(); wrong != nil {
		t.Fatalf("the first night found %v wrong", wrong)
	}
	n.first.Published()
}

// buildTwin copies the large file, calls built, and has the twin checked once.
func (n *twoNights) buildTwin(built func(*twoNights)) {
	n.twin = n.t.TempDir()
	pieces, _ := n.first.layout.FilePieces(1)
	ctx, stop := context.WithCancel(n.t.Context())
	defer stop()
	cfg := n.history.published.config
	hash := cfg.Hash
	cfg.Hash = func(piece int, data []byte) (dataset.Hash, digest.Part) {
		if piece == pieces-1 {
			stop()
		}
		return hash(piece, data)
	}
	watch, path := n.history.WatchTwin(), filepath.Join(n.twin, "f00")
	info, _ := os.Stat(n.first.Path(0))
	must(n.t, os.WriteFile(path, n.first.truth[0], 0o644))
	must(n.t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	built(n)
	watch(ctx, n.first.folder, n.twin)
}

// importSecond patches the twin, and links the small files into it.
func (n *twoNights) importSecond() {
	n.first.Close()
	n.history.HandOver()
	n.second = slices.Clone(n.first.truth)
	n.second[0], n.second[changedFile] = slices.Clone(n.second[0]), make([]byte, smallSize)
	n.second[0][changedPiece*versionPiece+5000]++
	n.next = newVersion(n.t, n.history, n.twin, n.second)
	n.t.Cleanup(n.next.Close)
	n.write(true, n.next.Path(0), changedPiece*versionPiece, n.second[0][changedPiece*versionPiece:][:versionPiece]...)
	for file := 1; file <= smallFiles; file++ {
		if file == changedFile {
			must(n.t, os.WriteFile(n.next.Path(file), n.second[file], 0o644))
		} else {
			must(n.t, os.Link(n.first.Path(file), n.next.Path(file)))
		}
	}
}

func TestAPatchOfBlocksIsCheckedWithoutReadingItsPiece(t *testing.T) {
	const offset = changedPiece * versionPiece
	span := disk.Span{From: (offset + 5000) / disk.Block * disk.Block, To: (offset+5000)/disk.Block*disk.Block + disk.Block}
	for name, c := range map[string]struct {
		before, after func(*twoNights)
		refused       bool
		otherBase     bool // the sender had other bytes around the changed block, and so has another root
	}{
		"the sender has another last version": {otherBase: true},
		"nothing happens":                     {},
		"the twin has been written to":        {refused: true, before: func(n *twoNights) { n.spoil(n.twin, 0, offset+50_000) }},
		"the check is too old":                {refused: true, before: func(n *twoNights) { n.now.Add(int64(fresh)) }},
		"the write is lost":                   {after: func(n *twoNights) { n.write(true, n.next.Path(0), 0, n.first.truth[0]...) }},
		"another program writes later":        {after: func(n *twoNights) { n.spoil(n.twin, 0, offset+50_000) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &twoNights{t: t, history: &History{Fresh: fresh}}
			n.history.SetClock(func() time.Time { return time.Unix(1, n.now.Load()) })
			n.publishFirst()
			n.buildTwin(func(*twoNights) {})
			if n.importSecond(); c.before != nil {
				c.before(n)
			}
			n.next.Recall(t.Context(), bitset.New(len(n.next.roots)), Past{Checks: true})
			look, _ := n.next.Remembered(changedPiece, n.first.roots[changedPiece])
			if (look == nil) != c.refused {
				t.Fatalf("an earlier check is remembered: %t", look != nil)
			} else if c.refused {
				return
			}
			data := n.next.layout.Gather(changedPiece, n.second)
			n.next.Writing(changedPiece)
			n.next.PatchedUnread(look, data, digest.PartOf(int64(len(n.second[0])), offset, data), []disk.Span{span})
			for piece := range n.next.roots {
				if piece != changedPiece {
					n.next.InPlace(piece)
				}
			}
			var want []int
			if c.otherBase {
				other := slices.Clone(data)
				other[50_000]++
				n.next.roots[changedPiece], _ = n.next.Hash(changedPiece, other)
				want = []int{changedPiece}
			} else if c.after != nil {
				want = []int{changedPiece}
				c.after(n)
			}
			if wrong := n.next.finish(); !slices.Equal(wrong, want) || want == nil && n.next.read[0].Load() != disk.Block {
				t.Errorf("the pieces %v were found wrong, and %d bytes were read", wrong, n.next.read[0].Load())
			}
		})
	}
}

func TestALaterNightReadsOnlyWhatNoYoungCheckCovers(t *testing.T) {
	const large = LargeFile + 12345
	change, all := [2]int64{versionPiece, smallSize}, [2]int64{large, smallFiles * smallSize}
	const packPiece = large/versionPiece + 1
	nothing := func(*twoNights) {}
	for name, c := range map[string]struct {
		built, idle, imported, begun func(*twoNights) // each is called at that point, if it is set
		noFresh                      bool
		rewritten, wrong             []int
		read                         [2]int64 // if nothing is wrong
	}{
		"nothing happens": {read: change},
		"without --fresh": {noFresh: true, read: all},
		"the checks are too old": {read: all,
			idle: func(n *twoNights) { n.now.Add(int64(fresh)) }},
		"the checks grow too old during the job": {read: all,
			begun: func(n *twoNights) {
				n.next.finish()
				n.next.rest()
				n.next.finishing = sync.Once{}
				n.now.Add(int64(fresh + 1))
				clear(n.next.read[:])
			}},
		"the scrub has renewed the checks of the published files": {read: [2]int64{large, smallSize},
			idle: func(n *twoNights) {
				n.now.Add(int64(fresh))
				n.first.Roll(n.t.Context(), time.Millisecond, nil, nil)
			}},
		"the scrub has read a copy that has replaced a file, whose other link the job takes": {read: [2]int64{large, all[1]},
			idle: func(n *twoNights) {
				must(n.t, os.Rename(n.first.Path(1), n.first.Path(1)+".old"))
				must(n.t, os.WriteFile(n.first.Path(1), n.first.truth[1], 0o644))
				n.now.Add(int64(fresh))
				n.first.Roll(n.t.Context(), time.Millisecond, nil, nil)
				must(n.t, os.Rename(n.first.Path(1)+".old", n.first.Path(1)))
			}},
		"the scrub has found rot": {read: all,
			idle: func(n *twoNights) {
				n.first.rot = func(_ int, _ int64, data []byte) { clear(data) }
				n.first.Roll(n.t.Context(), 1, func() bool { return false }, func(int) {})
			}},
		"the twin was copied wrongly":        {wrong: []int{2}, built: func(n *twoNights) { n.spoil(n.twin, 0, 250_000) }},
		"the idle twin is written to":        {wrong: []int{2}, idle: func(n *twoNights) { n.spoil(n.twin, 0, 250_000) }},
		"the staged file is written to":      {wrong: []int{2}, begun: func(n *twoNights) { n.spoil(n.twin, 0, 250_000) }},
		"the patch damages the piece before": {wrong: []int{changedPiece - 1}, imported: func(n *twoNights) { n.miswrite(changedPiece*versionPiece - 1) }},
		"the patch damages the piece after":  {wrong: []int{changedPiece + 1}, imported: func(n *twoNights) { n.miswrite((changedPiece + 1) * versionPiece) }},
		"the patch is lost": {wrong: []int{changedPiece},
			imported: func(n *twoNights) {
				n.write(true, n.next.Path(0), 0, n.first.truth[0]...)
			}},
		"a write keeps the root, as a crafted change does under the crash rule": {rewritten: []int{2}, wrong: []int{2},
			imported: func(n *twoNights) { n.miswrite(250_000) }},
		"a piece is wrongly said to be in place": {wrong: []int{2},
			imported: func(n *twoNights) { n.next.roots[2][0]++ }},
		"the twin's file is made anew": {wrong: []int{2},
			imported: func(n *twoNights) {
				tick()
				must(n.t, os.Remove(n.next.Path(0))) // so that the disk is likely to give its inode out again
				must(n.t, os.WriteFile(n.next.Path(0), n.second[0], 0o644))
				n.spoil(n.twin, 0, 250_000)
			}},
		"a linked file is written to": {wrong: []int{packPiece},
			idle: func(n *twoNights) { n.spoil(n.first.folder, 1, 0) }},
		"a linked file is written to while mete moves its change time": {wrong: []int{packPiece},
			imported: func(n *twoNights) { n.relink(1); n.spoil(n.first.folder, 1, 0); n.relink(1) }},
		"a linked file is written to through a name that has been pruned": {wrong: []int{packPiece},
			idle: func(n *twoNights) { n.write(true, n.first.Path(1), 0, ^n.first.truth[1][0]) }},
		"a linked file is written to through a mapping that stays": {wrong: []int{packPiece},
			idle: func(n *twoNights) { n.spoilMapped(n.first.Path(1)) }},
		"a linked file is written to during the move": {wrong: []int{packPiece},
			begun: func(n *twoNights) { n.next.moved = func() { n.spoil(n.twin, 1, 0) } }},
		"mete's own links and modes cost no read": {read: change,
			idle: func(n *twoNights) { n.relink(1); must(n.t, os.Chmod(n.first.Path(2), 0o444)) }},
		"the twin is written to before the job's own watch": {wrong: []int{2}, imported: func(n *twoNights) { n.spoil(n.twin, 0, 250_000) }},
		"the idle twin is written to through a mapping that stays": {wrong: []int{0},
			idle: func(n *twoNights) { n.spoilMapped(filepath.Join(n.twin, "f00")) }},
		"the new small file is lost": {wrong: []int{packPiece},
			imported: func(n *twoNights) { n.write(false, n.next.Path(changedFile), 0, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, f := range []*func(*twoNights){&c.built, &c.idle, &c.imported, &c.begun} {
				if *f == nil {
					*f = nothing
				}
			}
			n := &twoNights{t: t, history: &History{Fresh: fresh}}
			n.history.SetClock(func() time.Time { return time.Unix(1, n.now.Load()) })
			n.publishFirst()
			n.buildTwin(c.built)
			if c.idle(n); c.noFresh {
				n.history.Fresh = 0
			}
			n.now.Add(int64(time.Second))
			n.importSecond()
			c.imported(n)
			n.next.Recall(t.Context(), bitset.New(len(n.next.roots)), Past{Checks: true})
			for piece := range n.next.roots {
				if piece == changedPiece || slices.Contains(c.rewritten, piece) {
					n.next.Stored(piece, n.next.layout.Gather(piece, n.second), nil)
				} else {
					n.next.InPlace(piece)
				}
			}
			c.begun(n)
			wrong, read := n.next.finish(), [2]int64{n.next.read[0].Load(), n.next.read[1].Load()}
			if !slices.Equal(wrong, c.wrong) || wrong == nil && (read[0] < c.read[0] || read[0] > c.read[0]*11/10 || read[1] != c.read[1]) {
				t.Errorf("the pieces %v were found wrong, not %v; %d bytes were read, and %d needed that", wrong, c.wrong, read, c.read)
			} else if inherited := c.read == change; inherited && n.next.Oldest() != time.Second {
				t.Errorf("the oldest check is said to be %v old", n.next.Oldest())
			}
		})
	}
}

// Under the crash rule a piece has the same root in a file of any size, but its part of the digest has another form if it is the whole file.
func TestACheckIsNotHandedOnWithAPartOfAnotherForm(t *testing.T) {
	data := make([]byte, versionPiece)
	whole, first := digest.PartOf(versionPiece, 0, data), digest.PartOf(2*versionPiece, 0, data)
	for size, parts := range map[int][2]digest.Part{versionPiece: {first, whole}, 2 * versionPiece: {whole, first}} {
		v := newVersion(t, nil, t.TempDir(), [][]byte{make([]byte, size)})
		defer v.Close()
		if v.acceptUnread(0, piece{pass: 1}, ownHashes{v.roots[0], parts[0]}) {
			t.Errorf("a file of %d bytes has taken the part of another", size)
		} else if !v.acceptUnread(0, piece{pass: 1}, ownHashes{v.roots[0], parts[1]}) {
			t.Errorf("a file of %d bytes has refused its own part", size)
		}
	}
}
