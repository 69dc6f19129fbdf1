package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
	"mete/internal/testsize"
)

// smallFiles is a tree of packs, with ten files to a folder.
func smallFiles(version string, n int) *job {
	files := make([]dataset.File, n)
	for i := range files {
		files[i] = dataset.File{Name: fmt.Sprintf("%03d/%d/%d", i/100, i/10%10, i%10), Size: int64(1 + i%20), Version: version, ModTime: second}
	}
	return packed(newJob(version, files...))
}

func TestARepairOfAPackReplacesOnlyTheDamagedFile(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j := packed(newJob("1", dataset.File{Name: "a", Size: 9, ModTime: second}, dataset.File{Name: "b", Size: 9}, dataset.File{Name: "c", Size: 9}))
		at.finish(j)
		sound := at.stat("c")
		at.scribble(at.out+"/a", 0)
		must(t, at.fs.Remove(at.out+"/b"))

		s, _ := at.open(j)
		buf := make([]byte, 27)
		if err := s.ReadPiece(0, buf); !errors.Is(err, store.ErrLost) || !bytes.Equal(buf[18:], j.contents[2]) {
			t.Errorf("a pack that lacks a file gives %v, and %x for the next", err, buf[18:])
		}
		must(t, s.Close())
		at.finish(j)
		at.checkTimes(j)
		equal(t, "the sound file", at.stat("c"), sound)
	})
}

// With this many files a real disk reads a pack in one batch, and every pass over the tree has several workers.
func TestATreeOfManyFilesIsReadBackAndReplaced(t *testing.T) {
	t.Parallel()
	at, j := onDisk(t), smallFiles("1", disk.BatchFrom)
	at.finish(j)
	const edited, cut = 777, 1555
	at.scribble(filepath.Join(at.out, j.layout.Files.At(edited).Name), 0)
	at.truncate(filepath.Join(at.out, j.layout.Files.At(cut).Name), 1)

	s, _ := at.open(j)
	editedPack, _ := j.layout.FilePieces(edited)
	cutPack, _ := j.layout.FilePieces(cut)
	for piece := range j.layout.Pieces() {
		data, err := s.ReadPackStored(piece, disk.StoredBuffer(j.layout.PieceSize()))
		if errors.Is(err, store.ErrLost) != (piece == cutPack) || bytes.Equal(data, j.data(piece)) == (piece == cutPack || piece == editedPack) {
			t.Fatalf("piece %d reads as %x (%v)", piece, data, err)
		}
	}
	must(t, s.Close())

	at.finish(smallFiles("2", 10))
	aside := site{t, at.fs, at.out + store.AsideInfix + "1"}.read()
	equal(t, "set aside", slices.Sorted(maps.Keys(aside)), []string{j.layout.Files.At(edited).Name, j.layout.Files.At(cut).Name})
}

func TestALargeTreeSurvivesCrashesAtRandomMoments(t *testing.T) {
	t.Parallel()
	files := testsize.Pick(400, 5000)
	plan := night{job: smallFiles("2", files), older: smallFiles("1", files), repair: true}
	at, start := inMemory(t)
	at.finish(plan.older)
	for seed := range testsize.Pick(15, 100) {
		n, rng := plan, seeded(seed)
		ops := rng.IntN(5 * files) // a night takes a little less
		n.disk, n.saved, n.parts = start.Clone(), map[int]bool{}, map[int]int{}
		n.site = site{trial{t, ops, seed}, n.disk, at.out}
		n.crashTwice(ops, rng)
		if aside := (site{t, n.disk, n.out + store.AsideInfix + "1"}).read(); aside != nil {
			n.t.Fatalf("mete has set its own files aside: %q", slices.Sorted(maps.Keys(aside)))
		}
	}
}

func TestASavedPackSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range 10 {
		at, mem := inMemory(t)
		j := smallFiles("1", 5+10*seed) // a few are synced one by one, and more all at once
		s, _ := at.open(j)
		at.writeAll(s, j)
		at.sync(s)
		mem.Crash(seeded(seed))
		equal(t, "saved pieces fetched again", at.finish(j), 0)
	}
}
