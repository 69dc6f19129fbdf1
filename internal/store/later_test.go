package store_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// release returns a tree of small files, twenty to a folder, of which the first of each hundred is new in each version.
func release(version, count int) *job {
	var files []dataset.File
	for n := range count {
		f := dataset.File{Name: fmt.Sprintf("%05d/%07d", n/20, n), Size: 3, ModTime: second}
		if n%100 == 0 {
			f.Version, f.ModTime = fmt.Sprint(version), int64(version+1)*second
		}
		files = append(files, f)
	}
	return packed(newJob(fmt.Sprint(version), files...))
}

func (at site) linkTwin() {
	must(at.t, buildTwin(at.fs, at.out, store.TwinPlan{Link: true, Copy: func(string, int64) bool { return false }, Step: copyAll.Step}))
}

// follow makes the version after this one as an agent does, and returns the files that it shares with this one.
func (at site) follow(j *job) (next site, linked []int) {
	next = site{at.t, at.fs, at.out + "+"}
	overrides := &store.Overrides{Out: filepath.Join(at.t.TempDir(), "versions"), Copies: func() []string { return nil }, InUse: func(string) bool { return true }}
	options := store.Options{FS: next.fs, Out: next.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: at.out, Overrides: overrides}}
	s, _, err := store.Open(options)
	must(at.t, err)
	must(at.t, s.TakeTwin())
	taken := make([]bool, j.layout.Files.Len())
	must(at.t, s.Each(len(taken), func(fsys disk.FS, file int) (err error) {
		if f := j.layout.Files.At(file); f.Version == "" {
			info, _, _ := disk.StatIn(fsys, s.LastCopy(), f.Name)
			_, _, err = s.AdoptIn(fsys, file, disk.Join(s.LastCopy(), f.Name), info, true)
			taken[file] = true
		}
		return err
	}))
	must(at.t, s.ReleaseTwin())
	options.Handover = next.handOver(s)
	s, _, err = store.Open(options)
	must(at.t, err)
	defer s.Close()
	for piece := range j.layout.Pieces() {
		ranges := []store.Range{}
		for e := range j.layout.Extents(piece) {
			if taken[e.File] {
				linked = append(linked, e.File)
			} else {
				ranges = append(ranges, store.Range{From: e.At, To: e.At + e.Size})
			}
		}
		must(at.t, s.WriteRanges(j.piece(piece), j.data(piece), ranges))
	}
	next.sync(s)
	must(at.t, s.PublishAsItIs())
	return next, linked
}

// A callCounter counts the calls that name one file.
type callCounter struct {
	disk.FS
	name  string
	calls []string
}

func (d *callCounter) note(call, name string) {
	if strings.HasSuffix(name, d.name) {
		d.calls = append(d.calls, call)
	}
}

func (d *callCounter) Stat(name string) (disk.Info, error) {
	d.note("stat", name)
	return d.FS.Stat(name)
}
func (d *callCounter) Link(from, to string) error { d.note("link", to); return d.FS.Link(from, to) }
func (d *callCounter) Remove(name string) error   { d.note("remove", name); return d.FS.Remove(name) }

func (d *callCounter) Access(name string) (disk.Access, error) {
	d.note("access", name)
	return d.FS.Access(name)
}

func (d *callCounter) SetAccess(name string, a disk.Access) error {
	d.note("chmod", name)
	return d.FS.SetAccess(name, a)
}

func (d *callCounter) OpenFile(name string, flag int) (disk.File, error) {
	d.note("open", name)
	return d.FS.OpenFile(name, flag)
}

func TestALaterSyncLooksAtAnUnchangedFileOnlyFourTimes(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	counter := &callCounter{FS: mem, name: "00025/0000507"}
	at.fs = counter
	at.finish(release(0, 1000))
	at.linkTwin()
	at, _ = at.follow(release(1, 1000)) // which makes the shared files read-only
	at.linkTwin()
	counter.calls = nil
	j := release(2, 1000)
	at, linked := at.follow(j)
	equal(t, "calls for the twin, the import, the survey and the last copy's access", counter.calls, []string{"stat", "stat", "stat", "stat"})
	equal(t, "shared files", len(linked), 990)
	equal(t, "shown", at.shows(j), true)
}

// BenchmarkLaterSync is the store's part in a sync that changes a hundredth of 20,000 small files, from taking the twin to publishing.
func BenchmarkLaterSync(b *testing.B) {
	const files = 20_000
	at := site{b, disk.OS, filepath.Join(b.TempDir(), "v")}
	at.finish(release(0, files))
	at.linkTwin()
	at, _ = at.follow(release(1, files))
	b.ReportAllocs()
	for version := 2; b.Loop(); version++ {
		b.StopTimer()
		j := release(version, files)
		at.linkTwin()
		b.StartTimer()
		at, _ = at.follow(j)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/files, "ns/file")
}
