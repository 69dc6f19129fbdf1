package intact

import (
	"bytes"
	"encoding/gob"
	"maps"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
	"mete/internal/tripwire"
)

// A Record has the files of one copy, by name. It is safe for concurrent use. The zero value is empty, and stays so.
type Record struct {
	load func() *sorted.Map[File] // a record on disk is read when it is first needed
}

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

func newTable() *sorted.Map[File] { return sorted.NewCache(fileFormat, "") }

// New returns a record of no files.
func New() Record { return Record{sync.OnceValue(newTable)} }

func (r Record) table() *sorted.Map[File] {
	if r.load == nil {
		return newTable()
	}
	return r.load()
}

// Get returns what is on record of a file.
func (r Record) Get(name string) (File, bool) { return r.table().Get(name) }

// Set records a file, in a record that New or Update has made.
func (r Record) Set(name string, f File) { r.table().Set(name, f) }

// Empty reports whether no file is on record.
func (r Record) Empty() bool {
	for range r.table().All() {
		return false
	}
	return true
}

// Load returns an output's record, which is empty if it is missing or damaged, or stamps prove nothing there.
func Load(out string) Record {
	return Record{sync.OnceValue(func() *sorted.Map[File] {
		if disk.OS.HidesWrites(state.Dir(out)) {
			return newTable()
		}
		return read(out)
	})}
}

// Hashed is Load for a caller who goes by each file's Roots, and not by its Stamp.
func Hashed(out string) Record {
	return Record{sync.OnceValue(func() *sorted.Map[File] { return read(out) })}
}

// recordFormat is the head of the table on disk.
const recordFormat = "intact 2\n"

// read returns as much of the record as can be read. Each entry is true by itself.
func read(out string) *sorted.Map[File] {
	files := newTable()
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
		files = newTable()
		for _, name := range slices.Sorted(maps.Keys(old)) {
			f := old[name]
			files.Set(name, File{Stamp: f.Stamp, Roots: f.Roots, Digest: f.Digest, Checksum: f.Checksum.Pack()})
		}
	}
	return files
}

// SaveAll durably replaces an output's record with a job's files, and holds no record of them in memory.
// of describes a file, or reports that it has no entry.
func SaveAll(out string, files dataset.List, of func(file int) (File, bool)) error {
	folder, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	byName := dataset.NewIndex(files)
	pages := sorted.View[File]{Format: fileFormat, Places: byName.Len(), At: func(place int) (sorted.Entry[File], bool) {
		f, ok := of(byName.Nth(place))
		return sorted.Entry[File]{Name: files.At(byName.Nth(place)).Name, Value: f}, ok
	}}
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
		for name, f := range Load(out).table().All() {
			more.table().SetUnless(name, f, func(File) bool { return true })
		}
		return more
	})
}

// Update changes an output's record, durably.
func Update(out string, change func(Record)) error {
	return save(out, func() Record {
		r := Load(out)
		change(r)
		return r
	})
}

var saving sync.Mutex

// save writes the record that build returns.
func save(out string, build func() Record) error {
	folder, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	saving.Lock()
	defer saving.Unlock()
	return write(folder, build().table())
}
