package dataset

import (
	"crypto/sha256"
	"io"
	"io/fs"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"unsafe"
	"weak"

	"github.com/zeebo/xxh3"

	"mete/internal/background"
	"mete/internal/spool"
)

// A tree may have millions of files, and a process has several lists of them at once: tonight's listing, and the records
// of earlier jobs. Those are mostly alike, so this file lets them share their memory. See docs/design/listings.md.

// Fields shows a spool.Coder all of a file. Job records are stored in this form.
func (f *File) Fields(c *spool.Coder) {
	mode := int64(f.Mode)
	prefix, named := strings.CutSuffix(f.Object, f.Name)
	c.Text(&f.Name, &prefix, &f.Version, &f.Link)
	c.Int(&f.Size)
	c.Int(&mode)
	c.Int(&f.ModTime)
	c.Flags(&named, &f.Dated, &f.Seal, &f.WebPage, &f.Rewritable)
	f.Checksum.Fields(c)
	if f.Mode = fs.FileMode(mode); !named {
		f.Object = prefix
	} else if f.Object == "" {
		f.Object = prefix + f.Name
	}
}

// Fingerprint hashes all that a list says of its files, apart from their times.
func Fingerprint(files []File) Hash {
	h := sha256.New()
	writeFields(h, files, func(f *File) { f.ModTime = 0 })
	return Hash(h.Sum(nil))
}

// QuickSum hashes all that a list says of its files. It shows damage, but not forgery.
func QuickSum(files []File) xxh3.Uint128 {
	h := xxh3.New()
	writeFields(h, files, func(*File) {})
	return h.Sum128()
}

// writeFields gives a hash each file's Fields, as adjust leaves a copy of them.
func writeFields(hash io.Writer, files []File, adjust func(*File)) {
	WriteInBatches(hash, files, func(to []byte, batch []File) []byte {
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
	first  weak.Pointer[File]
	length int
}

var shared struct {
	sync.Mutex
	lists []sharedList // the newest first
}

const (
	// leastShared is the length below which sharing would save less than a megabyte.
	leastShared = 4096
	mostShared  = 4
)

// Share offers a list's memory to later Collectors, for as long as the list is in use. Nobody may change it afterwards.
func Share(files []File) {
	if len(files) < leastShared {
		return
	}
	list := sharedList{weak.Make(&files[0]), len(files)}
	shared.Lock()
	defer shared.Unlock()
	older := slices.DeleteFunc(shared.lists, func(l sharedList) bool { return l == list || l.first.Value() == nil })
	shared.lists = slices.Insert(older[:min(len(older), mostShared-1)], 0, list)
}

// Shared returns the lists that were given to Share and are still in use, the newest first.
func Shared() (lists [][]File) {
	shared.Lock()
	defer shared.Unlock()
	for _, l := range shared.lists {
		if first := l.first.Value(); first != nil {
			lists = append(lists, unsafe.Slice(first, l.length))
		}
	}
	return lists
}

// A Collector builds a list of files in as little memory as it can.
type Collector struct {
	files   []File
	room    int
	lenders []lender
	arena   []byte
}

// A lender is a shared list, and the place after the last file that was found in it.
type lender struct {
	files []File
	next  int
}

// NewCollector returns a Collector of so many files. Its list has room for one more, the seal's table.
func NewCollector(count int) *Collector {
	c := &Collector{room: count + 1}
	if count >= leastShared {
		for _, files := range Shared() {
			c.lenders = append(c.lenders, lender{files: files})
		}
	}
	return c
}

// Add appends a file.
func (c *Collector) Add(f File) {
	if len(c.files) == cap(c.files) && len(c.files) < c.room {
		c.files = append(NewList(c.room), c.files...)
	}
	c.Compact(&f)
	c.files = append(c.files, f)
}

// Compact is Add for a caller that keeps the file elsewhere. It only moves the file's strings.
func (c *Collector) Compact(f *File) {
	if len(c.lenders) > 0 {
		c.borrowStrings(f) // the rest go into no arena, or an agent would pin a few more of those each night
	} else {
		c.packStrings(f)
	}
}

// NewList returns an empty list with room for so many files.
func NewList(room int) []File {
	freeGarbageFor(room)
	return make([]File, 0, room)
}

// freeGarbageFor comes before a list is made. Beside a long one, garbage would add to the peak.
func freeGarbageFor(files int) {
	const long = 200_000
	if files >= long {
		background.ExpectFiles(files)
		debug.FreeOSMemory()
	}
}

// Files returns the list.
func (c *Collector) Files() []File { return c.files }

// borrowStrings replaces f's strings with those of a lender's file of that name, where they are equal.
func (c *Collector) borrowStrings(f *File) {
	if strings.HasSuffix(f.Object, f.Name) {
		f.Name = f.Object[len(f.Object)-len(f.Name):]
	}
	for i := range c.lenders {
		if like := c.lenders[i].find(f.Name); like != nil {
			theirs := like.texts()
			for n, text := range f.texts() {
				if *text == *theirs[n] {
					*text = *theirs[n]
				} else if *theirs[n] != "" && strings.HasSuffix(*text, *theirs[n]) {
					c.pack(text) // a listing has marked it for now, and so will the next, which then cannot borrow it either
				}
			}
			return
		}
	}
}

func (l *lender) find(name string) *File {
	if l.next >= len(l.files) || l.files[l.next].Name != name {
		var found bool
		if l.next, found = Search(l.files, name); !found {
			return nil
		}
	}
	l.next++
	return &l.files[l.next-1]
}

func (f *File) texts() [5]*string {
	return [...]*string{&f.Object, &f.Name, &f.Version, &f.Checksum.packed, &f.Link}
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
	if len(c.arena)+len(*text) > cap(c.arena) {
		c.arena = newArena(max(min(arenaBytes, 128*c.room), len(*text)))
	}
	c.arena = append(c.arena, *text...)
	*text = unsafe.String(&c.arena[len(c.arena)-len(*text)], len(*text))
}
