package dataset

import (
	"crypto/sha256"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"unsafe"
	"weak"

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
	var c spool.Coder
	h := sha256.New()
	for _, f := range files {
		f.ModTime = 0
		f.Fields(&c)
		h.Write(c.Take())
	}
	return Hash(h.Sum(nil))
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

// A Collector builds a list of files in as little memory as it can. Each file's strings take
// one allocation, or none if a shared list has the same.
type Collector struct {
	files   []File
	room    int
	lenders []lender
	// borrowed says that files is the start of a lender's own list.
	borrowed bool
}

// A lender is a shared list, and the place after the last file that was found in it.
type lender struct {
	files []File
	next  int
}

// NewCollector returns a Collector of so many files, whose list the caller may change. That has room for one more, the seal's table.
func NewCollector(count int) *Collector {
	c := NewReadOnlyCollector(count)
	c.files, c.borrowed = nil, false
	return c
}

// NewReadOnlyCollector is NewCollector for a list that nobody will change. If a shared list is equal to it, that is the result.
func NewReadOnlyCollector(count int) *Collector {
	c := &Collector{room: count + 1}
	shared.Lock()
	defer shared.Unlock()
	for _, l := range shared.lists {
		if first := l.first.Value(); first != nil && count >= leastShared {
			c.lenders = append(c.lenders, lender{files: unsafe.Slice(first, l.length)})
		}
	}
	c.borrowed = true
	return c
}

// Add appends a file.
func (c *Collector) Add(f File) {
	if c.borrowed {
		if c.borrowed = c.extendBorrowed(f); c.borrowed {
			return
		}
	}
	if len(c.files) == cap(c.files) && len(c.files) < c.room {
		c.files = append(make([]File, 0, c.room), c.files...)
	}
	if !c.borrowStrings(&f) {
		f.packStrings()
	}
	c.files = append(c.files, f)
}

// Files returns the list.
func (c *Collector) Files() []File { return c.files }

// extendBorrowed looks for a lender of the right length whose list starts with the files so far, and then f.
func (c *Collector) extendBorrowed(f File) bool {
	n := len(c.files)
	continues := func(l lender) bool { return len(l.files) == c.room-1 && n < len(l.files) && l.files[n] == f }
	i := slices.IndexFunc(c.lenders, func(l lender) bool { return continues(l) && (n == 0 || &l.files[0] == &c.files[0]) })
	if i < 0 {
		i = slices.IndexFunc(c.lenders, func(l lender) bool { return continues(l) && slices.Equal(l.files[:n], c.files) })
	}
	if i >= 0 {
		c.files = c.lenders[i].files[: n+1 : n+1]
	}
	return i >= 0
}

// borrowStrings replaces f's strings with a lender's, if that has the same version of the file.
func (c *Collector) borrowStrings(f *File) bool {
	for i := range c.lenders {
		l := &c.lenders[i]
		if l.next >= len(l.files) || l.files[l.next].Name != f.Name {
			var found bool
			if l.next, found = Search(l.files, f.Name); !found {
				continue
			}
		}
		like := &l.files[l.next]
		if l.next++; like.Object == f.Object && like.Version == f.Version && like.Link == f.Link {
			f.Name, f.Object, f.Version, f.Link = like.Name, like.Object, like.Version, like.Link
			if like.Checksum == f.Checksum {
				f.Checksum = like.Checksum
			}
			return true
		}
	}
	return false
}

// packStrings moves f's strings into one allocation. The name is mostly the end of the object.
func (f *File) packStrings() {
	name := f.Name
	if strings.HasSuffix(f.Object, name) {
		name = ""
	}
	rest := f.Version + f.Checksum.packed + f.Link + f.Object + name
	f.Name = rest[len(rest)-len(f.Name):]
	for _, text := range []*string{&f.Version, &f.Checksum.packed, &f.Link, &f.Object} {
		*text, rest = rest[:len(*text)], rest[len(*text):]
	}
}
