package seal

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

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
	// Times has the mtime of each entry that Apply returns, less that of the entry before. They are whole seconds,
	// which neighbours mostly share. Seals of earlier releases lack it, and so do those whose vault lists the right times.
	Times []int64 `json:"times,omitempty"`
}

// Apply amends what the vault listed.
func (n Notes) Apply(listed []dataset.File) ([]dataset.File, error) {
	files, err := n.amend(listed)
	if err != nil {
		return nil, err
	}
	if folders := len(foldersOf(files)); n.FolderModes != nil && len(n.FolderModes) != folders {
		return nil, fmt.Errorf("it has modes for %d folders, not %d", len(n.FolderModes), folders)
	}
	files, err = withFolders(files, func(i int, name string) dataset.File {
		folder, _ := dataset.Find(listed, name)
		if n.FolderModes != nil {
			folder.Mode = dataset.BothAllow(n.FolderModes[i], folder.Mode) // a chmod leaves a seal fit
		}
		return folder
	})
	if err != nil {
		return nil, err
	} else if n.Times != nil && len(n.Times) != len(files) {
		return nil, fmt.Errorf("it has times for %d entries, not %d", len(n.Times), len(files))
	}
	var second int64
	for i, later := range n.Times {
		if second += later; second != secondOf(files[i].ModTime) {
			files[i].ModTime = dataset.ModTimeOf(time.Unix(second, 0))
		}
	}
	return files, nil
}

func secondOf(modTime int64) int64 { return time.Unix(0, modTime).Unix() }

// withFolders gives the ith folder of a tree the permissions and the time of like. It reuses the tree's memory.
func withFolders(tree []dataset.File, like func(i int, name string) dataset.File) ([]dataset.File, error) {
	names := foldersOf(tree)
	if len(names) == 0 { // as with a single file
		return tree, nil
	}
	files := slices.DeleteFunc(tree, func(f dataset.File) bool { return f.Mode.IsDir() })
	others := files
	for i, name := range names {
		if folder := like(i, name); folder.Mode.Perm() != 0 || !dataset.HasBelow(others, name) {
			files = append(files, dataset.File{Name: name, Mode: fs.ModeDir | folder.Mode.Perm(), ModTime: folder.ModTime})
		}
	}
	return dataset.MakeTree(files)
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
	files := dataset.NewList(len(listed) + len(n.Links) + max(len(n.Folders), len(n.FolderModes)) + 1) // with room for the seal's table
	for f := range dataset.EachWithoutFolderModes(listed) {
		if n.linkAbove(f.Name) == "" {
			files = append(files, f)
		}
	}
	for name, target := range n.Links {
		files = append(files, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: dataset.LinkTo(target)})
	}
	for _, name := range n.Folders {
		files = append(files, dataset.File{Name: name, Mode: fs.ModeDir})
	}
	if len(n.Links)+len(n.Folders) > 0 {
		var err error
		if files, err = dataset.MakeTree(files); err != nil {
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
	links := treeOfLinks(t.index.Links)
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
// An upload may have stored a link as a copy, with a version of its own. A weak sum will do to show that, as only accident is to be ruled out.
func reaches(tree []dataset.File, f dataset.File) bool {
	name := dataset.Follow(tree, f.Name)
	found, isEntry := dataset.Find(tree, name)
	switch {
	case f.Mode&fs.ModeSymlink != 0:
		own, ok := dataset.Find(tree, f.Name)
		return !ok || own.Link == f.Link
	case found.Link.String() != "" && !dataset.SafeLink(name, found.Link.String()): // what lies outside the tree is no part of the release
		return true
	case f.Mode.IsDir():
		return has(tree, name) && (!isEntry || found.Mode.IsDir())
	}
	return isEntry && found.Mode.IsRegular() && found.Size == f.Size &&
		(f.Size == 0 || found.Version == f.Version || f.Checksum.Known() && found.Checksum == f.Checksum)
}

// has reports whether a tree has a name, be it only as the folder of others.
func has(tree []dataset.File, name string) bool {
	return name == "." || dataset.HasName(tree, name)
}
