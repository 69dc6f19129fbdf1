package dataset

import (
	"cmp"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"
)

const maxLinkHops = 40

// Same reports whether the vault says that two files have the same bytes.
func (f File) Same(other File) bool {
	switch {
	case !f.SameByETag(other): // an upload of the same bytes to Google has a new version
		return f.Checksum.namesBytes() && f.Checksum == other.Checksum && f.Size == other.Size && f.Object == other.Object
	case !f.Timed && !other.Timed:
		return true
	case f.Written == 0 || other.Written == 0: // as in a seal, or a record of release dea0d410
		return f.ModTime == 0 || other.ModTime == 0 || f.ModTime/1e9 == other.ModTime/1e9 && f.HiddenWrite()+other.HiddenWrite() == 0
	}
	return f.Written == other.Written
}

// SameByETag is Same, whatever the times of writing.
func (f File) SameByETag(other File) bool {
	return f.Version == other.Version && f.Size == other.Size && (f.Object == other.Object || WithoutLogin(f.Object) == WithoutLogin(other.Object))
}

// KnownPerm returns the permissions of a file on disk, for File.Mode. None at all would mean "unknown" there, and so become its owner's to read.
func KnownPerm(mode fs.FileMode) fs.FileMode { return cmp.Or(mode.Perm(), 0o400) }

// BothAllow returns the permissions that two modes share. One that has none is unknown, and allows all.
func BothAllow(a, b fs.FileMode) fs.FileMode {
	if a.Perm() == 0 || b.Perm() == 0 {
		return a.Perm() | b.Perm()
	}
	return KnownPerm(a & b)
}

// ValidLink reports whether a symbolic link can have this target, wherever it leads.
func ValidLink(target string) bool {
	return target != "" && !strings.ContainsRune(target, 0) && len(target) <= MaxPathBytes && utf8.ValidString(target)
}

// SafeLink reports whether a link at name stays inside its tree. The target may
// climb only at its start, and so only through real folders: after "other/..",
// where it is depends on whether other is a link too.
func SafeLink(name, target string) bool {
	if !ValidLink(target) || path.IsAbs(target) {
		return false
	}
	room := strings.Count(name, "/")
	for part := range strings.SplitSeq(target, "/") {
		switch part {
		case "", ".":
		case "..":
			if room--; room < 0 {
				return false
			}
		default:
			room = 0
		}
	}
	return true
}

// Tree returns a tree's entries in order of name, less the folders that have no mode and that
// other entries imply. It refuses any entry that could not be created safely. A link may lead
// anywhere, since no entry lies below one and mete never follows one on disk.
func Tree(entries []File) ([]File, error) { return MakeTree(slices.Clone(entries)) }

// MakeTree is Tree in the memory of entries, which the caller must not use again.
func MakeTree(entries []File) ([]File, error) {
	for i := range entries {
		if err := entries[i].check(); err != nil {
			return nil, err
		}
	}
	byName(entries).sort()
	tree := entries[:0]
	for i, f := range entries {
		later := entries[i+1:]
		switch implied := len(later) > 0 && strings.HasPrefix(later[0].Name, f.Name) && HasBelow(later, f.Name); {
		case implied && f.Mode == fs.ModeDir:
		case len(tree) > 0 && tree[len(tree)-1].Name == f.Name:
			return nil, fmt.Errorf("%q is listed twice", f.Name)
		case implied && !f.Mode.IsDir():
			return nil, fmt.Errorf("%q is both a file and a folder; rename one", f.Name)
		default:
			tree = append(tree, f)
		}
	}
	clear(entries[len(tree):])
	return tree, nil
}

// AsTree is MakeTree for a list. One that is a Tree already, as a seal's should be, stays as it is and is not unpacked.
func AsTree(entries List) (List, error) {
	var before File
	for i, f := range entries.All() {
		implied := i > 0 && !(before.Mode.IsDir() && before.Mode != fs.ModeDir) && strings.HasPrefix(f.Name, before.Name) && HasBelow(entries, before.Name)
		if f.check() != nil || i > 0 && f.Name <= before.Name || implied {
			tree, err := MakeTree(entries.Clone())
			return ListOf(tree).Packed(), err
		}
		before = f
	}
	return entries, nil
}

// byName sorts files without copying two for each comparison, as package slices would.
type byName []File

func (s byName) Len() int           { return len(s) }
func (s byName) Less(i, j int) bool { return s[i].Name < s[j].Name }
func (s byName) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }

