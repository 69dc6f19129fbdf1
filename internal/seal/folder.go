package seal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
)

// A Folder is the publisher's own copy of the data: a tree, or a single file.
type Folder struct {
	root    string
	options ScanOptions
	seen    []observation // in order of name
	scanned time.Time     // just before the first of them was seen
	state   xxh3.Uint128  // of all that Changed heeds
	// Files names the plain files of a tree, which the vault must have.
	Files []string
	// Skipped names what the seal does not carry: sockets, devices, and the links that ScanOptions has copied.
	Skipped []string
	// Outward names the links that are kept, though they may lead out of the tree.
	Outward []string
	// Unseen names the folders behind links that Notes did not search, as they lead in a circle.
	Unseen []string
	// Dead names the links out of the tree that Notes would have followed, but that lead to nothing.
	Dead []string
	// Unread has the error for each name behind a link that Notes could not read.
	Unread map[string]error

	followed sync.Map // by name, the first observation of what a link leads to

	links   map[string]string
	folders []string
}

// ScanOptions say what belongs to a release.
type ScanOptions struct {
	// CopyUnsafeLinks replaces each link that may leave the tree with what it leads to.
	CopyUnsafeLinks bool
	// Out is where the seal is to be written. That file is no part of the release, should it lie in the folder.
	Out string
}

// Scan walks the publisher's copy at root. It reads no file.
func Scan(root string, o ScanOptions) (*Folder, error) {
	root, err := realPath(root)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root, options: o, scanned: time.Now(), links: map[string]string{}, Unread: map[string]error{}}
	expect := func(n int) { f.seen, f.Files = make([]observation, 0, n), make([]string, 0, n) }
	f.state, err = f.walk(expect, func(e observation) error {
		name := e.name
		f.seen = append(f.seen, e)
		switch {
		case name == "." && !e.mode.IsDir() && !e.mode.IsRegular():
			return fmt.Errorf("%s is neither a folder nor a plain file", root)
		case name == ".":
		case !dataset.ValidName(name):
			return fmt.Errorf("in %s, %w", root, dataset.CheckName(name))
		case e.mode.IsDir():
			f.folders = append(f.folders, name)
		case e.mode.IsRegular():
			f.Files = append(f.Files, name)
		default:
			if target, err := os.Readlink(f.path(name)); err == nil && dataset.SafeLink(name, target) {
				f.links[name] = target
			} else if e.mode&fs.ModeSymlink == 0 || o.CopyUnsafeLinks {
				f.Skipped = append(f.Skipped, name)
			} else if dataset.ValidLink(target) {
				f.links[name], f.Outward = target, append(f.Outward, name)
			} else {
				return cmp.Or(err, fmt.Errorf("in %s, the link %q cannot be recorded, as its target is not UTF-8 or is longer than %d bytes; "+
					"change or remove it, or add --copy-unsafe-links to take what it leads to", root, name, dataset.MaxPathBytes))
			}
		}
		return nil
	})
	slices.SortFunc(f.seen, func(a, b observation) int { return strings.Compare(a.name, b.name) })
	return f, err
}

// walk calls visit for each entry of the release, and returns a hash of them all, less the times and sizes of folders.
// It first tells expect how many there may be.
func (f *Folder) walk(expect func(int), visit func(observation) error) (state xxh3.Uint128, err error) {
	top, err := observeAt(".", f.root)
	if err != nil {
		return state, err
	}
	tree := &walked{entries: []observation{top}, below: []*walked{{}}}
	if top.mode.IsDir() {
		if tree.below[0], err = walkTree(strings.TrimSuffix(f.root, "/")); err != nil {
			return state, err
		}
	}
	expect(tree.count())
	out, _ := realPath(f.options.Out) // if it is not there, the walk does not meet it
	out, below := strings.CutPrefix(out, strings.TrimSuffix(f.root, "/")+"/")
	h := xxh3.New()
	var line []byte
	err = tree.each(func(e observation) error {
		if e.name == TreeName || below && e.name == out && !e.mode.IsDir() {
			return nil
		}
		line = binary.AppendUvarint(append(append(line[:0], e.name...), 0), uint64(e.mode))
		if !e.mode.IsDir() {
			line = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(line, e.Size), e.Modified), e.Changed)
		}
		h.Write(line)
		return visit(e)
	})
	return h.Sum128(), err
}

