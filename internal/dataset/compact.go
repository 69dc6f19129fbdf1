package dataset

import (
	"crypto/sha256"
	"io"
	"io/fs"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"weak"

	"github.com/zeebo/xxh3"

	"mete/internal/background"
	"mete/internal/spool"
)

// A tree may have millions of files, and a process has several lists of them at once: tonight's listing, and the records
// of earlier jobs. This file lets equal lists be one, and keeps a listing small until it is packed. See journal/many-files-memory.md.

// Fields shows a spool.Coder all of a file. Job records are stored in this form.
func (f *File) Fields(c *spool.Coder) {
	mode := int64(f.Mode)
	prefix, named := strings.CutSuffix(f.Object, f.Name)
	link := f.Link.String()
	c.Text(&f.Name, &prefix, &f.Version, &link)
	f.Link = LinkTo(link)
	c.Int(&f.Size)
	c.Int(&mode)
	c.Int(&f.ModTime)
	written, hasWritten := int64(f.Written), f.Written != 0
	if c.Flags(&named, &f.Dated, &f.Seal, &f.WebPage, &f.Rewritable, &hasWritten, &f.Timed); hasWritten {
		c.Int(&written)
		f.Written = uint32(written)
	}
	f.Checksum.Fields(c)
	if f.Mode = fs.FileMode(mode); !named {
		f.Object = prefix
	} else if f.Object == "" {
		f.Object = prefix + f.Name
	}
}

// Fingerprint hashes all that a list says of its files, apart from what EqualButTime ignores.
func Fingerprint[L Listed](files L) Hash {
	h := sha256.New()
	writeFields(h, ListOf(files), (*File).dropTimes)
	return Hash(h.Sum(nil))
}

// QuickSum hashes all that a list says of its files. It shows damage, but not forgery.
// A shared list is hashed only once.
func QuickSum[L Listed](listed L) xxh3.Uint128 {
	files := ListOf(listed)
	shared.Lock()
	s := sumOf(files)
	shared.Unlock()
	s.once.Do(func() {
		h := xxh3.New()
		writeFields(h, files, func(*File) {})
		s.sum = h.Sum128()
	})
	return s.sum
}

// writeFields gives a hash each file's Fields, as adjust leaves a copy of them.
func writeFields(hash io.Writer, files List, adjust func(*File)) {
	files.writeInBatches(hash, func(to []byte, batch []File) []byte {
		c, f := spool.Appending(to), new(File)
		for _, *f = range batch {
			adjust(f)
			f.Fields(c)
		}
		return c.Take()
	})
}

// A sharedList is a list that was given to Share. It does not keep the list alive.
type sharedList struct {
	layout weak.Pointer[Layout]
	sum    *listSum
}

type listSum struct {
	once sync.Once
	sum  xxh3.Uint128
}

// sumOf returns the sum of a shared list, or else a new one. The caller holds the lock of shared.
func sumOf(files List) *listSum {
	for _, list := range shared.lists {
		if l := list.layout.Value(); l != nil && l.Files.is(files) {
			return list.sum
		}
	}
	return new(listSum)
}

var shared struct {
	sync.Mutex
	lists []sharedList // the newest first
}

// Share offers a layout's files to whoever would read the same from a record while the layout is in use.
func Share(l *Layout) {
	if l.Files.Len() < shortList {
		return
	}
	shared.Lock()
	defer shared.Unlock()
	list := sharedList{weak.Make(l), sumOf(l.Files)}
	older := slices.DeleteFunc(shared.lists, func(l sharedList) bool { return l == list || l.layout.Value() == nil })
	shared.lists = slices.Insert(older, 0, list)
}

// Shared returns the lists that were given to Share and are still in use, the newest first.
func Shared() (lists []List) {
	shared.Lock()
	defer shared.Unlock()
	for _, list := range shared.lists {
		l := list.layout.Value()
		if l != nil && !slices.ContainsFunc(lists, l.Files.is) {
			lists = append(lists, l.Files)
		}
	}
	return lists
}

// A Collector builds a slice of files, for a listing that is yet to be changed, in as little memory as it can.
type Collector struct {
	files []File
	room  int
	arena strings.Builder

	lastVersion string
}

// NewCollector returns a Collector of so many files.
func NewCollector(count int) *Collector { return &Collector{room: count} }

// Add appends a file.
func (c *Collector) Add(f File) {
	if len(c.files) == cap(c.files) && len(c.files) < c.room {
		c.files = append(NewList(c.room), c.files...)
	}
	repeated := f.Version == c.lastVersion // as where a listing has only marked its files for now
	if repeated {
		f.Version = ""
	}
	if c.packStrings(&f); repeated {
		f.Version = c.lastVersion
	}
	c.files, c.lastVersion = append(c.files, f), f.Version
}

// CompactVersion moves the Version of a file that is kept elsewhere into the Collector's memory.
func (c *Collector) CompactVersion(f *File) { c.pack(&f.Version) }

// LongList is the number of files from which their list takes most of a process's memory.
const LongList = 200_000

// NewList returns an empty list with room for so many files.
func NewList(room int) []File {
	if room >= LongList { // garbage would add to the peak
		background.ExpectFiles(room)
		debug.FreeOSMemory()
	}
	return make([]File, 0, room)
}

// Files returns the list.
func (c *Collector) Files() []File { return c.files }

func (f *File) texts() [4]*string {
	return [...]*string{&f.Object, &f.Name, &f.Version, &f.Checksum.packed}
}

const arenaBytes = 256 << 10

// packStrings moves f's strings into the arena. Apart, they would keep half-empty spans of the heap alive.
func (c *Collector) packStrings(f *File) {
	for _, text := range f.texts() {
		if text == &f.Name && strings.HasSuffix(f.Object, f.Name) {
			f.Name = f.Object[len(f.Object)-len(f.Name):]
		} else if *text != "" {
			c.pack(text)
		}
	}
}

func (c *Collector) pack(text *string) {
	if c.arena.Len()+len(*text) > c.arena.Cap() {
		c.arena.Reset()
		c.arena.Grow(max(min(arenaBytes, 128*c.room), len(*text)))
	}
	c.arena.WriteString(*text)
	*text = c.arena.String()[c.arena.Len()-len(*text):]
}
