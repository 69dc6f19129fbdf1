package store_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

func equal[T any](t testing.TB, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func refused(t testing.TB, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want an error with %q", err, words)
	}
}

func (at site) write(s *store.Store, j *job, pieces ...int) {
	at.t.Helper()
	for _, i := range pieces {
		must(at.t, s.WritePiece(j.piece(i), j.data(i)))
	}
}

func (at site) writeAll(s *store.Store, j *job) {
	for i := range j.layout.Pieces() {
		at.write(s, j, i)
	}
}

func TestEveryShapeIsPublishedAndResumed(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]*job{
		"file":          oneFile("1"),
		"empty file":    newJob("1", dataset.File{}),
		"one byte":      newJob("1", dataset.File{Size: 1}),
		"file and seal": newJob("1", dataset.File{Size: 100}, dataset.File{Size: 64, Version: "seal", Seal: true}),
		"tree":          tree("1"),
		"no files":      newJob("1"),
		"many files":    manyFiles("1", 200),
	} {
		t.Run(name, func(t *testing.T) {
			onBothDisks(t, func(t *testing.T, at site) {
				at.finish(j)
				equal(t, "pieces fetched again", at.finish(j), 0)
				meta, pieces, published, err := store.Inspect(at.fs, at.out)
				must(t, err)
				equal(t, "inspected", []any{meta, len(pieces), published}, []any{j.id[:4], j.layout.Pieces(), true})
			})
		})
	}
}

func TestOnlySettledPiecesAreSavedOrPublished(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j := oneFile("1")
		s, _ := at.open(j)
		at.write(s, j, 7, 2, 3, 4, 5, 6)
		provisional := store.Piece{Index: 1, Root: j.piece(1).Root}
		must(t, s.WritePiece(provisional, j.data(1)))
		s.Drop(3)
		s.Settle(0) // not held
		equal(t, "saved", at.sync(s), []int{2, 4, 5, 6, 7})
		var lost *store.LostError
		if err := s.Publish(); !errors.As(err, &lost) || !slices.Equal(lost.Pieces, []int{0, 3}) {
			t.Fatalf("got %v", err)
		}
		must(t, s.Close())

		s, r := at.open(j)
		equal(t, "recovered", r.Pieces[:3], []store.Piece{provisional, j.piece(2), j.piece(4)})
		at.write(s, j, 0, 3)
		refused(t, s.Publish(), "not settled")
		equal(t, "output", at.read(), nil)
		s.Settle(1)
		equal(t, "saved", at.sync(s), []int{0, 1, 3})
		equal(t, "saved twice", len(at.sync(s)), 0)
		must(t, s.Publish())
	})
}

func TestSecondProcessIsRefused(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		lock, err := state.Lock(at.fs, at.out)
		must(t, err)
		at.finish(tree("1"))
		at.finish(tree("2"))
		if _, err := state.Lock(at.fs, at.out+"/"); !errors.Is(err, disk.ErrLocked) {
			t.Fatalf("got %v", err)
		}
		must(t, lock.Close())
		lock, err = state.Lock(at.fs, at.out)
		must(t, err)
		must(t, lock.Close())
	})
}

func TestAnotherJobIsNeverTrusted(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		if _, _, _, err := store.Inspect(at.fs, at.out); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("got %v", err)
		}
		first := tree("1")
		at.finish(first)
		for i, j := range []*job{tree("2"), tree("3"), first} {
			if i == 1 {
				must(t, at.fs.Remove(at.state("job")))
			}
			s, r := at.open(j)
			equal(t, "recovered", *r, store.Recovered{Parts: map[int][]byte{}})
			at.write(s, j, 3, 4)
			s.SavePart(5, j.data(5)[:16])
			s.Append([]byte("claim"))
			s.SetReads(9)
			at.sync(s)
			must(t, s.Close())
			_, _, published, err := store.Inspect(at.fs, at.out)
			must(t, err)
			equal(t, "published, older output intact", []bool{published, at.shows(first)}, []bool{false, true})
		}
		at.finish(tree("4"))
	})
}

