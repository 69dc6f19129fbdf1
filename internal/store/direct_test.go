package store_test

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// A bulkDisk offers direct I/O however small the job is. Once refuse is set, that fails as on a disk that needs larger blocks.
type bulkDisk struct {
	disk.FS
	refuse atomic.Bool
	calls  atomic.Int64 // direct reads and writes
	used   sync.Map     // the offsets of the blocks that have been written directly
	mixed  atomic.Int64 // direct writes of both such blocks and others
}

type bulkFile struct {
	disk.File
	disk *bulkDisk
}

type countedFile struct {
	disk.File
	disk  *bulkDisk
	block int
}

func (d *bulkDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return bulkFile{f, d}, nil
}

func (bulkFile) Clone(disk.File) error { return syscall.EOPNOTSUPP }

func (f bulkFile) Direct(bool) (direct *disk.Direct) {
	if director, ok := f.File.(disk.Director); ok {
		if direct = director.Direct(true); direct != nil {
			direct.File = countedFile{direct.File, f.disk, direct.Block}
		}
	}
	return direct
}

func (f countedFile) do(move func([]byte, int64) (int, error), buf []byte, offset int64) (int, error) {
	if f.disk.calls.Add(1); f.disk.refuse.Load() {
		return 0, syscall.EINVAL
	}
	return move(buf, offset)
}

func (f countedFile) ReadAt(buf []byte, offset int64) (int, error) {
	return f.do(f.File.ReadAt, buf, offset)
}

func (f countedFile) WriteAt(buf []byte, offset int64) (int, error) {
	used := 0
	for at := 0; at < len(buf); at += f.block {
		if _, was := f.disk.used.Swap(offset+int64(at), true); was {
			used += f.block
		}
	}
	if 0 < used && used < len(buf) {
		f.disk.mixed.Add(1)
	}
	return f.do(f.File.WriteAt, buf, offset)
}

func jobOfPieces(t *testing.T, size, pieceSize int) *job {
	j := newJob("1", dataset.File{Size: int64(size)})
	var err error
	j.layout, err = dataset.NewLayout(j.layout.Files, pieceSize, 1)
	must(t, err)
	return j
}

// serves reports whether a piece comes out right, in two slices and in any view.
func (j *job) serves(s *store.Store, piece int) bool {
	buf := make([]byte, len(j.data(piece)))
	half := len(buf) / 2
	viewed := true
	s.View(piece, half/2, half, func(slice []byte) { viewed = bytes.Equal(slice, j.data(piece)[half/2:][:half]) })
	return viewed && s.ReadSlice(piece, 0, buf[:half]) == nil && s.ReadSlice(piece, half, buf[half:]) == nil && bytes.Equal(buf, j.data(piece))
}

func TestPiecesThatShareBlocksAreWrittenDirectlyAllAtOnce(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		folder := filepath.Dir(at.out)
		for name, c := range map[string]struct {
			size, pieceSize int
			refuse          bool
		}{
			"unaligned": {400_003, 10_000, false}, "aligned": {40 * 8192, 8192, false}, "many to a block": {20_001, 300, false},
			"a last piece of one byte": {40_961, 10_240, false}, "refused half-way": {400_003, 10_000, true},
		} {
			j, d := jobOfPieces(t, c.size, c.pieceSize), &bulkDisk{FS: at.fs}
			at := site{t, d, filepath.Join(folder, name)}
			s, _ := at.open(j)
			var writers sync.WaitGroup
			for n, piece := range rand.Perm(j.layout.Pieces()) {
				writers.Go(func() {
					d.refuse.CompareAndSwap(false, c.refuse && n == j.layout.Pieces()/2)
					if err := s.WritePiece(j.piece(piece), j.data(piece)); err != nil || !j.serves(s, piece) {
						t.Errorf("%s: piece %d is not served as it was written (%v)", name, piece, err)
					}
				})
			}
			writers.Wait()
			at.sync(s)
			must(t, s.Publish())
			for piece := range j.layout.Pieces() {
				if !j.serves(s, piece) {
					t.Errorf("%s: piece %d is not served from the output", name, piece)
				}
			}
			if !at.shows(j) {
				t.Errorf("%s: the output is wrong", name)
			} else if mixed := d.mixed.Load(); mixed > 0 {
				t.Errorf("%s: %d writes mixed used blocks with fresh ones, for which ext4 locks the file", name, mixed)
			} else if d.calls.Load() == 0 {
				t.Skip("this disk has no direct I/O")
			}
		}
	})
}

