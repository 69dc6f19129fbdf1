package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

const second = 1_000_000_000

// datedTree has a time for every kind of entry. Its first file has the same bytes in every version, and the given time.
func datedTree(version string, firstTime int64) *job {
	files := []dataset.File{
		{Name: "a/same", Size: 20, ModTime: firstTime},
		{Name: "b", Mode: fs.ModeDir | 0o755},
		{Name: "b/big", Size: 200, Version: version},
		{Name: "b/empty"},
		{Name: "b/link", Mode: fs.ModeSymlink, Link: dataset.LinkTo("big")},
		{Name: "b/void", Mode: fs.ModeDir},
	}
	for i := range 9 {
		files = append(files, dataset.File{Name: fmt.Sprintf("c/%d/%d", i/3, i), Size: int64(3 + i), Version: version})
	}
	for i := 1; i < len(files); i++ {
		files[i].ModTime = int64(1000+i)*second + 1
	}
	return packed(newJob(version, files...))
}

func packed(j *job) *job {
	j.layout, _ = dataset.NewPackedLayout(j.layout.Files, 16, 4, 4, func(int) dataset.PackClass { return 1 })
	return j
}

func (at site) stat(name string) disk.Info {
	at.t.Helper()
	info, err := at.fs.Stat(filepath.Join(at.out, name))
	must(at.t, err)
	return info
}

func (at site) checkTimes(j *job) {
	at.t.Helper()
	for f := range j.layout.Files.Values() {
		if f.ModTime != 0 && at.stat(f.Name).Modified != f.ModTime {
			at.t.Fatalf("%q has the time %d, not the source's %d", f.Name, at.stat(f.Name).Modified, f.ModTime)
		}
	}
}

// PublishAsItIs fails if it must set a time, since the file would then have to be checked again.
func TestEachFileHasItsTimeBeforeItIsChecked(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j := datedTree("1", second)
		s, _ := at.open(j)
		var writers sync.WaitGroup
		for piece := range j.layout.Pieces() {
			writers.Go(func() {
				if err := s.WritePiece(j.piece(piece), j.data(piece)); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		must(t, s.PublishAsItIs())
		if at.checkTimes(j); !at.fs.HidesWrites(filepath.Dir(at.out)) { // on tmpfs every file is in doubt
			equal(t, "files in doubt", at.reclaim(), 0)
		}
	})
}

func TestALateTimeHidesNoWrite(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	j := datedTree("1", second)
	s, _ := at.open(j)
	at.writeAll(s, j)
	at.scribble(s.Path(0), 0)
	if err := s.PublishAsItIs(); !errors.Is(err, store.ErrCopied) {
		t.Errorf("a file that was written after its check is not checked again: %v", err)
	}
}

func TestANewTimeNeverReachesAnOlderVersion(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, older site) {
		first, next := datedTree("1", second), datedTree("2", 2*second)
		older.finish(first)
		newer := site{t, older.fs, older.out + "2"}
		newer.followOn(next, filepath.Join(older.out, "a/same"), older.out)
		older.checkTimes(first)
		newer.checkTimes(next)
	})
}

func TestAFileWithTheSameTimeIsLinked(t *testing.T) {
	t.Parallel()
	older, _ := inMemory(t)
	older.finish(datedTree("1", second))
	newer := site{t, older.fs, older.out + "2"}
	newer.followOn(datedTree("2", second), filepath.Join(older.out, "a/same"), older.out)
	equal(t, "inode", newer.stat("a/same").ID, older.stat("a/same").ID)
}

func TestALargeFileNeedsNoRoomForANewTime(t *testing.T) {
	t.Parallel()
	version := func(v string, time int64) *job {
		j := newJob(v, dataset.File{Name: "large", Size: 2 << 20, ModTime: time}, dataset.File{Name: "new", Size: 1, Version: v})
		j.layout, _ = dataset.NewLayout(j.layout.Files, 1<<20, 1)
		return j
	}
	at, mem := inMemory(t)
	first, next := version("1", second), version("2", 2*second)
	at.finish(first)
	mem.SetLimit(mem.Used() + 1<<20)
	mem.SetHook(func(op, _ string) error {
		if op == "exchange" {
			at.checkTimes(first)
		}
		return nil
	})
	at.followOn(next, filepath.Join(at.out, "large"), "")
	at.checkTimes(next)
	equal(t, "files in doubt", at.reclaim(), 0)
	equal(t, "set aside", len(at.setAside()), 0)
}

