package seal

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/dataset"
)

// Notes say what a vault cannot about the publisher's folder. Every peer pays to
// read them, so they hold only what differs from the listing.
type Notes struct {
	// Hidden names the files that the vault serves but does not list.
	Hidden []string `json:"hidden,omitempty"`
	// Links has targets by name. Each replaces whatever the vault shows through it.
	Links   map[string]string `json:"links,omitempty"`
	Folders []string          `json:"folders,omitempty"` // empty ones
	// Modes has the permissions of each entry of the amended tree, in order.
	Modes []fs.FileMode `json:"modes,omitempty"`
}

// Apply amends what the vault listed.
func (n Notes) Apply(listed []dataset.File) ([]dataset.File, error) {
	files := slices.DeleteFunc(slices.Clone(listed), func(f dataset.File) bool { return n.linkAbove(f.Name) != "" })
	for name, target := range n.Links {
		files = append(files, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: target})
	}
	for _, name := range n.Folders {
		files = append(files, dataset.File{Name: name, Mode: fs.ModeDir})
	}
	if len(n.Links)+len(n.Folders) > 0 {
		var err error
		if files, err = dataset.Tree(files); err != nil {
			return nil, err
		}
	}
	if n.Modes != nil && len(n.Modes) != len(files) {
		return nil, fmt.Errorf("it has modes for %d entries, not %d", len(n.Modes), len(files))
	}
	for i, mode := range n.Modes {
		if files[i].Mode.IsRegular() {
			files[i].Mode = mode.Perm()
		}
	}
	return files, nil
}

// linkAbove returns the link that a name is, or lies below, if there is one.
func (n Notes) linkAbove(name string) string {
	for ; len(n.Links) > 0 && dataset.ValidName(name); name = path.Dir(name) {
		if _, ok := n.Links[name]; ok {
			return name
		}
	}
	return ""
}

// Follower returns what tells where a name comes to, by the seal's links.
func (t *Trailer) Follower() func(name string) string {
	var links []dataset.File
	for _, name := range slices.Sorted(maps.Keys(t.index.Links)) {
		links = append(links, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: t.index.Links[name]})
	}
	return func(name string) string { return dataset.Follow(links, name) }
}

// dangling returns the links by which something that the vault serves could no longer be reached in the amended tree.
// The way to it goes through a link that leaves the tree, and that the vault hides.
func (n Notes) dangling(listed, amended []dataset.File) (names []string) {
	for _, f := range listed {
		if link := n.linkAbove(f.Name); link != "" && f.Mode&fs.ModeSymlink == 0 && !has(amended, dataset.Follow(amended, f.Name)) {
			names = append(names, link)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// has reports whether a tree has a name, be it only as the folder of others.
func has(tree []dataset.File, name string) bool {
	_, ok := dataset.Find(tree, name)
	i, _ := slices.BinarySearchFunc(tree, name+"/", func(f dataset.File, name string) int { return strings.Compare(f.Name, name) })
	return ok || name == "." || i < len(tree) && strings.HasPrefix(tree[i].Name, name+"/")
}

// A Folder is the publisher's own copy of the data: a tree, or a single file.
type Folder struct {
	root string
	// Files names the plain files of a tree, which the vault must have.
	Files []string
	// Skipped names what no seal can carry: links that leave the tree, sockets and devices.
	Skipped []string

	links   map[string]string
	folders []string
}

// Scan walks the publisher's copy at root. It reads no file.
func Scan(root string) (*Folder, error) {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root, links: map[string]string{}}
	return f, filepath.WalkDir(root, func(at string, e fs.DirEntry, err error) error {
		name, _ := filepath.Rel(root, at)
		switch {
		case err != nil || name == "." || name == TreeName:
			return err
		case !dataset.ValidName(name):
			return fmt.Errorf("%q is too long or is not UTF-8; rename it", at)
		case e.IsDir():
			f.folders = append(f.folders, name)
		case e.Type().IsRegular():
			f.Files = append(f.Files, name)
		default:
			if target, err := os.Readlink(at); err == nil && dataset.SafeLink(name, target) {
				f.links[name] = target
			} else {
				f.Skipped = append(f.Skipped, name)
			}
		}
		return nil
	})
}

// Notes compares the folder with the vault. listed is the vault's listing, and
// served is that with those of f.Files that it hid.
func (f *Folder) Notes(listed, served []dataset.File) (Notes, error) {
	n := Notes{Links: maps.Clone(f.links)}
	for _, name := range f.Files {
		if _, ok := dataset.Find(listed, name); !ok {
			n.Hidden = append(n.Hidden, name)
		}
	}
	unlisted := func(name string) bool { _, ok := dataset.Find(served, name); return !ok }
	n.Folders = slices.DeleteFunc(slices.Clone(f.folders), func(name string) bool { return !unlisted(name) })
	files, err := n.Apply(served)
	for lost := n.dangling(served, files); err == nil && len(lost) > 0; lost = n.dangling(served, files) { // they arrive as the vault serves them
		for _, name := range lost {
			delete(n.Links, name)
		}
		files, err = n.Apply(served)
	}
	if err != nil {
		return n, err
	}
	n.Folders, n.Modes = nil, make([]fs.FileMode, len(files))
	for i, file := range files {
		if file.Mode.IsDir() && unlisted(file.Name) {
			n.Folders = append(n.Folders, file.Name)
		}
		if !file.Mode.IsRegular() {
			continue
		}
		info, err := os.Stat(filepath.Join(f.root, file.Name))
		if err == nil && (!info.Mode().IsRegular() || info.Size() != file.Size) {
			err = errors.New("it is not the size that it is in the vault")
		}
		if err != nil {
			return n, fmt.Errorf("%s is not what the vault serves: %q: %w", f.root, file.Name, err)
		}
		n.Modes[i] = info.Mode().Perm()
	}
	return n, nil
}
