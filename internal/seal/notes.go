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
	// Modes has the permissions of each entry of the amended tree, in order, less the folders that are not empty.
	Modes []fs.FileMode `json:"modes,omitempty"`
	// FolderModes has the permissions of every folder, in order of name. Seals of earlier releases lack it.
	FolderModes []fs.FileMode `json:"folderModes,omitempty"`
}

// Apply amends what the vault listed.
func (n Notes) Apply(listed []dataset.File) ([]dataset.File, error) {
	files, err := n.amend(listed)
	if err != nil {
		return nil, err
	}
	names := foldersOf(files)
	if n.FolderModes != nil && len(n.FolderModes) != len(names) {
		return nil, fmt.Errorf("it has modes for %d folders, not %d", len(n.FolderModes), len(names))
	} else if len(names) == 0 {
		return files, nil
	}
	files = slices.DeleteFunc(files, func(f dataset.File) bool { return f.Mode.IsDir() })
	for i, name := range names {
		folder, _ := dataset.Find(listed, name)
		if n.FolderModes != nil {
			folder.Mode = n.FolderModes[i]
		}
		folder.Name, folder.Mode = name, fs.ModeDir|folder.Mode.Perm()
		files = append(files, folder)
	}
	return dataset.Tree(files)
}

// foldersOf names every folder of a tree but the top one, in order.
func foldersOf(tree []dataset.File) []string {
	folders := map[string]bool{}
	for _, f := range tree {
		dir := f.Name
		if !f.Mode.IsDir() {
			dir = path.Dir(dir)
		}
		for ; dir != "." && !folders[dir]; dir = path.Dir(dir) {
			folders[dir] = true
		}
	}
	return slices.Sorted(maps.Keys(folders))
}