// path returns where an entry is. A single file has the name "".
func (f *Folder) path(name string) string {
	if name == "" || name == "." {
		return f.root
	}
	return strings.TrimSuffix(f.root, "/") + "/" + name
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

// behind returns the files and the empty folders that each link leads to, named through the link as a web server
// names them. It does not follow a link back to a folder above that link, since the walk would never end.
func (f *Folder) behind(links []string) (files, folders map[string][]string) {
	files, folders = map[string][]string{}, map[string][]string{}
	var walk func(link, name, at string, way []string)
	walk = func(link, name, at string, way []string) {
		e, err := observeAt(name, at)
		switch {
		case err == nil && e.mode.IsRegular():
			files[link] = append(files[link], name)
			return
		case err == nil && !e.mode.IsDir(): // a socket or a device
			return
		case isBrokenLink(at, err):
			if target, _ := os.Readlink(at); !dataset.SafeLink(name, target) {
				f.Dead = append(f.Dead, name)
			}
			return
		case err == nil:
			at, err = filepath.EvalSymlinks(at)
		}
		if err = cmp.Or(err, dataset.CheckName(name)); err != nil {
			f.Unread[name] = err
			return
		}
		holds := func(dir string) bool { return strings.HasPrefix(dir+"/", strings.TrimSuffix(at, "/")+"/") }
		if slices.ContainsFunc(way, holds) {
			f.Unseen = append(f.Unseen, name)
			return
		}
		f.followed.LoadOrStore(name, e) // its time shows whether an entry comes or goes
		entries, err := os.ReadDir(at)
		if err != nil {
			f.Unread[name] = err
		} else if len(entries) == 0 {
			folders[link] = append(folders[link], name)
		}
		for _, entry := range entries {
			walk(link, name+"/"+entry.Name(), filepath.Join(at, entry.Name()), append(way, at))
		}
	}
	for _, link := range links {
		at := filepath.Join(f.root, link)
		walk(link, link, at, []string{filepath.Dir(at)})
	}
	return files, folders
}

// isBrokenLink reports whether a failure to follow a path shows that it is a link which leads nowhere.
func isBrokenLink(at string, failure error) bool {
	_, err := os.Readlink(at)
	return err == nil && (errors.Is(failure, fs.ErrNotExist) || errors.Is(failure, syscall.ENOTDIR) || errors.Is(failure, syscall.ELOOP))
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
		served = dataset.WithoutFolderModes(served)
		n.Folders = slices.DeleteFunc(n.Folders, func(name string) bool { _, ok := dataset.Find(served, name); return ok })
		if len(n.Links) == 0 { // so none can dangle
			return n, served, nil
		}
		amended, err := n.Apply(served)
		if left = n.dangling(served, amended); err != nil || len(left) == 0 {
			return n, served, err
		}
		for _, name := range left {
			if !f.options.CopyUnsafeLinks {
				return n, nil, fmt.Errorf("%s is not what the vault serves: the link %q leads to other files there", f.root, name)
			}
			delete(n.Links, name)
		}
	}
}

// Notes compares the folder with the vault. listed is the vault's listing, and served is that with those
// of f.Files that it hid. It returns served with all the hidden files that the notes name.
func (f *Folder) Notes(listed, served []dataset.File, ask Asker) (Notes, []dataset.File, error) {
	n, served, err := f.notes(func(name string) bool { _, ok := dataset.Search(listed, name); return ok }, served, ask)
	if err == nil {
		n.Times, err = f.times(n, served)
	}
	return n, served, err
}

