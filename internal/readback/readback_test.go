package readback

import (
	"bytes"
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

	"lukechampine.com/blake3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// A copying is a real store, a Checker on it, and the true bytes.
type copying struct {
	*Checker
	*store.Store
	layout *dataset.Layout
	t      *testing.T
	truth  [][]byte
	read   atomic.Int64  // bytes
	now    atomic.Int64  // the checker's clock, which only reads and the test move
	cost   time.Duration // of reading one byte
	// below, if set, sees each read of the disk itself, and may change what it gives.
	below atomic.Pointer[func(file int, offset int64, data []byte)]
}

func must(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Error(err)
	}
}

// newCopying makes a tree of files of the given sizes. Without alias the store's own
// writes trip every wire, as they do where the kernel cannot watch.
func newCopying(t *testing.T, pieceSize int, alias bool, sizes ...int) *copying {
	c, dir := &copying{t: t}, t.TempDir()
	var files []dataset.File
	for i, size := range sizes {
		files, c.truth = append(files, dataset.File{Name: fmt.Sprint("f", i), Size: int64(size)}), append(c.truth, make([]byte, size))
		rand.NewChaCha8([32]byte{byte(i)}).Read(c.truth[i])
	}
	layout, err := dataset.NewPackedLayout(files, 1, pieceSize, pieceSize, func(int) dataset.PackClass { return dataset.Alone + 1 })
	must(t, err)
	c.layout = layout
	options := store.Options{Out: filepath.Join(dir, "out"), Job: dataset.Hash{1}, Layout: layout}
	if alias && tripwire.CanWatch(dir) {
		options.AliasFrom = LargeFile
	}
	if c.Store, _, err = store.Open(options); err != nil {
		t.Fatal(err)
	}
	history := new(History)
	history.SetClock(func() time.Time { return time.Unix(1, c.now.Load()) })
	c.Checker = New(Config{Layout: layout, Disk: c, History: history, Scratch: dir, ErrLost: store.ErrLost, Found: func([]int) {},
		Hash:  func(_ int, data []byte) (dataset.Hash, digest.Part) { return rootOf(data), nil },
		Retry: func(_ int, read func() error) error { return read() }})
	t.Cleanup(func() {
		c.Checker.Close()
		c.Store.Close()
	})
	return c
}

func rootOf(data []byte) dataset.Hash { return dataset.Hash(digest.SumOf(data)) }

func (c *copying) ReadStoredRange(file int, offset int64, size int, buf []byte) ([]byte, error) {
	data, err := c.Store.ReadStoredRange(file, offset, size, buf)
	if below := c.below.Load(); below != nil {
		(*below)(file, offset, data)
	}
	c.read.Add(int64(size))
	c.now.Add(int64(size) * int64(c.cost))
	return data, err
}

// rot has the disk give a wrong bit from now on. No tripwire sees that.
func (c *copying) rot(file int, at int64) {
	c.below.Store(new(func(read int, offset int64, data []byte) {
		if read == file && offset <= at && at < offset+int64(len(data)) {
			data[at-offset] ^= 1
		}
	}))
}

func (c *copying) true(piece int) (data []byte) {
	for e := range c.layout.Extents(piece) {
		data = append(data, c.truth[e.File][e.Offset:][:e.Size]...)
	}
	return data
}

func (c *copying) put(piece int, data []byte) {
	must(c.t, c.WritePiece(store.Piece{Index: piece, Root: rootOf(data), Settled: true}, data))
	c.Stored(piece, data, nil)
}

func (c *copying) sync() {
	_, err := c.Sync()
	must(c.t, err)
}

// finish syncs and ends a pass, and returns every piece that it does not pass.
func (c *copying) finish(published bool) []int {
	c.sync()
	wrong, unread, err := c.Finish(c.t.Context(), published)
	must(c.t, err)
	return append(wrong, unread...)
}

// checkEarly reads what an overlapping pass would now. That pass then goes on, so its checks do not lapse.
func (c *copying) checkEarly() {
	c.finishing.Do(c.resume)
	p := c.newPass(c.t.Context())
	for s := range p.claimUnchecked(c.Synced(), false) {
		p.send(s)
	}
	_, err := p.end()
	must(c.t, err)
}

// fill stores pieces from several goroutines.
func (c *copying) fill(pieces []int) {
	var writers sync.WaitGroup
	for some := range slices.Chunk(pieces, len(pieces)/4+1) {
		writers.Go(func() {
			for _, piece := range some {
				c.put(piece, c.true(piece))
			}
		})
	}
	writers.Wait()
}

func (c *copying) everyPiece() []int { return rand.Perm(c.layout.Pieces()) }

