package dataset

import (
	"slices"
	"sort"
	"strings"
)

// An Index finds a dataset's entries by name. It takes no memory if they are in order of name, as those of a Tree are.
type Index struct {
	files List
	order []int32 // the files by name, or nil if that is their own order
}

// NewIndex returns an Index of every entry but the seal.
func NewIndex[L Listed](listed L) Index {
	files := ListOf(listed).WithoutSeal()
	if files.inOrder() {
		return Index{files: files}
	}
	files = ListOf(files.Slice()) // which is read at random
	x := Index{files: files, order: make([]int32, files.Len())}
	for i := range x.order {
		x.order[i] = int32(i)
	}
	slices.SortFunc(x.order, func(a, b int32) int { return strings.Compare(files.plain[a].Name, files.plain[b].Name) })
	return x
}

// Len is the number of entries.
func (x Index) Len() int { return x.files.Len() }

// Nth returns the number of the file that has this place in order of name.
func (x Index) Nth(n int) (file int) {
	if x.order == nil {
		return n
	}
	return int(x.order[n])
}

// NthName returns the name of that file.
func (x Index) NthName(n int) string { return x.files.At(x.Nth(n)).Name }

// atOrAfter returns the file with the lowest name that is not below this one.
func (x Index) atOrAfter(name string) (file int, ok bool) {
	if x.order == nil {
		file, _ = x.files.search(name)
		if file == x.files.Len() {
			return 0, false
		}
		return file, true
	}
	n := sort.Search(x.files.Len(), func(n int) bool { return x.files.At(x.Nth(n)).Name >= name })
	if n == x.files.Len() {
		return 0, false
	}
	return x.Nth(n), true
}

// Find returns the number of the entry with this name.
func (x Index) Find(name string) (file int, ok bool) {
	file, ok = x.atOrAfter(name)
	return file, ok && x.files.At(file).Name == name
}

// Finder returns a Find for one goroutine, which is quicker where the names mostly come in order.
func (x Index) Finder() func(name string) (file int, ok bool) {
	next := 0
	return func(name string) (file int, ok bool) {
		if file, ok = next, next < x.files.Len() && x.files.At(next).Name == name; !ok {
			file, ok = x.Find(name)
		}
		if ok {
			next = file + 1
		}
		return file, ok
	}
}

// Has reports whether an entry has this name.
func (x Index) Has(name string) bool {
	_, ok := x.Find(name)
	return ok
}

// HasBelow reports whether some entry lies inside this folder.
func (x Index) HasBelow(folder string) bool {
	folder += "/"
	file, ok := x.atOrAfter(folder)
	return ok && strings.HasPrefix(x.files.At(file).Name, folder)
}
