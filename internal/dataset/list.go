package dataset

import (
	"encoding/json"
	"iter"
	"slices"
	"sort"
	"strings"
)

// A List is a list of files that never changes, and is safe for concurrent use. The zero value is empty.
//
// A long one is packed, and then takes a sixth of the memory of a slice. It is quick where each goroutine goes through
// neighbouring files, and some twenty times slower at random. See journal/packed-list.md.
type List struct {
	packed *packedFiles // the first files, or nil
	plain  []File       // the others. A seal's table is always among them
}

// Listed is either form of a list, for functions that only read it.
type Listed interface{ []File | List }

// ListOf returns some files as a List, in the memory that they have. They must not change while it is in use.
func ListOf[L Listed](files L) List {
	if l, ok := any(files).(List); ok {
		return l
	}
	return List{plain: any(files).([]File)}
}

// Len is the number of files.
func (l List) Len() int { return l.packed.len() + len(l.plain) }

// At returns a file.
func (l List) At(i int) File { return *l.Ref(i) }

// Ref is At without a copy. The caller must not change the file. While it keeps the pointer, the file's neighbours stay unpacked.
func (l List) Ref(i int) *File {
	if l.packed == nil {
		return &l.plain[i]
	}
	return l.packed.ref(i, l.plain)
}

// Size is the size of a file. It is quick in any order.
func (l List) Size(i int) int64 {
	if i < l.packed.len() && l.packed.sizes[i] != hugeSize {
		return int64(l.packed.sizes[i])
	}
	return l.Ref(i).Size
}

// All yields the files in order, each with its number.
func (l List) All() iter.Seq2[int, File] {
	return func(yield func(int, File) bool) {
		i := 0
		for batch := range l.batches(0, l.Len()) {
			for n := range batch {
				if !yield(i, batch[n]) {
					return
				}
				i++
			}
		}
	}
}

// Values yields the files in order.
func (l List) Values() iter.Seq[File] { return l.Between(0, l.Len()) }

// Between yields the files from one number up to another.
func (l List) Between(first, end int) iter.Seq[File] {
	return func(yield func(File) bool) {
		for batch := range l.batches(first, end) {
			for n := range batch {
				if !yield(batch[n]) {
					return
				}
			}
		}
	}
}

// batches is Between for several files at a time. Each batch lasts only until the next.
func (l List) batches(first, end int) iter.Seq[[]File] {
	return func(yield func([]File) bool) {
		packed := l.packed.len()
		if first < min(end, packed) {
			var page [pageFiles]File
			for start := first - first%pageFiles; start < min(end, packed); start += pageFiles {
				if l.packed.unpack(start/pageFiles, &page); !yield(page[max(first-start, 0):min(end-start, pageFiles)]) {
					return
				}
			}
		}
		if end > packed {
			yield(l.plain[max(first-packed, 0) : end-packed])
		}
	}
}

// IndexFunc returns the number of the first file that matches, or -1.
func (l List) IndexFunc(matches func(File) bool) int {
	for i, f := range l.All() {
		if matches(f) {
			return i
		}
	}
	return -1
}

// ContainsFunc reports whether any file matches.
func (l List) ContainsFunc(matches func(File) bool) bool { return l.IndexFunc(matches) >= 0 }

// EqualFunc reports whether two lists are equally long, and their files alike in turn.
func (l List) EqualFunc(other List, alike func(a, b File) bool) bool {
	if l.Len() != other.Len() {
		return false
	}
	for i, f := range l.All() {
		if !alike(f, other.At(i)) {
			return false
		}
	}
	return true
}

// Slice returns all the files, which the caller must not change. Those of a packed list take their full size again.
func (l List) Slice() []File {
	if l.packed == nil {
		return l.plain
	}
	return l.Clone()
}

// Clone is Slice for a caller that will change the files. It has room for one more.
func (l List) Clone() []File { return slices.AppendSeq(NewList(l.Len()+1), l.Values()) }

// Changed returns a list of copies of the files, as change leaves them.
func (l List) Changed(change func(i int, f *File)) List {
	p, f := NewPacker(l.Len()), new(File)
	for i, was := range l.All() {
		*f = was
		change(i, f)
		p.Add(*f)
	}
	return p.List()
}

// Edit is Changed for a list that nobody else has yet. It changes an unpacked one in place, and packs another anew only if some file differs.
func (l List) Edit(change func(i int, f *File)) List {
	if l.packed == nil {
		for i := range l.plain {
			change(i, &l.plain[i])
		}
		return l
	}
	var edited *Packer
	f := new(File)
	for i, was := range l.All() {
		*f = was
		if change(i, f); edited == nil && *f != was {
			edited = NewPacker(l.Len())
			for same := range l.Between(0, i) {
				edited.Add(same)
			}
		}
		if edited != nil {
			edited.Add(*f)
		}
	}
	if edited == nil {
		return l
	}
	return edited.List()
}

// Packed returns the same files, packed if memory needs that.
func (l List) Packed() List {
	if l.packed != nil || !needsPacking(l.Len()) {
		return l
	}
	p := NewPacker(l.Len())
	for _, f := range l.plain {
		p.Add(f)
	}
	return p.List()
}

// With returns the list with one more file. It copies the files that are not packed, unless it only undoes WithoutSeal.
func (l List) With(last File) List {
	if n := len(l.plain); n < cap(l.plain) && last.Seal && l.plain[:n+1][n] == last {
		l.plain = l.plain[:n+1]
	} else {
		l.plain = append(append(NewList(n+1), l.plain...), last)
	}
	return l
}

// WithoutSeal returns the list without the seal's table, if that ends it.
func (l List) WithoutSeal() List {
	if n := len(l.plain) - 1; n >= 0 && l.plain[n].Seal {
		l.plain = l.plain[:n]
	}
	return l
}

// is reports whether two lists that are not empty are one and the same in memory.
func (l List) is(other List) bool {
	if l.packed != other.packed || len(l.plain) != len(other.plain) {
		return false
	} else if l.packed != nil {
		return slices.Equal(l.plain, other.plain)
	}
	return &l.plain[0] == &other.plain[0]
}

// inOrder reports whether the files are in order of name.
func (l List) inOrder() bool {
	if l.packed.len() > 0 && (l.packed.disordered || len(l.plain) > 0 && l.Ref(l.packed.len()-1).Name > l.plain[0].Name) {
		return false
	}
	return sort.IsSorted(byName(l.plain))
}

// search returns where a name is, or would be, if the files are in order of name. It unpacks one page.
func (l List) search(name string) (int, bool) {
	first, end := l.packed.len(), l.Len()
	if first > 0 && (len(l.plain) == 0 || name < l.plain[0].Name) {
		page := sort.Search(first/pageFiles, func(page int) bool { return l.packed.firstName(page) > name })
		first, end = max(page-1, 0)*pageFiles, page*pageFiles
	}
	i, found := sort.Find(end-first, func(i int) int { return strings.Compare(name, l.Ref(first+i).Name) })
	return first + i, found
}

// MarshalJSON writes an array of the files.
func (l List) MarshalJSON() ([]byte, error) { return json.Marshal(l.Slice()) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (l *List) UnmarshalJSON(text []byte) error {
	*l = List{}
	return json.Unmarshal(text, &l.plain)
}
