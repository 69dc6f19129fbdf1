package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// A Visitor is given each entry of a tree, and an FS as by Each.
type Visitor func(fsys FS, name string, info Info) error

// WalkAll is Walk in parallel. It keeps no order, except that a folder comes before its contents.
func WalkAll(fsys FS, root string, visit Visitor) error {
	return (&walker{root: root, visit: visit}).run(fsys)
}

// WalkNames is WalkAll for a visitor that needs to know of a plain file only that it is one, and whether it is a mount point.
// The rest of such a file's Info may be zero, which saves a system call for each.
func WalkNames(fsys FS, root string, visit Visitor) error {
	return byNames(fsys, root, visit).run(fsys)
}

// WalkReachable is WalkNames, but sees nothing in a folder that this user may not look into.
func WalkReachable(fsys FS, root string, visit Visitor) error {
	w := byNames(fsys, root, visit)
	w.skipClosed = true
	return w.run(fsys)
}

func byNames(fsys FS, root string, visit Visitor) *walker {
	_, real := fsys.(osFS)
	return &walker{root: root, visit: visit, namesOnly: real && !mayHaveMounts(root)}
}

// A walker goes through a tree one depth at a time.
type walker struct {
	root       string
	visit      Visitor
	namesOnly  bool
	skipClosed bool
	removing   bool // it lets visit write to each folder, and passes over errors

	levels   [][]string // the folders that it has entered, by depth
	mu       sync.Mutex
	next     []string   // the folders at the next depth
	oneLarge sync.Mutex // is held for a large folder, which bounds the workers
}

func (w *walker) run(fsys FS) (err error) {
	for err = w.meet(fsys, "", child{}); err == nil && len(w.next) > 0; {
		level := w.next
		slices.Sort(level)
		w.levels, w.next = append(w.levels, level), nil
		err = Each(fsys, len(level), func(fsys FS, i int) error {
			if w.removing {
				defer fsys.Unprotect(Join(w.root, level[i]))()
			}
			if err := w.list(fsys, level[i]); !w.removing && !(w.skipClosed && errors.Is(err, fs.ErrPermission)) {
				return err
			}
			return nil
		})
	}
	return err
}

// A child is a name in a folder.
type child struct {
	name  string
	plain bool // it is known to be a plain file
}

func (w *walker) children(fsys FS, folder string) (children []child, err error) {
	if !w.namesOnly {
		names, err := fsys.ReadDir(Join(w.root, folder))
		children = make([]child, len(names))
		for i, name := range names {
			children[i].name = name
		}
		return children, err
	}
	dir, err := open(Join(w.root, folder), syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	for err == nil {
		var entries []fs.DirEntry
		entries, err = dir.ReadDir(largeFolder)
		for _, e := range entries {
			// The first is looked at anyway, to find out if the folder may only be listed.
			children = append(children, child{e.Name(), e.Type().IsRegular() && len(children) > 0})
		}
	}
	if slices.SortFunc(children, func(a, b child) int { return strings.Compare(a.name, b.name) }); err == io.EOF {
		err = nil
	}
	return children, err
}

func (w *walker) list(fsys FS, folder string) error {
	children, err := w.children(fsys, folder)
	if err == nil && len(children) >= largeFolder {
		w.oneLarge.Lock()
		defer w.oneLarge.Unlock()
		return Each(fsys, len(children), func(fsys FS, i int) error { return w.meet(fsys, folder, children[i]) })
	}
	for i := 0; i < len(children) && err == nil; i++ {
		err = w.meet(fsys, folder, children[i])
	}
	return err
}

func (w *walker) meet(fsys FS, folder string, c child) (err error) {
	name, info, exists := Join(folder, c.name), Info{}, true
	if !c.plain {
		if info, exists, err = Stat(fsys, Join(w.root, name)); !exists {
			return err
		}
	}
	if err = w.visit(fsys, name, info); errors.Is(err, fs.SkipDir) {
		return nil
	} else if err == nil && info.Type.IsDir() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.next = append(w.next, name)
	}
	return err
}

// Thin removes in parallel the entries below root that removable allows, and does not enter a folder that it
// refuses. It passes over whatever it cannot remove, so the caller must then look at what is left.
func Thin(fsys FS, root string, removable func(name string, info Info) bool) {
	w := &walker{root: root, removing: true, visit: func(fsys FS, name string, info Info) error {
		if info.Mount || !removable(name, info) {
			return fs.SkipDir
		} else if !info.Type.IsDir() && name != "" {
			_ = fsys.Remove(Join(root, name))
		}
		return nil
	}}
	_ = w.run(fsys)
	for depth := len(w.levels) - 1; depth > 0; depth-- {
		_ = Each(fsys, len(w.levels[depth]), func(fsys FS, i int) error {
			_ = fsys.Remove(Join(root, w.levels[depth][i]))
			return nil
		})
	}
}
