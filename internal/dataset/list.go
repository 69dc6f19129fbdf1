package dataset

import (
	"iter"
	"slices"
)

// A List is a list of files that never changes. Use only its methods, and make one with ListOf or a Packer: it is not to stay a slice.
type List []File

// Listed is either form of a list, for functions that only read it.
type Listed interface{ []File | List }

// ListOf returns some files as a List, in the memory that they have. They must not change while it is in use.
func ListOf[L Listed](files L) List { return List(files) }

// Len is the number of files.
func (l List) Len() int { return len(l) }

// At returns a file.
func (l List) At(i int) File { return l[i] }

// Ref is At without a copy. The caller must not change the file.
func (l List) Ref(i int) *File { return &l[i] }

// Size is the size of a file.
func (l List) Size(i int) int64 { return l[i].Size }

// All yields the files in order, each with its number.
func (l List) All() iter.Seq2[int, File] { return slices.All(l) }

// Values yields the files in order.
func (l List) Values() iter.Seq[File] { return slices.Values(l) }

// Between yields the files from one number up to another.
func (l List) Between(first, end int) iter.Seq[File] { return slices.Values(l[first:end]) }

// IndexFunc returns the number of the first file that matches, or -1.
func (l List) IndexFunc(matches func(File) bool) int { return slices.IndexFunc(l, matches) }

// ContainsFunc reports whether any file matches.
func (l List) ContainsFunc(matches func(File) bool) bool { return l.IndexFunc(matches) >= 0 }

// EqualFunc reports whether two lists are equally long, and their files alike in turn.
func (l List) EqualFunc(other List, alike func(a, b File) bool) bool {
	return slices.EqualFunc(l, other, alike)
}

// Slice returns all the files, which the caller must not change.
func (l List) Slice() []File { return l }

// Clone is Slice for a caller that will change the files. It has room for one more.
func (l List) Clone() []File { return append(NewList(len(l)+1), l...) }

// Changed returns a list of copies of the files, as change leaves them.
func (l List) Changed(change func(i int, f *File)) List { return List(l.Clone()).Edit(change) }

// Edit is Changed for a list that nobody else has yet. It may change that in place.
func (l List) Edit(change func(i int, f *File)) List {
	for i := range l {
		change(i, &l[i])
	}
	return l
}

// Packed returns the same files in the least memory.
func (l List) Packed() List { return l }

// With returns the list with one more file.
func (l List) With(last File) List { return append(l.Clone(), last) }

// WithoutSeal returns the list without the seal's table, if that ends it.
func (l List) WithoutSeal() List {
	if n := len(l) - 1; n >= 0 && l[n].Seal {
		return l[:n]
	}
	return l
}

// AsTree is MakeTree for a list that nobody else has yet.
func AsTree(entries List) (List, error) { return MakeTree(entries) }

// A Packer builds a List, a file at a time.
type Packer struct{ *Collector }

// NewPacker returns a Packer of about so many files.
func NewPacker(count int) *Packer { return &Packer{NewCollector(count)} }

// List returns the files, and ends the Packer's use.
func (p *Packer) List() List { return p.Files() }
