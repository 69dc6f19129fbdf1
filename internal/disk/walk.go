package disk

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// A walker goes through a tree depth first, so that each of its workers meets neighbouring names.
type walker struct {
	root       string
	visit      Visitor
	namesOnly  bool
	skipClosed bool
	removing   bool // it lets visit write to each folder, and passes over errors

	hired    chan struct{} // has a token for each worker but the first
	others   sync.WaitGroup
	oneLarge sync.Mutex // is held for a large folder, which bounds the workers
	failure  atomic.Pointer[error]

	mu     sync.Mutex
	levels [][]string // if it is removing, the folders that it has entered below the root, by depth
}

// A subfolder is one that is yet to be entered.
type subfolder struct {
	name     string
	readOnly bool
}

func (w *walker) run(fsys FS) error {
	if _, real := fsys.(osFS); real {
		w.hired = make(chan struct{}, workers()-1)
	}
	var top []subfolder
	if err := w.meet(fsys, "", child{}, &top); err != nil {
		return err
	}
	w.work(fsys, top)
	w.others.Wait()
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// work walks some folders, the last one first. It gives half of those that wait to any worker that is free.
func (w *walker) work(shared FS, waiting []subfolder) {
	fsys, release := Keeping(shared)
	defer release()
	for entered := 1; len(waiting) > 0 && w.failure.Load() == nil; entered++ {
		if half := len(waiting) / 2; half > 0 && w.hire() {
			theirs := slices.Clone(waiting[:half])
			waiting = waiting[half:]
			w.others.Go(func() {
				w.work(shared, theirs)
				<-w.hired
			})
		}
		last := len(waiting) - 1
		folder := waiting[last]
		waiting = waiting[:last]
		if err := w.enter(fsys, folder, &waiting); err != nil {
			w.failure.CompareAndSwap(nil, new(err))
		}
		if slices.Reverse(waiting[last:]); entered%foldersPerRun == 0 {
			release()
		}
	}
}

// foldersPerRun is how many folders a worker enters before it lets go of those that it has kept open.
const foldersPerRun = 32

func (w *walker) hire() bool {
	select {
	case w.hired <- struct{}{}:
		return true
	default:
		return false
	}
}

// enter visits what a folder holds, and adds the folders among that to found.
func (w *walker) enter(fsys FS, folder subfolder, found *[]subfolder) error {
	if w.removing && folder.readOnly {
		defer fsys.Unprotect(Join(w.root, folder.name))()
	}
	if depth := strings.Count(folder.name, "/"); w.removing && folder.name != "" {
		w.mu.Lock()
		if depth == len(w.levels) {
			w.levels = append(w.levels, nil)
		}
		w.levels[depth] = append(w.levels[depth], folder.name)
		w.mu.Unlock()
	}
	if err := w.list(fsys, folder.name, found); !w.removing && !(w.skipClosed && errors.Is(err, fs.ErrPermission)) {
		return err
	}
	return nil
}

// A child is a name in a folder.
type child struct {
	name  string
	plain bool // it is known to be a plain file
}

// children returns what a folder holds, in order of name.
func (w *walker) children(fsys FS, folder string) ([]child, error) {
	o, real := fsys.(osFS)
	if !real {
		names, err := fsys.ReadDir(Join(w.root, folder))
		children := make([]child, len(names))
		for i, name := range names {
			children[i].name = name
		}
		return children, err
	}
	children, err := o.children(Join(w.root, folder))
	slices.SortFunc(children, func(a, b child) int { return strings.Compare(a.name, b.name) })
	for i := range children { // the first is looked at anyway, to find out if the folder may only be listed
		children[i].plain = children[i].plain && w.namesOnly && i > 0
	}
	return children, err
}

func (w *walker) list(fsys FS, folder string, found *[]subfolder) error {
	children, err := w.children(fsys, folder)
	if err == nil && len(children) >= largeFolder {
		w.oneLarge.Lock()
		defer w.oneLarge.Unlock()
		return Each(fsys, len(children), func(fsys FS, i int) error { return w.meet(fsys, folder, children[i], found) })
	}
	for i := 0; i < len(children) && err == nil; i++ {
		err = w.meet(fsys, folder, children[i], found)
	}
	return err
}

func (w *walker) meet(fsys FS, folder string, c child, found *[]subfolder) (err error) {
	name, info, exists := Join(folder, c.name), Info{}, true
	if !c.plain {
		if info, exists, err = StatIn(fsys, w.root, name); !exists {
			return err
		}
	}
	if err = w.visit(fsys, name, info); errors.Is(err, fs.SkipDir) {
		return nil
	} else if err == nil && info.Type.IsDir() {
		w.mu.Lock()
		defer w.mu.Unlock()
		*found = append(*found, subfolder{name, info.Perm&OwnerWrite == 0})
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
	for depth := len(w.levels) - 1; depth >= 0; depth-- {
		_ = Each(fsys, len(w.levels[depth]), func(fsys FS, i int) error {
			_ = fsys.Remove(Join(root, w.levels[depth][i]))
			return nil
		})
	}
}