// notes is Notes without the times.
func (f *Folder) notes(listed func(name string) bool, served []dataset.File, ask Asker) (Notes, []dataset.File, error) {
	n, served, err := f.carry(served, ask)
	if err != nil {
		return n, nil, err
	}
	for _, file := range served {
		if !listed(file.Name) {
			n.Hidden = append(n.Hidden, file.Name)
		}
	}
	files, err := n.amend(served)
	if err != nil {
		return n, nil, err
	}
	for _, name := range foldersOf(files) {
		var mode fs.FileMode // an empty folder that only the vault has keeps none
		if e, err := f.follow(name); err == nil && e.mode.IsDir() {
			mode = dataset.KnownPerm(e.mode)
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
		e, err := f.follow(file.Name)
		if err == nil && (!e.mode.IsRegular() || e.Size != file.Size) {
			err = errors.New("it is not the size that it is in the vault")
		}
		if err != nil {
			return n, nil, fmt.Errorf("%s is not what the vault serves: %q: %w", f.root, file.Name, err)
		}
		n.Modes[i] = dataset.KnownPerm(e.mode)
	}
	return n, served, nil
}

// times returns Notes.Times, given the other notes.
func (f *Folder) times(n Notes, served []dataset.File) ([]int64, error) {
	files, err := n.Apply(served)
	times, last, differ := make([]int64, len(files)), int64(0), false
	for i, file := range files {
		second := secondOf(f.modified(file))
		times[i], last, differ = second-last, second, differ || second != secondOf(file.ModTime)
	}
	if !differ {
		return nil, err
	}
	return times, nil
}

// TopMode returns the permissions of a tree's top folder, and 0 for a single file.
func (f *Folder) TopMode() fs.FileMode {
	if top, _ := f.find("."); top.mode.IsDir() {
		return dataset.KnownPerm(top.mode)
	}
	return 0
}

// Stat describes a plain file of the folder, as a vault that follows links would.
func (f *Folder) Stat(name string) (dataset.File, error) {
	e, err := f.follow(name)
	if err != nil {
		return dataset.File{}, err
	} else if !e.mode.IsRegular() {
		return dataset.File{}, fmt.Errorf("%s is no plain file", filepath.Join(f.root, name))
	}
	return dataset.File{Name: name, Size: e.Size}, nil
}

// OfflineNotes is Notes where there is no vault to compare the folder with.
func (f *Folder) OfflineNotes() (Notes, []dataset.File, error) {
	if single, err := f.Stat(""); err == nil {
		files := []dataset.File{single}
		return f.Notes(files, files, func(files []dataset.File, _ []string) ([]dataset.File, error) { return files, nil })
	}
	add := func(tree []dataset.File, names []string) ([]dataset.File, error) {
		if len(names) == 0 {
			return tree, nil
		}
		tree = append(make([]dataset.File, 0, len(tree)+len(names)), tree...)
		for _, name := range names {
			file, err := f.Stat(name)
			if err != nil {
				return nil, err
			}
			tree = append(tree, file)
		}
		return dataset.MakeTree(tree)
	}
	files, err := add(nil, f.Files)
	if err != nil {
		return Notes{}, nil, err
	}
	return f.notes(func(name string) bool {
		e, ok := f.find(name)
		return ok && e.mode.IsRegular() && !strings.Contains("/"+name, "/.")
	}, files, add)
}

// Entries returns the listing of an offline seal of a tree, for Subject.Whole.
func (f *Folder) Entries() (entries []dataset.File, err error) {
	if len(f.Skipped) > 0 {
		return f.entriesByNotes()
	}
	entries = make([]dataset.File, 0, len(f.seen))
	for _, e := range f.seen {
		entry := dataset.File{Name: e.name, Mode: e.mode.Type() | dataset.KnownPerm(e.mode), ModTime: e.Modified}
		switch {
		case e.name == ".":
			continue
		case e.mode.IsRegular():
			entry.Size = e.Size
		case !e.mode.IsDir():
			entry.Mode, entry.Link = fs.ModeSymlink, dataset.LinkTo(f.links[e.name])
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// entriesByNotes is Entries for a tree that may have links to follow. It takes several passes.
func (f *Folder) entriesByNotes() (entries []dataset.File, err error) {
	notes, listed, err := f.OfflineNotes()
	if err == nil {
		entries, err = notes.Apply(listed)
	}
	for i, entry := range entries {
		entries[i].ModTime = f.modified(entry)
	}
	return entries, err
}

// modified returns the mtime of an entry. It is the vault's for a nil Folder, or one that lacks the entry.
func (f *Folder) modified(entry dataset.File) int64 {
	if f == nil {
		return entry.ModTime
	}
	if seen, ok := f.find(entry.Name); ok && seen.mode.Type() == entry.Mode.Type() {
		return seen.Modified
	} else if seen, err := f.follow(entry.Name); err == nil { // a single file, or one behind a link
		return seen.Modified
	}
	return entry.ModTime
}

func (f *Folder) find(name string) (observation, bool) {
	if i, ok := slices.BinarySearchFunc(f.seen, name, func(e observation, name string) int { return strings.Compare(e.name, name) }); ok {
		return f.seen[i], true
	}
	return observation{}, false
}

// follow describes what a name leads to. Only a link, or a name behind one, takes a system call,
// and only the first time. So a file's hash is never paired with a time from after it was read.
func (f *Folder) follow(name string) (observation, error) {
	if e, ok := f.find(name); ok && e.mode&fs.ModeSymlink == 0 {
		return e, nil
	}
	if e, ok := f.followed.Load(name); ok {
		return e.(observation), nil
	}
	now, err := observeAt(name, f.path(name))
	if err != nil {
		return observation{}, err
	}
	e, _ := f.followed.LoadOrStore(name, now)
	return e.(observation), nil
}

// Changed walks the folder again, and reports whether any entry has come, gone or been written to since Scan.
func (f *Folder) Changed() (bool, error) {
	for name, was := range f.followed.Range {
		now, err := observeAt(name.(string), f.path(name.(string)))
		if errors.Is(err, fs.ErrNotExist) || err == nil && now != was {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	now, err := f.walk(func(int) {}, func(observation) error { return nil })
	return err == nil && now != f.state, err
}
