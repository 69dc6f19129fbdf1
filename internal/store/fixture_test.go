package store_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
)

// A job is a small dataset with known contents, in pieces of 64 bytes.
type job struct {
	id       dataset.Hash
	layout   *dataset.Layout
	contents [][]byte
}

func newJob(version string, files ...dataset.File) *job {
	layout, err := dataset.NewLayout(files, 16, 4)
	if err != nil {
		panic(err)
	}
	j := &job{id: sha256.Sum256([]byte(version)), layout: layout}
	for _, f := range files {
		data := make([]byte, f.Size)
		rand.NewChaCha8(sha256.Sum256([]byte(f.Name + "\x00" + f.Version))).Read(data)
		j.contents = append(j.contents, data)
	}
	return j
}

func oneFile(version string) *job {
	return newJob(version, dataset.File{Size: 500, Version: version})
}

// tree has the same first file in every version.
func tree(version string) *job {
	return newJob(version,
		dataset.File{Name: "same/old", Size: 130},
		dataset.File{Name: "a/b/big", Size: 300, Version: version},
		dataset.File{Name: "e/empty"},
		dataset.File{Name: "odd \xff\n" + version, Size: 1},
		dataset.File{Name: "a/b/big", Size: 70, Version: "seal" + version, Seal: true})
}

func manyFiles(version string, n int) *job {
	var files []dataset.File
	for i := range n {
		files = append(files, dataset.File{Name: fmt.Sprintf("%d/%d", i%3, i), Size: 20, Version: version})
	}
	return newJob(version, files...)
}

func (j *job) data(piece int) (data []byte) {
	if at := j.layout.Piece(piece); !at.Pack {
		return j.contents[at.File][at.Offset:][:at.Size]
	}
	for e := range j.layout.Extents(piece) {
		data = append(data, j.contents[e.File]...)
	}
	return data
}

func (j *job) piece(i int) store.Piece {
	return store.Piece{Index: i, Root: sha256.Sum256(j.data(i)), Settled: true}
}

func (j *job) output() map[string][]byte {
	want := map[string][]byte{}
	for i, f := range j.layout.Files.All() {
		if !f.Seal && f.Mode.IsRegular() {
			want[f.Name] = j.contents[i]
		}
	}
	return want
}

// A site is an output path on some disk.
type site struct {
	t   testing.TB
	fs  disk.FS
	out string
}

func inMemory(t testing.TB) (site, *memfs.FS) {
	mem := memfs.New()
	return site{t, mem, "/srv/ref/out"}, mem
}

// onBothDisks holds the real disk and the simulated one to the same test.
func onBothDisks(t *testing.T, test func(t *testing.T, at site)) {
	t.Run("os", func(t *testing.T) { test(t, site{t, disk.OS, filepath.Join(t.TempDir(), "ref", "out")}) })
	t.Run("memfs", func(t *testing.T) {
		at, _ := inMemory(t)
		test(t, at)
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (at site) state(name string) string { return filepath.Join(state.Dir(at.out), name) }

func (at site) tryOpen(j *job) (*store.Store, *store.Recovered, error) {
	return store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Meta: j.id[:4]})
}

func (at site) open(j *job) (*store.Store, *store.Recovered) {
	at.t.Helper()
	s, r, err := at.tryOpen(j)
	must(at.t, err)
	at.t.Cleanup(func() { s.Close() })
	return s, r
}

func (at site) sync(s *store.Store) []int {
	at.t.Helper()
	saved, err := s.Sync()
	must(at.t, err)
	return saved
}

// intact reports whether a piece's bytes match the root on record.
func (j *job) intact(s *store.Store, p store.Piece) bool {
	buf := make([]byte, j.layout.Piece(p.Index).Size)
	return s.ReadPiece(p.Index, buf) == nil && sha256.Sum256(buf) == p.Root
}

// finish does what a peer does after a restart, and returns how many pieces it had to fetch.
func (at site) finish(j *job) (fetched int) {
	at.t.Helper()
	s, r := at.open(j)
	good := map[int]bool{}
	for _, p := range r.Pieces {
		if good[p.Index] = p.Settled && j.intact(s, p); !good[p.Index] {
			s.Drop(p.Index)
		}
	}
	for i := range j.layout.Pieces() {
		if !good[i] {
			must(at.t, s.WritePiece(j.piece(i), j.data(i)))
			fetched++
		}
	}
	at.sync(s)
	must(at.t, s.Publish())
	must(at.t, s.Close())
	if !at.shows(j) {
		at.t.Fatalf("the output is %q", at.read())
	}
	return fetched
}

// read returns every file of the output, or nil if there is no output.
func (at site) read() map[string][]byte {
	if _, err := at.fs.Stat(at.out); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	found := map[string][]byte{}
	var descend func(name string)
	descend = func(name string) {
		path := filepath.Join(at.out, name)
		info, err := at.fs.Stat(path)
		must(at.t, err)
		if info.Type.IsDir() {
			children, err := at.fs.ReadDir(path)
			must(at.t, err)
			for _, child := range children {
				descend(filepath.Join(name, child))
			}
			return
		}
		if info.Type == fs.ModeSymlink {
			return
		}
		f, err := at.fs.OpenFile(path, os.O_RDONLY)
		must(at.t, err)
		defer f.Close()
		found[name], err = io.ReadAll(io.NewSectionReader(f, 0, info.Size))
		must(at.t, err)
	}
	descend("")
	return found
}

func (at site) shows(j *job) bool {
	found := at.read()
	return found != nil && maps.EqualFunc(found, j.output(), bytes.Equal)
}

// edit changes a file behind the store's back, creating it if need be.
func (at site) edit(name string, change func(f disk.File) error) {
	at.t.Helper()
	f, err := at.fs.OpenFile(name, os.O_RDWR|os.O_CREATE)
	must(at.t, err)
	must(at.t, errors.Join(change(f), f.Close()))
}

func (at site) scribble(name string, offset int64) {
	at.edit(name, func(f disk.File) error {
		_, err := f.WriteAt([]byte("rot"), offset)
		return err
	})
}

func (at site) truncate(name string, size int64) {
	at.edit(name, func(f disk.File) error { return f.Truncate(size) })
}
