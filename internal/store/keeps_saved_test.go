package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

func TestAFolderThatIsMovedInMidSyncLosesNothing(t *testing.T) {
	t.Parallel()
	j := manyFiles("1", 80)
	for name, meet := range map[string]func(*store.Store){
		"a peer asks for a piece": func(s *store.Store) {
			if errors.Is(s.ReadPiece(0, make([]byte, 64)), store.ErrLost) {
				s.Drop(0)
			}
		},
		"the last pass": func(s *store.Store) {
			if _, err := s.ReadStoredRange(0, 0, 20, disk.StoredBuffer(20)); errors.Is(err, store.ErrLost) {
				s.Drop(0)
			}
		},
		"publishing": func(s *store.Store) { _ = s.Publish() },
	} {
		t.Run(name, func(t *testing.T) {
			top := filepath.Join(t.TempDir(), "ref")
			at := site{t, disk.OS, filepath.Join(top, "out")}
			s, _ := at.open(j)
			at.writeAll(s, j)
			at.sync(s)
			must(t, os.Rename(top, top+".away"))
			meet(s)
			_, _ = s.Sync()
			must(t, s.Close())
			must(t, os.Rename(top+".away", top))
			equal(t, "fetched again", at.finish(j), 0)
		})
	}
}

// A staleCache shows a file with bytes that never reached the disk, until its pages are evicted.
type staleCache struct {
	disk.FS
	name, cached string
}

type staleFile struct{ disk.File }

type evictable struct {
	*staleFile
	stored disk.File
}

func (c staleCache) OpenFile(name string, flag int) (disk.File, error) {
	stored, err := c.FS.OpenFile(name, flag)
	if err != nil || name != c.name || flag != os.O_RDONLY {
		return stored, err
	}
	cached, err := c.FS.OpenFile(c.cached, flag)
	return evictable{&staleFile{cached}, stored}, err
}

func (f evictable) Advise(advice disk.Advice, _, _ int64) {
	if advice == disk.Evict {
		f.File = f.stored
	}
}

func TestEntriesOfAFailedSyncAreNotCalledSaved(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j, journal := oneFile("1"), at.state("journal")
	s, _ := at.open(j)
	must(t, s.WritePiece(j.piece(0), j.data(0)))
	at.sync(s)
	stored, err := mem.ReadFile(journal)
	must(t, errors.Join(err, s.WritePiece(j.piece(1), j.data(1))))
	at.sync(s)
	cached, err := mem.ReadFile(journal)
	must(t, errors.Join(err, s.Close()))
	at.edit("/cache", func(f disk.File) error { _, err := f.WriteAt(cached, 0); return err })
	at.truncate(journal, int64(len(stored)))

	at.fs = staleCache{mem, journal, "/cache"}
	_, r := at.open(j)
	equal(t, "pieces taken up", len(r.Pieces), 1)
}

func TestAPieceThatWasGivenRoomCanBeSaved(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ files, size int }{
		"many small files": {100, 5000}, "a few files of one piece": {30, 16000}, "large files": {10, 50000},
	} {
		t.Run(name, func(t *testing.T) {
			var files []dataset.File
			for n := range c.files {
				files = append(files, dataset.File{Name: fmt.Sprintf("%03d", n), Size: int64(c.size)})
			}
			at, mem := inMemory(t)
			j := withPiecesOf(t, 16384, newJob("1", files...))
			s, _ := at.open(j)
			mem.SetLimit(mem.Used() + 230_000)
			paid := 0
			for ; paid < j.layout.Pieces(); paid++ { // all are asked of the vault before any has come
				if err := s.MakeRoom(paid); err != nil {
					equal(t, "the disk is called full", disk.Full(err), true)
					break
				}
			}
			for piece := range paid {
				must(t, s.WritePiece(j.piece(piece), j.data(piece)))
			}
			equal(t, "saved", len(at.sync(s)), paid)
			equal(t, "some had room", paid > 0, true)
		})
	}
}

func withPiecesOf(t *testing.T, size int, j *job) *job {
	var err error
	j.layout, err = dataset.NewLayout(j.layout.Files, size, 1)
	must(t, err)
	return j
}

// A badSector fails the second block of one file. Through the page cache, the blocks beside that one fail too.
type badSector struct {
	disk.FS
	name string
	id   uint64
}

type badFolio struct{ disk.File }

func (d badSector) hits(name string) bool {
	info, _ := d.Stat(name)
	return name == d.name && info.ID == d.id
}

func (d badSector) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err == nil && d.hits(name) {
		f = badFolio{f}
	}
	return f, err
}

func (f badFolio) ReadAt(buf []byte, offset int64) (int, error) {
	if offset < 4*disk.Block {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buf, offset)
}

func (d badSector) ReadStored(name string, buf []byte, offset int64) (int, error) {
	if d.hits(name) && offset < 2*disk.Block && offset+int64(len(buf)) > disk.Block {
		return 0, syscall.EIO
	}
	return d.FS.ReadStored(name, buf, offset)
}

func TestABadBlockCostsOnlyItsOwnPiece(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := withPiecesOf(t, disk.Block, newJob("1", dataset.File{Size: 20 * disk.Block}))
	at.finish(j)
	at.fs = badSector{mem, at.out, mem.ID(at.out)}
	s, _ := at.open(j)
	s.Drop(1)
	must(t, s.WritePiece(j.piece(1), j.data(1)))
	at.sync(s)
	must(t, s.Publish())
	equal(t, "the copy is right", at.shows(j), true)
}
