package store_test

import (
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// A foldingDisk keeps every name in its own spelling, and so takes some different names for one.
type foldingDisk struct {
	disk.FS
	fold func(string) string
}

func (d foldingDisk) OpenFile(name string, flag int) (disk.File, error) {
	return d.FS.OpenFile(d.fold(name), flag)
}
func (d foldingDisk) Stat(name string) (disk.Info, error)     { return d.FS.Stat(d.fold(name)) }
func (d foldingDisk) ReadDir(name string) ([]string, error)   { return d.FS.ReadDir(d.fold(name)) }
func (d foldingDisk) Access(name string) (disk.Access, error) { return d.FS.Access(d.fold(name)) }
func (d foldingDisk) Mkdir(name string) error                 { return d.FS.Mkdir(d.fold(name)) }
func (d foldingDisk) SyncDir(name string) error               { return d.FS.SyncDir(d.fold(name)) }

func folding(t *testing.T, fold func(string) string) site {
	at, _ := inMemory(t)
	at.fs = foldingDisk{at.fs, fold}
	return at
}

func twoFiles(a, b string) *job {
	return newJob("1", dataset.File{Name: a, Size: 64}, dataset.File{Name: b, Size: 64})
}

func isClash(err error) bool { return err != nil && strings.Contains(err.Error(), "takes") }

func TestNamesThatDifferInCaseAreRefusedBeforeAnyRead(t *testing.T) {
	t.Parallel()
	for _, j := range []*job{twoFiles("d/README", "d/readme"), twoFiles("D/a", "d/b")} {
		if _, _, err := folding(t, strings.ToLower).tryOpen(j); !isClash(err) {
			t.Errorf("%s: got %v", j.layout.Files.At(0).Name, err)
		}
		sound, _ := inMemory(t)
		sound.finish(j)
	}
}

// This disk takes é and e for one, as others do with two encodings of é.
func TestNoRunPublishesTwoNamesAsOne(t *testing.T) {
	t.Parallel()
	for _, j := range []*job{twoFiles("e", "é"), twoFiles("e/a", "é/b")} {
		at := folding(t, strings.NewReplacer("é", "e").Replace)
		for run := range 3 {
			s, _, err := at.tryOpen(j)
			for i := 0; i < 2 && err == nil; i++ {
				if err = s.WritePiece(j.piece(i), j.data(i)); err == nil {
					at.sync(s)
				}
			}
			if err == nil {
				err = s.Publish()
			}
			if s != nil {
				s.Close()
			}
			if !isClash(err) {
				t.Errorf("%s, run %d: got %v", j.layout.Files.At(0).Name, run, err)
			}
		}
	}
}

func TestADiskThatRespellsNamesKeepsWhatWasSaved(t *testing.T) {
	t.Parallel()
	at, j := folding(t, strings.ToLower), twoFiles("A", "b")
	s, _ := at.open(j)
	at.write(s, j, 0)
	at.sync(s)
	must(t, s.Close())
	s, r := at.open(j)
	equal(t, "kept", r.Pieces, []store.Piece{j.piece(0)})
	at.write(s, j, 0, 1)
}