// repair does as a node would, and returns the pieces that it wrote again.
func (c *copying) repair() []int {
	c.t.Helper()
	wrong := c.finish(false)
	if _, ok := c.Digests(c.t.Context()); ok != (wrong == nil) {
		c.t.Errorf("with the pieces %v wrong, there is a digest: %t", wrong, ok)
	}
	c.below.Store(nil)
	for file := range c.truth {
		c.Reopen(file)
	}
	c.fill(wrong)
	if still := c.finish(false); still != nil {
		c.t.Errorf("the pieces %v are wrong after their repair", still)
	}
	sums, ok := c.Digests(c.t.Context())
	for file, truth := range c.truth {
		if sum, known := sums.Of(file); !ok || !known || sum != blake3.Sum256(truth) {
			c.t.Errorf("the digest of file %d is %v, %t", file, sum, ok)
		}
		if stored, _ := os.ReadFile(c.Path(file)); !bytes.Equal(stored, truth) {
			c.t.Errorf("file %d passed with wrong bytes", file)
		}
	}
	return wrong
}

// spoil writes a wrong byte as another program would.
func (c *copying) spoil(file, offset int) {
	f, err := os.OpenFile(c.Path(file), os.O_WRONLY, 0)
	must(c.t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{^c.truth[file][offset]}, int64(offset))
	must(c.t, err)
}

// tick outlasts the coarse clock by which older kernels stamp files.
func tick() { time.Sleep(20 * time.Millisecond) }

func TestTheDigestDependsOnNoPieceSize(t *testing.T) {
	for _, pieceSize := range []int{1999, 16 << 10, 260_000, 5 << 20} {
		c := newCopying(t, pieceSize, true, 0, 1, 20, 0, 700, 16<<10, 100_000, LargeFile+12345)
		c.fill(c.everyPiece())
		if wrong := c.repair(); wrong != nil {
			t.Errorf("pieces of %d: %v were found wrong", pieceSize, wrong)
		}
	}
}

func TestAReplacedPieceIsHashedAgain(t *testing.T) {
	c := newCopying(t, 100_000, true, 300_000, LargeFile)
	for _, piece := range c.everyPiece() {
		c.put(piece, make([]byte, len(c.true(piece)))) // as a forgery that is later found out
	}
	c.fill(c.everyPiece())
	c.repair()
}

// readOnce fails the test unless the copy has been read just once since the last call. The blocks at the ends of spans are read twice.
func (c *copying) readOnce() {
	c.t.Helper()
	if read := c.read.Swap(0); read < c.layout.Bytes() || read > c.layout.Bytes()*21/20 {
		c.t.Errorf("%d bytes were read of a copy of %d", read, c.layout.Bytes())
	}
}

func TestTheCopyIsReadOnce(t *testing.T) {
	c := newCopying(t, 100_000, true, 300_000, 3*LargeFile)
	c.fill(c.everyPiece())
	c.finish(false)
	must(t, c.Publish())
	c.finish(true)
	c.readOnce()
	tick()
	c.spoil(0, 0)
	c.spoil(1, 0)
	if wrong := c.finish(true); !slices.Equal(wrong, []int{0, 3}) {
		t.Errorf("after publishing, the pieces %v were found wrong", wrong)
	}
}