func TestOtherPeoplesFilesAreNeverReplaced(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		lock, err := state.Lock(at.fs, at.out) // for the parent folders
		must(t, err)
		defer lock.Close()
		must(t, at.fs.Mkdir(at.out))
		must(t, at.fs.Mkdir(at.out+"/theirs"))
		_, _, err = at.tryOpen(tree("1"))
		refused(t, err, "theirs")
		must(t, at.fs.Remove(at.out+"/theirs"))
		_, _, err = at.tryOpen(oneFile("1"))
		refused(t, err, "is a folder")
		at.finish(tree("1")) // an empty folder is fine

		at.scribble(at.out+"/a/notes", 0)
		_, _, err = at.tryOpen(tree("2"))
		refused(t, err, "a/notes")
		must(t, at.fs.Remove(at.out+"/a/notes"))
		equal(t, "pieces lost to the refusal", at.finish(tree("1")), 0)

		s, _ := at.open(tree("2"))
		at.writeAll(s, tree("2"))
		at.scribble(at.out+"/late", 0)
		refused(t, s.Publish(), "late")
		must(t, at.fs.Remove(at.out+"/late"))
		must(t, s.Publish())
	})
}

func TestNamesCannotEscape(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	for _, names := range [][]string{
		{"../x"}, {"/x"}, {"a/../../x"}, {"a/../b"}, {"."}, {"a/"}, {"a//b"}, {"a\x00"},
		{"a", ""}, {"", "a"}, {"a", "a"}, {"a/b/c", "a"},
	} {
		var files []dataset.File
		for _, name := range names {
			files = append(files, dataset.File{Name: name, Size: 1})
		}
		_, _, err := at.tryOpen(newJob("1", files...))
		refused(t, err, "the listing")
	}
	equal(t, "operations", mem.Ops(), 0)
}

func TestSymbolicLinksAreNotWrittenThrough(t *testing.T) {
	t.Parallel()
	at, elsewhere, j := site{t, disk.OS, filepath.Join(t.TempDir(), "out")}, t.TempDir(), tree("1")
	s, _ := at.open(j)
	at.write(s, j, 0)
	must(t, s.Close())
	must(t, os.Symlink(elsewhere, at.state("data/a")))
	at.finish(j)
	equal(t, "files elsewhere", len(site{t, disk.OS, elsewhere}.read()), 0)
}

func TestPublishedOutputIsLeftAlone(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := tree("1")
	at.finish(j)
	mem.SetHook(func(op, name string) error {
		if strings.HasPrefix(name, at.out) && !slices.Contains([]string{"stat", "readdir", "open", "read"}, op) {
			t.Errorf("%s %s", op, name)
		}
		return nil
	})
	s, _ := at.open(j)
	seal := j.layout.Pieces() - 1
	s.Drop(seal) // which is no part of the output
	at.write(s, j, seal)
	must(t, s.Publish())
	equal(t, "shown", at.shows(j), true)
}

func TestAdoptedFilesAreNeverWritten(t *testing.T) {
	t.Parallel()
	test := func(t *testing.T, old site, links int) {
		old.finish(tree("1"))
		at, j, from := site{t, old.fs, old.out + "2"}, tree("2"), old.out+"/same/old"
		s, _ := at.open(j)
		_, err := s.Adopt(1, from, true)
		refused(t, err, "300 bytes")
		_, err = s.Adopt(0, from, true)
		must(t, err)
		for i := range 3 {
			equal(t, "intact", j.intact(s, j.piece(i)), true)
			s.Record(j.piece(i))
		}
		equal(t, "saved", at.sync(s), []int{0, 1, 2})
		info, err := at.fs.Stat(from)
		must(t, err)
		equal(t, "links", info.Links, links)
		must(t, s.Close())

		s, _ = at.open(j) // it must know of the link after a restart too
		must(t, s.WritePiece(store.Piece{Index: 1}, make([]byte, 64)))
		must(t, s.Close())
		equal(t, "earlier version intact", old.shows(tree("1")), true)
		equal(t, "fetched", at.finish(j), j.layout.Pieces()-2)
	}
	onBothDisks(t, func(t *testing.T, at site) { test(t, at, 2) })
	t.Run("no links", func(t *testing.T) {
		at, mem := inMemory(t)
		failOn(mem, "link", "", errors.ErrUnsupported)
		test(t, at, 1)
	})
}

