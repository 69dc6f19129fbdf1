package dataset

import (
	"encoding/binary"
	"io/fs"
	"math"
	"math/bits"
	"sort"
	"strings"
	"sync/atomic"

	"mete/internal/background"
)

// This file has the packed form of a List, which is only ever in memory. Files lie in pages, each written as its difference
// from the file before. The pages that were used last, by any list of the process, are kept unpacked.
//
//	text   Name
//	byte   which of the fields below follow; the others are as in the file before
//	text   Object, less the Name if that ends it
//	text   Version, Checksum, Link
//	varint ModTime, less that of the file before
//	varint Mode and flags; then Written, likewise
//	varint Size, if it is too large for packedFiles.sizes
//
// A text is the length that it shares with that of the file before, the length of the rest, and that rest.

const (
	pageFiles = 32
	hugeSize  = math.MaxUint32
)

// Packing costs a sync about a tenth more of its own processor time, and so is done only where memory needs it.
const (
	// shortList is the length below which a list takes about a megabyte at most.
	shortList = 4096
	// alwaysPacked is the length from which a list and the last night's would take 75 MiB.
	alwaysPacked = 128 << 10
	// spareFiles is how many files of other jobs may be unpacked beside any new list.
	spareFiles = 40_000
)

var expectedLists atomic.Int64

// ExpectLists says that the process holds the lists of so many more datasets, until done is called. They may all be made before any has a job.
func ExpectLists(more int) (done func()) {
	expectedLists.Add(int64(more))
	return func() { expectedLists.Add(-int64(more)) }
}

// needsPacking reports whether a new list of so many files is to be packed. It leaves room for the last night's, but not for many datasets.
func needsPacking(count int) bool {
	if count < shortList || count >= alwaysPacked {
		return count >= alwaysPacked
	}
	others := 0
	for _, list := range Shared() {
		others += len(list.plain)
	}
	return max(others, count*int(expectedLists.Load())) > max(count+count/2, spareFiles)
}

const (
	hasObject = 1 << iota
	hasVersion
	hasChecksum
	hasLink
	hasModTime
	hasFlags
	hasWritten
	objectIsNamed // not a field: the Object ends in the Name
)

// packedFiles are whole pages. They hold no pointer but one for each page, so the collector has little to scan.
type packedFiles struct {
	pages []string
	sizes []uint32 // by file, for Layout, which asks in any order
	id    uint64   // unique in the process

	disordered bool // some name is lower than the one before
}

func (p *packedFiles) len() int {
	if p == nil {
		return 0
	}
	return len(p.sizes)
}

// A Packer builds a List, a file at a time.
type Packer struct {
	plain *Collector // nil if the list is packed

	list     List
	page     []byte
	arena    strings.Builder // holds the pages
	lastName string          // in the last page
}

var packedLists atomic.Uint64

// NewPacker returns a Packer of about so many files.
func NewPacker(count int) *Packer {
	if !needsPacking(count) {
		return &Packer{plain: NewCollector(count)}
	}
	background.ExpectBuffers(count * len(Hash{})) // a job of these files has tables of their roots
	return &Packer{list: List{packed: &packedFiles{pages: make([]string, 0, count/pageFiles), sizes: make([]uint32, 0, count), id: packedLists.Add(1)}}}
}

// Add appends a file.
func (p *Packer) Add(f File) {
	if p.plain != nil {
		p.plain.Add(f)
		return
	}
	if to := p.list.packed; len(p.list.plain) == pageFiles {
		to.disordered = to.disordered || p.lastName > p.list.plain[0].Name || !sort.IsSorted(byName(p.list.plain))
		p.lastName, p.page = p.list.plain[pageFiles-1].Name, to.pack(p.page[:0], p.list.plain)
		if p.arena.Len()+len(p.page) > p.arena.Cap() {
			p.arena.Reset()
			p.arena.Grow(max(arenaBytes/4, len(p.page)))
		}
		p.arena.Write(p.page)
		to.pages, p.list.plain = append(to.pages, p.arena.String()[p.arena.Len()-len(p.page):]), p.list.plain[:0]
	}
	p.list.plain = append(p.list.plain, f)
}

// List returns the files, and ends the Packer's use.
func (p *Packer) List() List {
	if p.plain != nil {
		return ListOf(p.plain.Files())
	}
	for i := range p.list.plain { // or else they could keep a Collector's arena alive
		for _, text := range p.list.plain[i].texts() {
			*text = strings.Clone(*text)
		}
	}
	return p.list
}

// pack appends a page to some bytes, and notes the sizes of its files.
func (p *packedFiles) pack(b []byte, files []File) []byte {
	before, prefixBefore := &File{}, ""
	for i := range files {
		f := &files[i]
		b = append(appendText(b, f.Name, before.Name), 0)
		fields, fieldsAt := byte(0), len(b)-1
		text := func(field byte, is, was string) {
			if is != was {
				b, fields = appendText(b, is, was), fields|field
			}
		}
		number := func(field byte, change int64) {
			if change != 0 {
				b, fields = binary.AppendVarint(b, change), fields|field
			}
		}
		prefix, named := strings.CutSuffix(f.Object, f.Name)
		if named {
			fields = objectIsNamed
		}
		text(hasObject, prefix, prefixBefore)
		text(hasVersion, f.Version, before.Version)
		text(hasChecksum, f.Checksum.packed, before.Checksum.packed)
		text(hasLink, f.Link.String(), before.Link.String())
		number(hasModTime, f.ModTime-before.ModTime)
		number(hasFlags, f.flagBits()-before.flagBits())
		number(hasWritten, int64(f.Written)-int64(before.Written))
		if p.sizes = append(p.sizes, uint32(min(uint64(f.Size), hugeSize))); uint64(f.Size) >= hugeSize {
			b = binary.AppendVarint(b, f.Size)
		}
		b[fieldsAt], before, prefixBefore = fields, f, prefix
	}
	return b
}