func TestASmallFileNeedsNoRoomForANewTime(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	version := func(v string, time int64) *job {
		j := newJob(v, dataset.File{Name: "small", Size: 1 << 19, ModTime: time})
		j.layout, _ = dataset.NewLayout(j.layout.Files, 1<<19, 1)
		return j
	}
	first, next := version("1", second), version("2", 2*second)
	at.finish(first)
	mem.SetLimit(mem.Used() + 1<<18)
	at.followOn(next, filepath.Join(at.out, "small"), "")
	at.checkTimes(next)
	equal(t, "files in doubt", at.reclaim(), 0)
}

// Times are no part of a job, and earlier releases set none.
func TestAFinishedCopyFollowsTheSourcesTimesButKeepsTheUsers(t *testing.T) {
	t.Parallel()
	version := func(time int64) *job {
		var files []dataset.File
		for _, name := range []string{"edited", "linked", "plain", "touched"} {
			files = append(files, dataset.File{Name: name, Size: 10, ModTime: time})
		}
		return newJob("1", files...)
	}
	at, mem := inMemory(t)
	at.finish(version(second))
	at.scribble(at.out+"/edited", 0)
	must(t, errors.Join(mem.SetTime(at.out+"/edited", second), mem.Link(at.out+"/linked", at.out+"-snapshot"), mem.SetTime(at.out+"/touched", 9*second)))

	s, _ := at.open(version(2 * second))
	must(t, s.Publish())
	for name, want := range map[string]int64{"linked": second, "plain": 2 * second, "touched": 9 * second} {
		equal(t, name, at.stat(name).Modified, want)
	}
	equal(t, "the user's files in doubt", at.reclaim(), 3)
}

// The twin of a large tree has hard links to its small files. The next version may have the same bytes with another time.
func TestATwinsLinkDoesNotKeepTheOlderVersionsTime(t *testing.T) {
	t.Parallel()
	version := func(v string, time int64) *job {
		var files []dataset.File
		for i := range 1000 {
			files = append(files, dataset.File{Name: fmt.Sprintf("b/%04d", i), Size: int64(max(4-i, 0)), ModTime: time})
		}
		return packed(newJob(v, files...))
	}
	for name, bring := range map[string]func(at site, s *store.Store, j *job){
		"its pack is fetched": site.writeAll,
		"its pack is found in place": func(at site, s *store.Store, j *job) {
			for i := range j.layout.Pieces() {
				s.Record(j.piece(i))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			older, _ := inMemory(t)
			first, next := version("1", second), version("2", 2*second)
			older.finish(first)
			must(t, buildTwin(older.fs, older.out, store.TwinPlan{Link: true, Copy: func(string, int64) bool { return false }, Step: copyAll.Step}))
			newer := site{t, older.fs, older.out + "2"}
			options := store.Options{FS: newer.fs, Out: newer.out, Job: next.id, Layout: next.layout, Policy: store.Policy{Like: older.out}}
			s, _, err := store.Open(options)
			must(t, err)
			must(t, errors.Join(s.TakeTwin(), s.ReleaseTwin(), s.Close()))
			equal(t, "names of the older file", older.stat("b/0001").Links, 2)
			equal(t, "names of the file on which the twin tried to make a clone", older.stat(first.layout.Files.At(0).Name).Links, 2)

			s, _, err = store.Open(options)
			must(t, err)
			defer s.Close()
			bring(newer, s, next)
			newer.sync(s)
			must(t, s.Publish())
			equal(t, "shown", newer.shows(next), true)
			newer.checkTimes(next)
			older.checkTimes(first)
		})
	}
}
