package store_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// A lookCounter counts the looks at the file that every datedTree has.
type lookCounter struct {
	disk.FS
	looks int
}

func (d *lookCounter) Stat(name string) (disk.Info, error) {
	d.looks += strings.Count(name, "a/same")
	return d.FS.Stat(name)
}

func (d *lookCounter) Access(name string) (disk.Access, error) {
	d.looks += strings.Count(name, "a/same")
	return d.FS.Access(name)
}

// imported publishes one tree, and returns the next, with a store that has taken over their common file.
func (at site) imported() (*job, *store.Store) {
	at.finish(datedTree("1", second))
	next := datedTree("2", second)
	s, _ := at.open(next)
	_, err := s.Adopt(0, filepath.Join(at.out, "a/same"), true)
	must(at.t, err)
	s.Record(next.piece(0))
	return next, s
}

func (at site) handOver(s *store.Store) *store.Handover {
	at.sync(s)
	defer s.Close()
	return s.Handover()
}

func (at site) reopen(j *job, h *store.Handover) (*store.Store, *store.Recovered) {
	s, r, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Meta: j.id[:4], Policy: store.Policy{Handover: h}})
	must(at.t, err)
	at.t.Cleanup(func() { s.Close() })
	return s, r
}

func (at site) writeRest(s *store.Store, j *job) {
	for piece := 1; piece < j.layout.Pieces(); piece++ {
		at.write(s, j, piece)
	}
}

func TestAnUnchangedFileIsLookedAtOnlyFiveTimesAfterItsImport(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	counter := &lookCounter{FS: mem}
	at.fs = counter
	j, s := at.imported()
	h := at.handOver(s)
	counter.looks = 0
	s, _ = at.reopen(j, h)
	at.writeRest(s, j)
	must(t, s.PublishAsItIs())
	equal(t, "looks by a walk of names, and for its size, its access, the sweep and its new change time", counter.looks, 5)
	equal(t, "shown", at.shows(j), true)
	equal(t, "files in doubt", at.reclaim(), 0)
}

func TestAHandoverHidesNoLoss(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	j, s := at.imported()
	h := at.handOver(s)
	must(t, at.fs.Remove(s.Path(0)))
	s, _ = at.reopen(j, h)
	at.writeRest(s, j)
	if err := s.Publish(); !errors.Is(err, store.ErrLost) {
		t.Errorf("a copy that lacks a file was published: %v", err)
	}
}

func TestAHandoverServesOnlyOnce(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	j, s := at.imported()
	h := at.handOver(s)
	s, _ = at.reopen(j, h)
	must(t, errors.Join(s.Close(), at.fs.Remove(s.Path(0))))
	_, r := at.reopen(j, h)
	equal(t, "pieces found", len(r.Pieces), 0)
}

func TestAFileThatTheImportWroteHasItsTimeBeforeItIsChecked(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	j := newJob("1", dataset.File{Name: "a", Size: 20, ModTime: second})
	s, _ := at.open(j)
	must(t, s.WriteRemnant(0, 0, j.data(0)))
	s.Record(j.piece(0))
	s, _ = at.reopen(j, at.handOver(s))
	must(t, s.PublishAsItIs())
}

func TestALinkedFileTakesTheAccessOfOneThatHasReplacedItSince(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j, s := at.imported()
		at.writeRest(s, j)
		path, closed := filepath.Join(at.out, "a/same"), at.access("a/same")
		closed.Perm = 0o600
		must(t, at.fs.Link(path, at.out+".backup")) // so that the staged file still has two names
		must(t, errors.Join(disk.WriteFile(at.fs, path, j.data(0)), at.fs.SetAccess(path, closed)))
		if at.fs == disk.OS { // An agent may record the new file first. Then only its inode tells it from the staged one.
			must(t, store.Refit(at.out, store.Policy{}))
		}
		must(t, s.Publish())
		equal(t, "mode", at.stat("a/same").Perm, fs.FileMode(0o600))
	})
}