func TestCosts(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := manyFiles("1", 2000)
	s, _ := at.open(j)
	calls := map[string]int{}
	mem.SetHook(func(op, _ string) error {
		calls[op]++
		return nil
	})
	at.writeAll(s, j)
	at.sync(s)
	must(t, s.Publish())
	j.intact(s, j.piece(0))
	if syncs := calls["sync"] + calls["syncdir"] + calls["syncall"]; syncs > 20 {
		t.Errorf("%d syncs", syncs)
	}
	for i := range j.layout.Pieces() {
		j.intact(s, j.piece(i))
	}
	if mem.OpenFiles() > 100 {
		t.Errorf("%d files are open", mem.OpenFiles())
	}
	must(t, s.Close())
	equal(t, "files left open", mem.OpenFiles(), 0)

	j = oneFile("2")
	s, _ = at.open(j)
	at.write(s, j, 0)
	at.sync(s)
	clear(calls)
	s.SetReads(0)
	at.sync(s)
	at.write(s, j, 1)
	j.intact(s, j.piece(1))
	equal(t, "an idle Sync, a write with its two edge blocks, and a read", calls, map[string]int{"write": 2, "read": 2})
}

func TestPartsStayBounded(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	const size = 64 << 10
	layout, err := dataset.NewLayout([]dataset.File{{Size: 100 * size}}, 1024, 64)
	must(t, err)
	j := &job{layout: layout, contents: [][]byte{bytes.Repeat([]byte("\xc0abcdefg"), 100*size/8)}}
	s, _ := at.open(j)
	s.SavePart(99, j.data(99)[:2048]) // lives through every compaction
	for i := range 99 {
		for _, n := range []int{1024, size / 2, size - 1024} {
			s.SavePart(i, j.data(i)[:n])
			at.sync(s)
		}
		at.write(s, j, i)
		if info, _ := mem.Stat(at.state("parts")); info.Size > 2<<20 {
			t.Fatalf("the parts take %d bytes", info.Size)
		}
	}
	s.SavePart(99, j.data(99)[:4096])
	at.sync(s)
	mem.Crash(seeded(1))
	_, r := at.open(j)
	equal(t, "parts", r.Parts, map[int][]byte{99: j.data(99)[:4096]})
}

// The hook runs inside Sync, so this deadlocks if Sync blocks other calls.
func TestWorkDuringSyncIsLeftForTheNext(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := oneFile("1")
	s, _ := at.open(j)
	at.write(s, j, 0, 1)
	must(t, s.WritePiece(store.Piece{Index: 2}, make([]byte, 64)))
	mem.SetHook(func(op, name string) error {
		if op == "syncdir" { // the data is synced, the journal not yet written
			mem.SetHook(nil)
			at.write(s, j, 2, 3)
			s.Drop(1)
			equal(t, "intact", j.intact(s, j.piece(3)), true)
		}
		return nil
	})
	equal(t, "saved", at.sync(s), []int{0})
	_, r := site{t, mem.Clone(), at.out}.open(j)
	equal(t, "on record", r.Pieces, []store.Piece{j.piece(0)})
	equal(t, "saved next", at.sync(s), []int{2, 3})
}

func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j := manyFiles("1", 300)
		s, _ := at.open(j)
		var writers, others sync.WaitGroup
		for w := range 4 {
			writers.Go(func() {
				for i := w; i < j.layout.Pieces(); i += 4 {
					s.SavePart(i, j.data(i)[:16])
					s.Append(j.data(i))
					if err := s.WritePiece(j.piece(i), j.data(i)); err != nil || !j.intact(s, j.piece(i)) {
						t.Errorf("piece %d: %v", i, err)
					}
				}
			})
		}
		var saved []int
		for len(saved) < j.layout.Pieces() && !t.Failed() {
			saved = append(saved, at.sync(s)...)
		}
		writers.Wait()
		equal(t, "saved", len(saved), j.layout.Pieces())

		stop := make(chan struct{})
		defer others.Wait()
		defer close(stop)
		for r := range 2 {
			others.Go(func() {
				for i := r; ; i++ {
					select {
					case <-stop:
						return
					default:
					}
					if !j.intact(s, j.piece(1+i%299)) {
						t.Error("a read failed while the output moved")
						return
					}
				}
			})
		}
		for range 3 {
			must(t, s.Publish())
			at.write(s, j, 0)
		}
	})
}
