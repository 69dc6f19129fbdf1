package dataset

import (
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
)

// maxFlat bounds the work of Flat, as links can double a tree at each level.
const maxFlat = 1 << 20

// Flat returns a Tree as a server that follows its links would list it. It is nil if there are no links, or no end to them.
func Flat(tree []File) []File {
	if !slices.ContainsFunc(tree, func(f File) bool { return f.Link.String() != "" }) {
		return nil
	}
	tree = WithoutFolderModes(tree)
	var flat []File
	folders, room := map[string]bool{}, maxFlat // of the links; one stays, though its link be broken
	// show lists what is at or below real under another name. way has where the links before have led.
	var show func(real, name string, way []string) bool
	show = func(real, name string, way []string) bool {
		if slices.Contains(way, real) {
			return false
		}
		for rest, f := range within(tree, real) {
			shown := path.Join(name, rest)
			if room--; room < 0 {
				return false
			} else if f.Link.String() != "" {
				if folders[path.Dir(shown)] = true; !show(Follow(tree, f.Name), shown, append(way, real)) {
					return false
				}
				continue
			}
			if at := strings.LastIndex(f.Object, f.Name); at >= 0 {
				f.Object = f.Object[:at] + shown + f.Object[at+len(f.Name):]
			}
			f.Name = shown
			flat = append(flat, f)
		}
		return true
	}
	if !show(".", ".", nil) {
		return nil
	}
	delete(folders, ".")
	for name := range folders {
		flat = append(flat, File{Name: name, Mode: fs.ModeDir})
	}
	flat, _ = MakeTree(flat)
	return flat
}

// within yields the entry of a Tree that has a name, or else those below it, each with the rest of its name.
func within(tree []File, name string) iter.Seq2[string, File] {
	return func(yield func(string, File) bool) {
		if f, ok := Find(tree, name); ok {
			yield("", f)
			return
		}
		prefix := strings.TrimPrefix(name+"/", "./")
		first, _ := Search(tree, prefix)
		for _, f := range tree[first:] {
			if rest, ok := strings.CutPrefix(f.Name, prefix); !ok || !yield(rest, f) {
				return
			}
		}
	}
}