func TestAPieceIsServedFromItsSlotUntilItChangesOrIsDoubted(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	d, j := &bulkDisk{FS: mem}, oneFile("1")
	at.fs = d
	s, _ := at.open(j)
	s.Favour(2, 1)                                                 // or the next write would take the same slot
	must(t, s.WritePiece(store.Piece{Index: 2}, make([]byte, 64))) // a forgery
	must(t, s.WritePiece(j.piece(2), j.data(2)))
	if before := d.calls.Load(); !j.serves(s, 2) || d.calls.Load() != before {
		t.Error("the piece that was written last is not served from memory")
	}
	at.scribble(s.Path(0), 2*64)
	if j.intact(s, j.piece(2)) || j.serves(s, 2) {
		t.Error("a slot hides what the file holds from a caller who doubts the piece")
	}
}

func TestAPowerCutInADirectWriteSparesItsSavedNeighbours(t *testing.T) {
	t.Parallel()
	j := oneFile("1")
	for seed := range uint64(200) {
		at, mem := inMemory(t)
		s, _ := at.open(j)
		for odd := range 2 {
			at.sync(s)
			for piece := odd; piece < j.layout.Pieces(); piece += 2 {
				must(t, s.WritePiece(j.piece(piece), j.data(piece)))
			}
		}
		if synced := s.Synced(); !synced.Has(0) || synced.Has(1) {
			t.Fatalf("the pieces %b are called synced", synced)
		}
		mem.Crash(rand.New(rand.NewPCG(seed, 0)))
		s, _ = at.open(j)
		for piece := 0; piece < j.layout.Pieces(); piece += 2 {
			if !s.Saved(piece) || !j.intact(s, j.piece(piece)) {
				t.Fatalf("seed %d: piece %d was lost", seed, piece)
			}
		}
	}
}

func TestAPieceIsWrittenFromTheMemoryThatWasLentForIt(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j, d := jobOfPieces(t, 1_000_003, 10_000), &bulkDisk{FS: at.fs}
		at.fs = d
		s, _ := at.open(j)
		must(t, s.WritePiece(j.piece(0), j.data(0)))
		if d.calls.Load() == 0 {
			t.Skip("this disk has no direct I/O")
		}
		for piece, size := range map[int]int{1: 10_001, j.layout.Pieces(): 10_000} {
			if buf, _ := s.Lend(piece, size); buf != nil {
				t.Fatalf("it lent %d bytes for piece %d", size, piece)
			}
		}
		var giveBack func()
		for buf, end := s.Lend(1, 10_000); buf != nil; buf, end = s.Lend(1, 10_000) {
			giveBack = end // the others' senders stall for good
		}
		giveBack()
		for _, piece := range rand.Perm(j.layout.Pieces() - 2) {
			piece++
			data, end := s.Lend(piece, 10_000)
			if copy(data, j.data(piece)); piece%3 == 0 {
				data = j.data(piece) // and this one too, for now
			}
			must(t, s.WritePiece(j.piece(piece), data))
			if !bytes.Equal(data, j.data(piece)) || !j.serves(s, piece) {
				t.Errorf("piece %d was changed by its write", piece)
			}
			if piece%3 > 0 {
				if data[0]++; j.serves(s, piece) {
					t.Errorf("piece %d was copied", piece)
				}
				data[0]--
			}
			end()
		}
		for piece := range j.layout.Pieces() - 1 {
			buf := make([]byte, 10_000)
			if err := s.ReadPiece(piece, buf); err != nil || !bytes.Equal(buf, j.data(piece)) {
				t.Errorf("the file has piece %d wrong (%v)", piece, err)
			}
		}
	})
}

func TestANeighbourThatTrailsStillFindsMostPiecesInMemory(t *testing.T) {
	t.Parallel()
	const lag = 220 // own pieces, where there are 192 slots
	at, mem := inMemory(t)
	j, d := jobOfPieces(t, 4000*96, 96), &bulkDisk{FS: mem}
	at.fs = d
	s, _ := at.open(j)
	var missed [2]int
	for piece := range 3600 {
		own := piece%4 == 0
		if own {
			s.Favour(piece, len(missed))
		}
		must(t, s.WritePiece(j.piece(piece), j.data(piece)))
		for neighbour, asked := range []int{piece, piece - 4*lag} {
			if before := d.calls.Load(); own && asked >= 0 && (!j.serves(s, asked) || d.calls.Load() > before) {
				missed[neighbour]++
			}
		}
	}
	if missed[0] > 0 || missed[1] > (900-lag)/4 {
		t.Errorf("the prompt neighbour missed %d pieces of 900, and the other %d of %d", missed[0], missed[1], 900-lag)
	}
}