// sort splits a long list about the median of a sample, and sorts both sides at once.
func (s byName) sort() {
	const long, samples = 1 << 14, 63
	below := 0
	if len(s) >= long {
		names := make([]string, samples)
		for i := range names {
			names[i] = s[rand.IntN(len(s))].Name
		}
		slices.Sort(names)
		for i := range s {
			if s[i].Name < names[samples/2] {
				s.Swap(i, below)
				below++
			}
		}
	}
	if below == 0 {
		sort.Sort(s)
		return
	}
	var lower sync.WaitGroup
	lower.Go(s[:below].sort)
	s[below:].sort()
	lower.Wait()
}

func (f *File) check() error {
	kind := f.Mode &^ fs.ModePerm
	switch {
	case !ValidName(f.Name):
		return CheckName(f.Name)
	case kind != 0 && kind != fs.ModeDir && kind != fs.ModeSymlink:
		return fmt.Errorf("%q has the mode %v, but only permissions are copied", f.Name, f.Mode)
	case f.Size < 0 || f.Size > 0 && kind != 0:
		return fmt.Errorf("%q cannot have a size of %d", f.Name, f.Size)
	case kind == fs.ModeSymlink && !ValidLink(f.Link.String()):
		return fmt.Errorf("the link %q has the unusable target %.300q", f.Name, f.Link.String())
	}
	return nil
}

// Search returns where a name is, or would be, in files that are in order of name. A seal's table may follow them, and is never found.
func Search[L Listed](files L, name string) (int, bool) {
	return ListOf(files).WithoutSeal().search(name)
}

// Find looks a name up in files that are in order of name.
func Find[L Listed](listed L, name string) (File, bool) {
	files := ListOf(listed)
	if i, ok := Search(files, name); ok {
		return files.At(i), true
	}
	return File{}, false
}

// Beyond returns the entries of one Tree whose names another lacks.
func Beyond[L Listed](tree, other L) (more []File) {
	for f := range ListOf(tree).Values() {
		if _, ok := Search(other, f.Name); !ok {
			more = append(more, f)
		}
	}
	return more
}

// HasBelow reports whether files, which are in order of name, have an entry inside this folder.
func HasBelow[L Listed](listed L, folder string) bool {
	files := ListOf(listed)
	i, _ := Search(files, folder+"/")
	return i < files.Len() && strings.HasPrefix(files.At(i).Name, folder+"/")
}

// WithoutFolderModes returns a Tree as a source that knows no folder's mode would list it: only empty folders have entries.
func WithoutFolderModes[L Listed](tree L) []File {
	return slices.AppendSeq(make([]File, 0, ListOf(tree).Len()), EachWithoutFolderModes(tree))
}

// EachWithoutFolderModes yields the entries of WithoutFolderModes.
func EachWithoutFolderModes[L Listed](listed L) iter.Seq[File] {
	tree := ListOf(listed)
	return func(yield func(File) bool) {
		for f := range tree.Values() {
			if f.Mode.IsDir() {
				if f.Mode = fs.ModeDir; HasBelow(tree, f.Name) {
					continue
				}
			}
			if !yield(f) {
				return
			}
		}
	}
}

// ViaLink returns what reports whether a name in a Tree is a link, or lies behind one. It is much quicker than Follow on a large tree.
func ViaLink[L Listed](listed L) func(name string) bool {
	tree := ListOf(listed)
	links := map[string]bool{}
	for f := range tree.Values() {
		if f.Link.String() != "" {
			links[f.Name] = true
		}
	}
	return func(name string) bool {
		for len(links) > 0 && name != "" && !links[name] {
			name = name[:max(strings.LastIndexByte(name, '/'), 0)]
		}
		return links[name]
	}
}

// Follow returns what a name in a Tree comes to, once the links on its way are followed.
// If one of them may leave the tree, it returns the name of that link.
func Follow[L Listed](listed L, name string) string {
	tree := ListOf(listed)
	if i, ok := Search(tree, name); tree.Len() == 0 || ok && tree.At(i).Link.String() == "" { // no entry lies behind a link
		return name
	}
	for dir, hops := name, 0; ValidName(dir) && hops < maxLinkHops; {
		if f, _ := Find(tree, dir); f.Mode&fs.ModeSymlink != 0 {
			if !SafeLink(dir, f.Link.String()) {
				return dir
			}
			name = path.Join(path.Dir(dir), f.Link.String(), name[len(dir):])
			dir, hops = name, hops+1
		} else {
			dir = path.Dir(dir)
		}
	}
	return name
}

// HasName reports whether a tree has a name, be it only as the folder of other entries.
func HasName[L Listed](tree L, name string) bool {
	_, isEntry := Find(tree, name)
	return isEntry || HasBelow(tree, name)
}
