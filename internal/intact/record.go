package intact

import (
	"bytes"
	"encoding/gob"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
	"mete/internal/tripwire"
)

// A Record has the files of one copy, by name. It is safe for concurrent use. The zero value is empty, and stays so.
type Record struct {
	load func() table // a record on disk is read when it is first needed
}

type table struct {
	files *sorted.Map[File]
	// written is when the record was saved, by the disk's clock.
	written int64
	newest  *atomic.Int64 // the latest change among the files that have been set
}

// trusts reports false for a file that changed in the same tick of the disk's clock as the record was saved in. Another write in that tick would not have moved its stamp.
func (t table) trusts(f File) bool { return f.Stamp.Changed < t.written }

func fileFormat(c *sorted.Coder, f, before *File) {
	sorted.Number(c, &f.Stamp.Inode, before.Stamp.Inode)
	sorted.Number(c, &f.Stamp.Size, 0)
	sorted.Number(c, &f.Stamp.Modified, before.Stamp.Modified)
	sorted.Number(c, &f.Stamp.Changed, before.Stamp.Changed)
	c.Hash(f.Roots[:], before.Roots[:])
	c.Hash(f.Digest[:], before.Digest[:])
	summed := f.Checksum != dataset.Checksum{}
	if c.Flag(&summed); summed {
		sum := f.Checksum.Unpack()
		c.Text(&sum.Algorithm, before.Checksum.Algorithm())
		c.Text(&sum.Sum, "")
		c.Text(&sum.Parts, before.Checksum.Parts())
		c.Flag(&sum.Presumed)
		f.Checksum = sum.Pack()
	}
}

func newTable() table {
	return table{sorted.NewCache(fileFormat, ""), math.MaxInt64, new(atomic.Int64)}
}

// New returns a record of no files.
func New() Record {
	t := newTable()
	return Record{func() table { return t }}
}

// Of returns a record of these files.
func Of(files map[string]File) Record {
	r := New()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		r.Set(name, files[name])
	}
	return r
}

func (r Record) table() table {
	if r.load == nil {
		return newTable()
	}
	return r.load()
}

// Get returns what is on record of a file.
func (r Record) Get(name string) (File, bool) {
	t := r.table()
	if f, ok := t.files.Get(name); ok && t.trusts(f) {
		return f, true
	}
	return File{}, false
}

// Set records a file, in a record that New or Update has made.
func (r Record) Set(name string, f File) {
	t := r.table()
	t.files.Set(name, f)
	for was := t.newest.Load(); was < f.Stamp.Changed; was = t.newest.Load() {
		t.newest.CompareAndSwap(was, f.Stamp.Changed)
	}
}

func (r Record) all() iter.Seq2[string, File] {
	return func(yield func(string, File) bool) {
		t := r.table()
		for name, f := range t.files.All() {
			if t.trusts(f) && !yield(name, f) {
				return
			}
		}
	}
}

// Empty reports whether no file is on record.
func (r Record) Empty() bool {
	for range r.all() {
		return false
	}
	return true
}

// Load returns an output's record, which is empty if it is missing or damaged, or stamps prove nothing there.
func Load(out string) Record {
	return Record{sync.OnceValue(func() table {
		if disk.OS.HidesWrites(state.Dir(out)) {
			return newTable()
		}
		written, _ := state.Bytes(state.Intact).Written(out)
		return table{read(out), written, new(atomic.Int64)}
	})}
}

// Hashed is Load for a caller who goes by each file's Roots, and not by its Stamp.
func Hashed(out string) Record {
	return Record{sync.OnceValue(func() table { return table{read(out), math.MaxInt64, new(atomic.Int64)} })}
}

// recordFormat is the head of the table on disk.
const recordFormat = "intact 2\n"

// read returns as much of the record as can be read. Each entry is true by itself.
func read(out string) *sorted.Map[File] {
	files := newTable().files
	folder, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return files
	}
	head, _, _ := folder.ReadTable(state.Intact, files)
	var old map[string]struct { // as earlier releases wrote it
		Stamp    tripwire.Stamp
		Roots    dataset.Hash
		Digest   digest.Sum
		Checksum dataset.ChecksumFields
	}
	if head != nil && string(head.Body) != recordFormat && gob.NewDecoder(bytes.NewReader(head.Body)).Decode(&old) == nil {
		files = newTable().files
		for _, name := range slices.Sorted(maps.Keys(old)) {
			f := old[name]
			files.Set(name, File{Stamp: f.Stamp, Roots: f.Roots, Digest: f.Digest, Checksum: f.Checksum.Pack()})
		}
	}
	return files
}

// SaveAll durably replaces an output's record with a job's files, and holds no record of them in memory.
// of describes a file, or reports that it has no entry. newest is the latest change in their stamps.
func SaveAll(out string, files []dataset.File, newest int64, of func(file int) (File, bool)) error {
	folder, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	byName := dataset.NewIndex(files)
	pages := sorted.View[File]{Format: fileFormat, Places: byName.Len(), At: func(place int) (sorted.Entry[File], bool) {
		f, ok := of(byName.Nth(place))
		return sorted.Entry[File]{Name: files[byName.Nth(place)].Name, Value: f}, ok
	}}
	time.Sleep(untilTickAfter(newest))
	saving.Lock()
	defer saving.Unlock()
	return write(folder, pages)
}

func write(folder state.Folder, pages state.Pages) error {
	return disk.Explain(folder.WriteTable(state.Intact, state.Memo{Body: []byte(recordFormat)}, pages))
}

// Add durably adds files to an output's record. It may add that record's other files to more.
func Add(out string, more Record) error {
	if more.Empty() {
		return nil
	}
	return save(out, func() Record {
		for name, f := range Load(out).all() {
			more.table().files.SetUnless(name, f, func(File) bool { return true })
		}
		return more
	})
}

// Update changes an output's record, durably. It may call change twice.
func Update(out string, change func(Record)) error {
	return save(out, func() Record {
		r := New()
		for name, f := range Load(out).all() {
			r.Set(name, f)
		}
		change(r)
		return r
	})
}

var saving sync.Mutex

// save writes the record that build returns. That would not be trusted within a tick of the disk's clock from
// its newest change, so save first waits for the tick to pass, and builds it again. It holds no lock while it waits.
func save(out string, build func() Record) error {
	folder, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	saving.Lock()
	defer saving.Unlock()
	r := build()
	if wait := untilTickAfter(r.table().newest.Load()); wait > 0 {
		saving.Unlock()
		time.Sleep(wait)
		saving.Lock()
		r = build()
	}
	return write(folder, r.table().files)
}

// untilTickAfter returns how long the disk's clock may still show the time of a change.
func untilTickAfter(change int64) time.Duration {
	return tick - max(time.Since(time.Unix(0, change)), 0)
}