func TestDamageAfterThePieceWasReadBack(t *testing.T) {
	const offset = 150_000 // in piece 1
	for name, damage := range map[string]func(c *copying, path string){
		"a write": func(c *copying, _ string) { c.spoil(0, offset) },
		"a write that keeps the time": func(c *copying, path string) {
			info, _ := os.Stat(path)
			c.spoil(0, offset)
			must(c.t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		},
		"a writer that stays": func(c *copying, path string) {
			f, _ := os.OpenFile(path, os.O_WRONLY, 0)
			c.t.Cleanup(func() { f.Close() })
			f.WriteAt([]byte{^c.truth[0][offset]}, offset)
		},
		"a memory map": func(c *copying, path string) {
			f, _ := os.OpenFile(path, os.O_RDWR, 0)
			defer f.Close()
			data, _ := syscall.Mmap(int(f.Fd()), 0, offset+1, syscall.PROT_WRITE, syscall.MAP_SHARED)
			data[offset] = ^c.truth[0][offset]
			must(c.t, syscall.Munmap(data))
		},
		"an editor that renames": func(c *copying, path string) {
			data, _ := os.ReadFile(path)
			data[offset] ^= 1
			must(c.t, os.WriteFile(path+"~", data, 0o644))
			must(c.t, os.Rename(path+"~", path))
		},
	} {
		for _, size := range []int{500_000, LargeFile} {
			for _, mode := range []string{"midway", "midway, unwatched", "at the end", "at the end, unwatched"} {
				t.Run(fmt.Sprint(name, "/", size, "/", mode), func(t *testing.T) {
					t.Parallel()
					c := newCopying(t, 100_000, mode == "midway" || mode == "at the end", size)
					pieces := slices.Sorted(slices.Values(c.everyPiece()))
					early := len(pieces)
					if mode[0] == 'm' {
						early = 3
					}
					c.fill(pieces[:early])
					c.sync()
					c.checkEarly()
					tick()
					damage(c, c.Path(0))
					c.fill(pieces[early:])
					if wrong := c.repair(); !slices.Contains(wrong, 1) {
						t.Errorf("the pieces %v were found wrong", wrong)
					}
				})
			}
		}
	}
}

// Change times alone would lose this race: the store's next write hides the stranger's.
func TestDamageAmidTheStoresOwnWrites(t *testing.T) {
	for range 20 {
		c := newCopying(t, 20_000, true, LargeFile)
		pieces := c.everyPiece()
		c.fill(pieces[:20])
		c.sync()
		c.checkEarly()
		var writers sync.WaitGroup
		writers.Go(func() { c.fill(pieces[20:]) })
		time.Sleep(rand.N(2 * time.Millisecond))
		c.spoil(0, int(c.layout.Piece(pieces[0]).Offset))
		writers.Wait()
		if wrong := c.repair(); !slices.Equal(wrong, pieces[:1]) {
			t.Fatalf("the pieces %v were found wrong, want %d", wrong, pieces[0])
		}
	}
}

func TestAWriteThatTheDiskLost(t *testing.T) {
	c := newCopying(t, 100_000, true, LargeFile)
	c.fill(c.everyPiece())
	must(t, c.WritePiece(store.Piece{Index: 7, Root: rootOf(c.true(7))}, make([]byte, 100_000)))
	c.Stored(7, c.true(7), nil)
	if wrong := c.repair(); !slices.Equal(wrong, []int{7}) {
		t.Errorf("the pieces %v were found wrong", wrong)
	}
}

func TestAPieceThatIsBeingReplacedDoesNotSpeakAgainstTheDisk(t *testing.T) {
	c := newCopying(t, 1000, false, 3000)
	c.put(0, make([]byte, 1000)) // last night's
	c.fill([]int{1, 2})
	c.spoil(0, 1500)
	replace := sync.OnceFunc(func() { c.put(0, c.true(0)) })
	c.below.Store(new(func(_ int, offset int64, data []byte) {
		if replace(); offset == 0 {
			copy(data, c.true(0))
		}
	}))
	c.finish(false)
	if c.finish(false); c.Spoilt(0) || !c.Spoilt(1) {
		t.Errorf("the disk is blamed for the piece that was replaced: %t, and for the one that was damaged: %t", c.Spoilt(0), c.Spoilt(1))
	}
}

func TestNothingIsCheckedBeforeItsSync(t *testing.T) {
	t.Parallel()
	c := newCopying(t, 100_000, true, LargeFile)
	c.fill(c.everyPiece())
	c.checkEarly()
	if _, unread, _ := c.Finish(t.Context(), false); len(unread) != c.layout.Pieces() {
		t.Errorf("only %d of %d pieces are left to read", len(unread), c.layout.Pieces())
	}
}

func TestRecallIsThePassOfACopyThatHasNotChanged(t *testing.T) {
	t.Parallel()
	for _, known := range []bool{true, false} {
		c := newCopying(t, 100_000, true, 300_000, LargeFile)
		c.fill(c.everyPiece())
		c.sync()
		recall := func() int {
			c.Checker.Close()
			c.Checker = New(c.Config)
			right, _ := c.Recall(t.Context(), c.Synced(), Past{Digest: func(file int) (digest.Sum, bool) { return blake3.Sum256(c.truth[file]), known }})
			return right.Count(0, c.layout.Pieces())
		}
		if right := recall(); right != c.layout.Pieces() || c.repair() != nil || (c.KeptBytes() > 0) != known {
			t.Errorf("%d pieces were recalled, and the digests of %d bytes", right, c.KeptBytes())
		}
		c.readOnce()
		tick()
		must(t, os.Chmod(c.Path(0), 0o600)) // a false alarm
		if kept := c.KeptBytes(); c.repair() != nil || c.read.Load() < 300_000 || c.KeptBytes() != kept {
			t.Errorf("after a false alarm %d bytes were read again, and the digests of %d are kept", c.read.Load(), c.KeptBytes())
		}

		c.rot(1, 150_000)
		if right, wrong := recall(), c.repair(); right != c.layout.Pieces()-1 || !slices.Equal(wrong, []int{4}) {
			t.Errorf("with one rotten piece, %d were recalled, and %v were found wrong", right, wrong)
		}
	}
}
