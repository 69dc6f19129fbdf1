package store

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
)

// A cachingDisk notes evictions, and gives a wrong bit in each ordinary read of one file.
type cachingDisk struct {
	disk.FS
	wrong   string
	evicted []string
}

type cachingFile struct {
	disk.File
	disk *cachingDisk
	name string
}

func (d *cachingDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return cachingFile{f, d, filepath.Base(name)}, nil
}

func (f cachingFile) ReadAt(buf []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(buf, offset)
	if n > 0 && f.name == f.disk.wrong {
		buf[n-1] ^= 1
	}
	return n, err
}

func (f cachingFile) Advise(advice disk.Advice, _, _ int64) {
	if advice == disk.Evict {
		f.disk.evicted = append(f.disk.evicted, f.name)
	}
}

const firstPack = "aaabbb"

// withFirstPack returns a store of more than cacheBytes, in which only the pack of the files a and b is synced.
func withFirstPack(t *testing.T) (*Store, *cachingDisk) {
	files := []dataset.File{{Name: "a", Size: 3}, {Name: "b", Size: 3}, {Name: "large", Size: cacheBytes}}
	layout, err := dataset.NewPackedLayout(files, 1, 1<<20, 1<<20, func(int) dataset.PackClass { return dataset.Alone + 1 })
	if err != nil {
		t.Fatal(err)
	}
	d := &cachingDisk{FS: memfs.New()}
	s, _, err := Open(Options{FS: d, Out: "/srv/out", Job: dataset.Hash{1}, Layout: layout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	if err = s.WritePiece(Piece{Settled: true}, []byte(firstPack)); err == nil {
		_, err = s.Sync()
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, d
}

func TestAPackIsEvictedOnceNewerPiecesFillTheCache(t *testing.T) {
	t.Parallel()
	s, d := withFirstPack(t)
	if d.evicted != nil {
		t.Errorf("%v were evicted at once", d.evicted)
	}
	for piece := 1; piece < s.layout.Pieces(); piece++ {
		s.cache.add(piece)
	}
	if !slices.Equal(d.evicted, []string{"a", "b"}) {
		t.Errorf("%v were evicted", d.evicted)
	}
}

func TestEachFileOfAPackIsComparedWithItsCachedPages(t *testing.T) {
	t.Parallel()
	s, d := withFirstPack(t)
	for wrong, want := range map[string]error{"": nil, "a": ErrLost, "b": ErrLost} {
		d.wrong = wrong
		if err := s.CheckCached(0, []byte(firstPack)); !errors.Is(err, want) {
			t.Errorf("with a wrong page in %q: %v", wrong, err)
		}
	}
}