func appendText(b []byte, is, was string) []byte {
	shared := 0
	for most := min(len(is), len(was)); shared+8 <= most && is[shared:shared+8] == was[shared:shared+8]; {
		shared += 8
	}
	for most := min(len(is), len(was)); shared < most && is[shared] == was[shared]; {
		shared++
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(shared)), uint64(len(is)-shared)), is[shared:]...)
}

func (f *File) flags() [5]*bool {
	return [...]*bool{&f.Timed, &f.Dated, &f.WebPage, &f.Rewritable, &f.Seal}
}

const flagCount = 5

// flagBits has the Mode and the flags in one number.
func (f *File) flagBits() int64 {
	all := int64(f.Mode) << flagCount
	for n, flag := range f.flags() {
		if *flag {
			all |= 1 << n
		}
	}
	return all
}

func (f *File) setFlagBits(all int64) {
	f.Mode = fs.FileMode(all >> flagCount)
	for n, flag := range f.flags() {
		*flag = all&(1<<n) != 0
	}
}

// An unpacker reads one page.
type unpacker struct {
	page string
	at   int
}

func (u *unpacker) uvarint() (n uint64) {
	for shift := 0; ; shift += 7 {
		b := u.page[u.at]
		u.at++
		if n |= uint64(b&0x7f) << shift; b < 0x80 {
			return n
		}
	}
}

func (u *unpacker) varint() int64 {
	n := u.uvarint()
	return int64(n>>1) ^ -int64(n&1)
}

// A splitText is a string in two parts.
type splitText struct{ shared, rest string }

func (t splitText) len() int { return len(t.shared) + len(t.rest) }

func (u *unpacker) text(was string) splitText {
	shared, size := was[:u.uvarint()], int(u.uvarint())
	u.at += size
	return splitText{shared, u.page[u.at-size : u.at]}
}

// unpack reads a page. The strings of each file take one allocation, so that whoever keeps a name keeps little else alive.
func (p *packedFiles) unpack(page int, files *[pageFiles]File) {
	u := unpacker{page: p.pages[page]}
	var f File
	var prefix string
	for i, size := range p.sizes[page*pageFiles:][:pageFiles] {
		name, object := u.text(f.Name), splitText{shared: prefix}
		var version, checksum splitText
		fields := u.page[u.at]
		if u.at++; fields&hasObject != 0 {
			object = u.text(prefix)
		}
		if fields&hasVersion != 0 {
			version = u.text(f.Version)
		}
		if fields&hasChecksum != 0 {
			checksum = u.text(f.Checksum.packed)
		}
		texts := object.shared + object.rest + name.shared + name.rest + version.shared + version.rest + checksum.shared + checksum.rest
		end := object.len() + name.len()
		prefix, f.Name = texts[:object.len()], texts[object.len():end]
		if f.Object = prefix; fields&objectIsNamed != 0 {
			f.Object = texts[:end]
		}
		if fields&hasVersion != 0 {
			f.Version = texts[end:][:version.len()]
		}
		if fields&hasChecksum != 0 {
			f.Checksum.packed = texts[end+version.len():]
		}
		if fields&hasLink != 0 {
			link := u.text(f.Link.String())
			f.Link = LinkTo(link.shared + link.rest)
		}
		if fields&hasModTime != 0 {
			f.ModTime += u.varint()
		}
		if fields&hasFlags != 0 {
			f.setFlagBits(f.flagBits() + u.varint())
		}
		if fields&hasWritten != 0 {
			f.Written += uint32(u.varint())
		}
		if f.Size = int64(size); size == hugeSize {
			f.Size = u.varint()
		}
		files[i] = f
	}
}

// firstName returns the name of a page's first file, which is written whole.
func (p *packedFiles) firstName(page int) string {
	u := unpacker{page: p.pages[page]}
	return u.text("").rest
}

// An unpackedPage never changes, so it may still be read once it has left the cache.
type unpackedPage struct {
	list  uint64
	page  int
	born  uint64
	files [pageFiles]File
}

// unpacked is the cache, of about 5 MiB. A page has two places, so that two which are read in turn do not displace each other.
var (
	unpacked [1 << unpackedBits][2]atomic.Pointer[unpackedPage]
	unpacks  atomic.Uint64
)

const unpackedBits = 8

// ref returns a file of the list that ends with some plain ones.
func (p *packedFiles) ref(i int, plain []File) *File {
	if i >= len(p.sizes) {
		return &plain[i-len(p.sizes)]
	}
	page := i / pageFiles
	const odd = 0x9e3779b97f4a7c15
	places := &unpacked[bits.RotateLeft64((p.id<<32+uint64(page))*odd, 32)*odd>>(64-unpackedBits)]
	older, oldest := 0, uint64(math.MaxUint64)
	for n := range places {
		if u := places[n].Load(); u == nil {
			older, oldest = n, 0
		} else if u.list == p.id && u.page == page {
			return &u.files[i%pageFiles]
		} else if u.born < oldest {
			older, oldest = n, u.born
		}
	}
	u := &unpackedPage{list: p.id, page: page, born: unpacks.Add(1)}
	p.unpack(page, &u.files)
	places[older].Store(u)
	return &u.files[i%pageFiles]
}