// amend is Apply without the modes of folders.
func (n Notes) amend(listed []dataset.File) ([]dataset.File, error) {
	files := slices.DeleteFunc(dataset.WithoutFolderModes(listed), func(f dataset.File) bool { return n.linkAbove(f.Name) != "" })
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

// dangling returns the links by which something that the vault serves could no longer be reached in the amended tree. The way to it goes
// through a link that leaves the tree, and whose own name the vault does not serve; or the publisher's link leads to something else.
func (n Notes) dangling(listed, amended []dataset.File) (names []string) {
	for _, f := range listed {
		if link := n.linkAbove(f.Name); link != "" && !reaches(amended, f) {
			names = append(names, link)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// reaches reports whether a listed entry's name leads, in a tree, to what the vault has under it.
func reaches(tree []dataset.File, f dataset.File) bool {
	name := dataset.Follow(tree, f.Name)
	found, isEntry := dataset.Find(tree, name)
	switch {
	case f.Mode&fs.ModeSymlink != 0:
		own, ok := dataset.Find(tree, f.Name)
		return !ok || own.Link == f.Link
	case f.Mode.IsDir():
		return has(tree, name) && (!isEntry || found.Mode.IsDir())
	}
	return isEntry && found.Mode.IsRegular() && found.Size == f.Size &&
		(f.Size == 0 || found.Version == f.Version || f.Checksum.Trusted() && found.Checksum == f.Checksum)
}

// has reports whether a tree has a name, be it only as the folder of others.
func has(tree []dataset.File, name string) bool {
	_, ok := dataset.Find(tree, name)
	return ok || name == "." || dataset.HasBelow(tree, name)
}

// A Folder is the publisher's own copy of the data: a tree, or a single file.
type Folder struct {
	root string
	// Files names the plain files of a tree, which the vault must have.
	Files []string
	// Skipped names what no seal can carry: links that leave the tree, sockets and devices.
	Skipped []string
	// Unseen names the folders behind links that Notes did not search: they cannot be read, or lead in a circle.
	Unseen []string

	links   map[string]string
	folders []string
}

// Scan walks the publisher's copy at root. It reads no file.
func Scan(root string) (*Folder, error) {
	root, err := realPath(root)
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

// realPath returns the absolute path of a file, with no link in it.
func realPath(name string) (string, error) {
	if !filepath.IsAbs(name) {
		dir, err := os.Getwd()
		if err != nil {
			return "", err
		}
		name = dir + "/" + name // Join would take "link/.." for "."
	}
	return filepath.EvalSymlinks(name)
}

// behind returns the files and the empty folders that each link leads to, named through the link as a web server names them.
// It enters no folder that holds the way to it, since that has no end.
func (f *Folder) behind(links []string) (files, folders map[string][]string) {
	files, folders = map[string][]string{}, map[string][]string{}
	var walk func(link, name, at string, way []string)
	walk = func(link, name, at string, way []string) {
		info, err := os.Stat(at)
		if err == nil && info.Mode().IsRegular() {
			files[link] = append(files[link], name)
			return
		} else if err == nil && !info.IsDir() || err != nil && !errors.Is(err, fs.ErrPermission) {
			return // a socket, a device or a broken link
		}
		at, err = filepath.EvalSymlinks(at)
		holds := func(dir string) bool { return strings.HasPrefix(dir+"/", strings.TrimSuffix(at, "/")+"/") }
		if err != nil || !dataset.ValidName(name) || slices.ContainsFunc(way, holds) {
			f.Unseen = append(f.Unseen, name)
			return
		}
		entries, err := os.ReadDir(at)
		if err != nil {
			f.Unseen = append(f.Unseen, name)
		} else if len(entries) == 0 {
			folders[link] = append(folders[link], name)
		}
		for _, e := range entries {
			walk(link, name+"/"+e.Name(), filepath.Join(at, e.Name()), append(way, at))
		}
	}
	for _, link := range links {
		at := filepath.Join(f.root, link)
		walk(link, link, at, []string{filepath.Dir(at)})
	}
	return files, folders
}

// An Asker adds to a tree those of the names that the vault serves.
type Asker func(tree []dataset.File, names []string) ([]dataset.File, error)

// carry chooses the links and the empty folders of the notes. Any other link arrives as what the vault serves for it,
// so the hidden files behind it are added to served.
func (f *Folder) carry(served []dataset.File, ask Asker) (n Notes, _ []dataset.File, err error) {
	n = Notes{Links: maps.Clone(f.links), Folders: slices.Clone(f.folders)}
	for left := f.Skipped; ; {
		files, folders := f.behind(left)
		if served, err = ask(served, slices.Concat(slices.Collect(maps.Values(files))...)); err != nil {
			return n, nil, err
		}
		for _, link := range left {
			if has(served, link) || len(files[link]) == 0 { // or else the vault does not follow it
				n.Folders = append(n.Folders, folders[link]...)
			}
		}
		n.Folders = slices.DeleteFunc(n.Folders, func(name string) bool { _, ok := dataset.Find(served, name); return ok })
		amended, err := n.Apply(served)
		if left = n.dangling(served, amended); err != nil || len(left) == 0 {
			return n, served, err
		}
		for _, name := range left {
			delete(n.Links, name)
		}
	}
}

// Notes compares the folder with the vault. listed is the vault's listing, and served is that with those
// of f.Files that it hid. It returns served with all the hidden files that the notes name.
func (f *Folder) Notes(listed, served []dataset.File, ask Asker) (Notes, []dataset.File, error) {
	n, served, err := f.carry(served, ask)
	if err != nil {
		return n, nil, err
	}
	for _, file := range served {
		if _, ok := dataset.Find(listed, file.Name); !ok {
			n.Hidden = append(n.Hidden, file.Name)
		}
	}
	files, err := n.amend(served)
	if err != nil {
		return n, nil, err
	}
	for _, name := range foldersOf(files) {
		var mode fs.FileMode // an empty folder that only the vault has keeps none
		if info, err := os.Stat(filepath.Join(f.root, name)); err == nil && info.IsDir() {
			mode = info.Mode().Perm()
		}
		n.FolderModes = append(n.FolderModes, mode)
	}
	unlisted := func(name string) bool { _, ok := dataset.Find(served, name); return !ok }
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
			return n, nil, fmt.Errorf("%s is not what the vault serves: %q: %w", f.root, file.Name, err)
		}
		n.Modes[i] = info.Mode().Perm()
	}
	return n, served, nil
}
