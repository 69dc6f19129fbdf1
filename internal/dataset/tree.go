package dataset

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	maxPathBytes = 2048
	maxNameBytes = 255
	maxLinkHops  = 40
)

// Same reports whether the vault says that two files have the same bytes.
func (f File) Same(other File) bool {
	return f.Object == other.Object && f.Version == other.Version && f.Size == other.Size
}

// KnownPerm returns the permissions of a file on disk, for File.Mode. None at all would mean "unknown" there, and so become its owner's to read.
func KnownPerm(mode fs.FileMode) fs.FileMode { return cmp.Or(mode.Perm(), 0o400) }

// ValidName reports whether a name can be written below an output folder.
func ValidName(name string) bool {
	if !fs.ValidPath(name) || name == "." || strings.ContainsRune(name, 0) || len(name) > maxPathBytes {
		return false
	}
	return !slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return len(part) > maxNameBytes })
}

// ValidLink reports whether a symbolic link can have this target, wherever it leads.
func ValidLink(target string) bool {
	return target != "" && !strings.ContainsRune(target, 0) && len(target) <= maxPathBytes && utf8.ValidString(target)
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
func Tree(entries []File) ([]File, error) {
	implied := map[string]bool{}
	for _, f := range entries {
		if err := f.check(); err != nil {
			return nil, err
		}
		for dir := path.Dir(f.Name); dir != "." && !implied[dir]; dir = path.Dir(dir) {
			implied[dir] = true
		}
	}
	tree := slices.DeleteFunc(slices.Clone(entries), func(f File) bool { return f.Mode == fs.ModeDir && implied[f.Name] })
	slices.SortFunc(tree, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	for i, f := range tree {
		if i > 0 && tree[i-1].Name == f.Name {
			return nil, fmt.Errorf("%q is listed twice", f.Name)
		}
		if implied[f.Name] && !f.Mode.IsDir() {
			return nil, fmt.Errorf("%q is both a file and a folder; rename one", f.Name)
		}
	}
	return tree, nil
}

func (f File) check() error {
	kind := f.Mode &^ fs.ModePerm
	switch {
	case !ValidName(f.Name):
		return fmt.Errorf("%.300q is not a usable path inside the output folder; rename it", f.Name)
	case kind != 0 && kind != fs.ModeDir && kind != fs.ModeSymlink:
		return fmt.Errorf("%q has the mode %v, but only permissions are copied", f.Name, f.Mode)
	case f.Size < 0 || f.Size > 0 && kind != 0:
		return fmt.Errorf("%q cannot have a size of %d", f.Name, f.Size)
	case kind == fs.ModeSymlink && !ValidLink(f.Link):
		return fmt.Errorf("the link %q has the unusable target %.300q", f.Name, f.Link)
	}
	return nil
}

// Find looks a name up in files that are in order of name.
func Find(files []File, name string) (File, bool) {
	i, ok := slices.BinarySearchFunc(files, name, func(f File, name string) int { return strings.Compare(f.Name, name) })
	if !ok {
		return File{}, false
	}
	return files[i], true
}

// HasBelow reports whether files, which are in order of name, have an entry inside this folder.
func HasBelow(files []File, folder string) bool {
	i, _ := slices.BinarySearchFunc(files, folder+"/", func(f File, name string) int { return strings.Compare(f.Name, name) })
	return i < len(files) && strings.HasPrefix(files[i].Name, folder+"/")
}

// WithoutFolderModes returns a Tree as a source that knows no folder's mode would list it: only empty folders have entries.
func WithoutFolderModes(tree []File) []File {
	bare := make([]File, 0, len(tree))
	for _, f := range tree {
		if !f.Mode.IsDir() {
			bare = append(bare, f)
		} else if !HasBelow(tree, f.Name) {
			f.Mode = fs.ModeDir
			bare = append(bare, f)
		}
	}
	return bare
}

// Follow returns what a name in a Tree comes to, once the links on its way are followed.
// If one of them may leave the tree, it returns the name of that link.
func Follow(tree []File, name string) string {
	for dir, hops := name, 0; ValidName(dir) && hops < maxLinkHops; {
		if f, _ := Find(tree, dir); f.Mode&fs.ModeSymlink != 0 {
			if !SafeLink(dir, f.Link) {
				return dir
			}
			name = path.Join(path.Dir(dir), f.Link, name[len(dir):])
			dir, hops = name, hops+1
		} else {
			dir = path.Dir(dir)
		}
	}
	return name
}
