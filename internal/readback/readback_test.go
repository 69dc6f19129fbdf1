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
	t     *testing.T
	truth [][]byte
	read  atomic.Int64 // bytes of whole pieces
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
	layout, err := dataset.NewLayout(files, pieceSize, 1)
	must(t, err)
	options := store.Options{Out: filepath.Join(dir, "out"), Job: dataset.Hash{1}, Layout: layout}
	if alias && tripwire.CanWatch(dir) {
		options.AliasFrom = LargeFile
	}
	if c.Store, _, err = store.Open(options); err != nil {
		t.Fatal(err)
	}
	c.Checker = New(layout, c)
	t.Cleanup(func() {
		c.Checker.Close()
		c.Store.Close()
	})
	return c
}

func (c *copying) ReadPiece(piece int, buf []byte) error {
	c.read.Add(int64(len(buf)))
	return c.Store.ReadPiece(piece, buf)
}

func (c *copying) true(piece int) []byte {
	at := c.layout.Piece(piece)
	return c.truth[at.File][at.Offset:][:at.Size]
}

func (c *copying) put(piece int, data []byte) (wrong []int) {
	must(c.t, c.WritePiece(store.Piece{Index: piece, Settled: true}, data))
	wrong, _ = c.Add(piece, data)
	return wrong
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
	wrong := c.Sweep(c.t.Context(), false)
	if _, ok := c.Digest(); ok != (wrong == nil) {
		c.t.Errorf("with the pieces %v wrong, there is a digest: %t", wrong, ok)
	}
	c.fill(wrong)
	if still := c.Sweep(c.t.Context(), false); still != nil {
		c.t.Errorf("the pieces %v are wrong after their repair", still)
	}
	want := digest.Of(c.layout.Files, func(file int) digest.Sum { return blake3.Sum256(c.truth[file]) })
	if got, ok := c.Digest(); !ok || got != want {
		c.t.Errorf("the digest is %v, %t; want %v", got, ok, want)
	}
	for file, truth := range c.truth {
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
		c := newCopying(t, pieceSize, true, 0, 1, 16<<10, 100_000, LargeFile+12345)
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

func TestNothingIsLeftToReadAtTheEnd(t *testing.T) {
	c := newCopying(t, 100_000, true, 300_000, 3*LargeFile)
	c.fill(c.everyPiece())
	if !c.files[1].watched {
		t.Skip("the kernel cannot watch this disk, or has no watch to spare")
	}
	before := c.read.Load()
	_, err := c.Sync()
	must(t, err)
	c.Sweep(t.Context(), false)
	must(t, c.Publish())
	c.Sweep(t.Context(), true)
	if after := c.read.Load(); before != c.layout.Bytes() || after != before {
		t.Errorf("of %d bytes, %d were read back on the way and %d at the end", c.layout.Bytes(), before, after-before)
	}
	tick()
	c.spoil(0, 0)
	c.spoil(1, 0)
	if wrong := c.Sweep(t.Context(), true); !slices.Equal(wrong, []int{0, 3}) {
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
					c.Sweep(t.Context(), false)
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
	must(t, c.WritePiece(store.Piece{Index: 7}, make([]byte, 100_000)))
	c.Add(7, c.true(7))
	if wrong := c.repair(); !slices.Equal(wrong, []int{7}) {
		t.Errorf("the pieces %v were found wrong", wrong)
	}
}

func TestAPieceThatIsBeingReplacedDoesNotSpeakAgainstTheDisk(t *testing.T) {
	c := newCopying(t, 1000, false, 3000)
	c.put(0, make([]byte, 1000)) // last night's
	c.put(1, c.true(1))
	c.Replacing(0)
	must(t, c.WritePiece(store.Piece{Index: 0, Settled: true}, c.true(0)))
	c.spoil(0, 1500)
	if wrong := c.put(2, c.true(2)); !slices.Equal(wrong, []int{0, 1}) || c.Spoilt(0) || !c.Spoilt(1) {
		t.Errorf("%v are wrong; the disk is blamed for the first: %t, and the second: %t", wrong, c.Spoilt(0), c.Spoilt(1))
	}
	if c.Add(0, c.true(0)); c.Spoilt(0) {
		t.Error("the disk is blamed for a piece that has been added since")
	}
}
