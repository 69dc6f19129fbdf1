package store_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
)

// reclaim runs Reclaim as for files that have all lost their bytes, and returns how many it would have hashed.
func (at site) reclaim() (asked int) {
	must(at.t, store.Reclaim(at.fs, at.out, store.Checking(func(string) bool {
		asked++
		return false
	})))
	return asked
}

// finishLinked publishes a job at a site, with its first file hard-linked from an older copy.
func (at site) finishLinked(j *job, older string) {
	s, _ := at.open(j)
	_, err := s.Adopt(0, filepath.Join(older, j.layout.Files.At(0).Name), true)
	must(at.t, err)
	for piece, end := j.layout.FilePieces(0); piece < end; piece++ {
		s.Record(j.piece(piece))
	}
	at.sync(s)
	must(at.t, s.Close())
	s, r := at.open(j)
	for piece := range j.layout.Pieces() {
		if piece >= len(r.Pieces) || !j.intact(s, j.piece(piece)) {
			must(at.t, s.WritePiece(j.piece(piece), j.data(piece)))
		}
	}
	at.sync(s)
	equal(at.t, "files of the older copy in doubt", at.reclaim(), 0)
	must(at.t, s.Publish())
	must(at.t, s.Close())
}

func TestTheStoresOwnLinksAndRenamesPutNoFileInDoubt(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(at site, disk *memfs.FS){
		"one file": func(at site, _ *memfs.FS) {
			at.finish(oneFile("1"))
			at.finish(oneFile("2"))
		},
		"a repair": func(at site, disk *memfs.FS) {
			at.finish(tree("1"))
			must(at.t, disk.Rot(at.out+"/same/old", seeded(1)))
			equal(at.t, "fetched", at.finish(tree("1")), 1)
		},
		"an unchanged file": func(at site, _ *memfs.FS) {
			at.finish(tree("1"))
			at.finishLinked(tree("2"), at.out)
		},
		"an unchanged file that has rotted": func(at site, disk *memfs.FS) {
			at.finish(tree("1"))
			must(at.t, disk.Rot(at.out+"/same/old", seeded(1)))
			at.finishLinked(tree("2"), at.out)
		},
		"an older version is removed": func(at site, disk *memfs.FS) {
			older := site{at.t, disk, at.out + "0"}
			older.finish(tree("1"))
			at.finishLinked(tree("2"), older.out)
			store.Unlinking(disk, at.out, func() { must(at.t, store.Discard(disk, older.out, store.Policy{})) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			at, disk := inMemory(t)
			history(at, disk)
			equal(t, "in doubt", at.reclaim(), 0)
			equal(t, "set aside", len(at.setAside()), 0)
		})
	}
}

// On this disk, rot and then a chmod leave what an edit does that puts the mtime back.
func TestAFileThatMayHaveBeenEditedIsNotRepairedInPlace(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	j := newJob("1", dataset.File{Name: "big", Size: 5000})
	at.finish(j)
	must(t, disk.Rot(at.out+"/big", seeded(1)))
	must(t, disk.SetAccess(at.out+"/big", at.access("big")))
	edited := string(at.read()["big"])
	disk.SetLimit(disk.Used() + 4000)
	s, _ := at.open(j)
	refused(t, s.WritePiece(j.piece(0), j.data(0)), "may have been edited")
	equal(t, "untouched", string(at.read()["big"]) == edited, true)
}

func TestASingleFileOpensWithItsSourceThoughItHadToBeHashed(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	mem.SetQuirks(memfs.Quirks{HidesWrites: true})
	at.finish(newJob("1", dataset.File{Size: 10, Mode: 0o600}))
	must(t, store.Reclaim(mem, at.out, store.Checking(func(string) bool { return true })))
	at.finish(newJob("2", dataset.File{Size: 10, Mode: 0o644}))
	equal(t, "its mode", at.stat("").Perm, 0o644)
}

// Only a name in another copy outlasts this one. A twin's, or one that mete knows nothing of, may go at any time.
func TestAnEditIsInDoubtWhateverElseLinksToItsFile(t *testing.T) {
	t.Parallel()
	for _, other := range []string{state.Twin.In(state.Dir("OUT")), "OUT-snapshot"} {
		at, disk := inMemory(t)
		at.finish(newJob("1", dataset.File{Name: "a", Size: 9, ModTime: second}))
		other = strings.Replace(other, "OUT", filepath.Base(at.out), 1)
		other = filepath.Join(filepath.Dir(at.out), other)
		must(t, errors.Join(disk.Mkdir(other), disk.Link(at.out+"/a", other+"/a")))
		at.scribble(at.out+"/a", 0)
		must(t, disk.SetTime(at.out+"/a", second))
		equal(t, "files in doubt beside "+other, at.reclaim(), 1)
	}
}

// A tool such as jdupes makes one file of two that are alike. Neither name outlasts the copy.
func TestAnEditToTwoLinkedFilesOfOneCopyIsInDoubt(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	at.finish(newJob("1", dataset.File{Name: "a", Size: 9, ModTime: second}, dataset.File{Name: "b", Size: 9, ModTime: second}))
	must(t, errors.Join(disk.Remove(at.out+"/b"), disk.Link(at.out+"/a", at.out+"/b")))
	must(t, store.Reclaim(disk, at.out, store.Checking(func(string) bool { return true }))) // as a rerun does
	at.scribble(at.out+"/a", 0)
	must(t, disk.SetTime(at.out+"/a", second))
	at.reclaim()
	at.finish(tree("2"))
	equal(t, "the edit is set aside", len(at.setAside()) > 0, true)
}
