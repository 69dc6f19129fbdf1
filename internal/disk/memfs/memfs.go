// Package memfs is a disk in memory that can lose power, rot and fill up.
//
// It keeps only what POSIX promises: a file's bytes are safe once the file is
// synced, and a name once its folder is. Everything else may or may not survive
// a Crash, write by write and even byte range by byte range. Given the same
// calls and the same random numbers, it always does the same.
package memfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"mete/internal/disk"
)

// An FS is one machine's disk. It is safe for concurrent use.
type FS struct {
	mu      sync.Mutex
	root    *node
	lastID  uint64
	renames []rename // changes to folders that are not durable, oldest first
	written []*node  // files that may have changes that are not durable
	boot    int      // files opened in an earlier boot are dead
	open    int
	used    int64 // the size of every file that has a name, and unnamed
	unnamed int64 // what open files have grown by since they lost their names
	limit   int64 // on used, or 0
	ops     int
	fuse    int // operations left before the machine stops, or -1
	stopped bool
	hook    func(op, name string) error
	quirks  Quirks
}

var _ disk.FS = (*FS)(nil)

// A node is a file or a folder.
type node struct {
	id    uint64
	links int

	children map[string]*node // nil for a file or a symbolic link
	target   string           // of a symbolic link, which is never followed

	// A crash takes back none of these.
	access   disk.Access
	modified int64 // counts writes
	dated    int64 // the time that SetTime has given it since the last write, or 0
	touched  int64 // counts links, unlinks, renames and changes of access

	data     []byte
	undo     []undo // takes back the writes that are not durable, oldest first
	listed   bool   // in FS.written
	lockBoot int    // the boot in which it is locked, or 0
}

// An entry is a change to one name in one folder. A nil node means no such name.
type entry struct {
	dir           *node
	name          string
	before, after *node
}

// A rename is a set of entries that change together or not at all.
type rename []entry

// New returns an empty disk.
func New() *FS {
	return &FS{root: &node{children: map[string]*node{}, links: 1}, boot: 1, fuse: -1}
}

// do runs one operation. Those that can change the disk burn the fuse.
func (m *FS) do(op, name string, changes bool, run func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var err error
	if hook := m.hook; hook != nil {
		m.mu.Unlock()
		err = hook(op, name)
		m.mu.Lock()
	}
	if changes && !m.stopped {
		m.stopped = m.fuse == 0
		m.fuse = max(m.fuse-1, -1)
		m.ops++
	}
	if m.stopped {
		err = ErrStopped
	}
	if err == nil {
		err = run()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

// find returns the entry for a name, whose folder must exist.
func (m *FS) find(name string) (entry, error) {
	e := entry{before: m.root}
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		switch {
		case part == "" || part == ".":
			continue
		case e.before == nil:
			return e, syscall.ENOENT
		case e.before.children == nil:
			return e, syscall.ENOTDIR
		}
		e = entry{dir: e.before, name: part, before: e.before.children[part]}
	}
	return e, nil
}

// existing is find for a name that must exist.
func (m *FS) existing(name string) (entry, error) {
	e, err := m.find(name)
	if err == nil && e.before == nil {
		err = syscall.ENOENT
	}
	return e, err
}

func (e entry) to(n *node) entry {
	e.after = n
	return e
}

func (e entry) put(n *node) {
	if n == nil {
		delete(e.dir.children, e.name)
	} else {
		e.dir.children[e.name] = n
	}
}

func (m *FS) change(r ...entry) {
	for _, e := range r {
		e.put(e.after)
		e.dir.dated = 0
		m.link(e.after, +1)
		m.link(e.before, -1)
	}
	m.renames = append(m.renames, r)
}

func (m *FS) link(n *node, by int) {
	if n == nil {
		return
	}
	if n.links == 0 || n.links+by == 0 {
		m.used += int64(by * len(n.data))
	}
	n.links += by
	n.touched++
}

func (m *FS) newNode(children map[string]*node) *node {
	m.lastID++
	n := &node{id: m.lastID, children: children, access: disk.Access{Perm: 0o644}}
	if children != nil {
		n.access.Perm = 0o755
	}
	return n
}

func (m *FS) openNode(name string, flag int) (*node, error) {
	e, err := m.find(name)
	switch {
	case err != nil:
		return nil, err
	case e.before == nil && flag&os.O_CREATE == 0:
		return nil, syscall.ENOENT
	case e.before == nil:
		e.after = m.newNode(nil)
		m.change(e)
		return e.after, nil
	case flag&os.O_EXCL != 0:
		return nil, syscall.EEXIST
	case e.before.children != nil:
		return nil, syscall.EISDIR
	case e.before.target != "":
		return nil, syscall.ELOOP
	}
	return e.before, nil
}

// Pinned implements disk.FS.
func (*FS) Pinned(string) bool { return false }

// ReadStored implements disk.FS. There is no cache to pass.
func (m *FS) ReadStored(name string, buf []byte, offset int64) (int, error) {
	f, err := m.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, err := f.ReadAt(buf, offset)
	if err == io.EOF {
		err = nil
	}
	return n, err
}

// OpenFile implements disk.FS.
func (m *FS) OpenFile(name string, flag int) (f disk.File, err error) {
	err = m.do("open", name, flag&os.O_CREATE != 0, func() error {
		n, err := m.openNode(name, flag)
		if err == nil {
			m.open++
			f = &file{fs: m, node: n, name: name, boot: m.boot, writable: flag&(os.O_RDWR|os.O_WRONLY) != 0}
		}
		return err
	})
	return f, err
}

// Lock implements disk.FS.
func (m *FS) Lock(name string) (lock io.Closer, err error) {
	err = m.do("lock", name, true, func() error {
		n, err := m.openNode(name, os.O_CREATE)
		if err != nil {
			return err
		}
		if n.lockBoot == m.boot {
			return disk.ErrLocked
		}
		n.lockBoot = m.boot
		m.open++
		lock = &file{fs: m, node: n, name: name, boot: m.boot, locks: true}
		return nil
	})
	return lock, err
}

// Stat implements disk.FS.
func (m *FS) Stat(name string) (info disk.Info, err error) {
	err = m.do("stat", name, false, func() error {
		e, err := m.existing(name)
		if err != nil {
			return err
		}
		n := e.before
		info = disk.Info{Perm: n.access.Perm, Size: int64(len(n.data)), Modified: cmp.Or(n.dated, n.modified), Changed: n.modified + n.touched,
			ID: n.id, Links: n.links, Link: n.target}
		if m.quirks.UncountedLinks {
			info.Links = 1
		}
		if n.children != nil {
			info.Type = fs.ModeDir
		} else if n.target != "" {
			info.Type = fs.ModeSymlink
		}
		return nil
	})
	return info, err
}

// ReadDir implements disk.FS.
func (m *FS) ReadDir(name string) (names []string, err error) {
	err = m.do("readdir", name, false, func() error {
		e, err := m.existing(name)
		if err != nil {
			return err
		}
		if e.before.children == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(e.before.children))
		return nil
	})
	return names, err
}

// Mkdir implements disk.FS.
func (m *FS) Mkdir(name string) error {
	return m.do("mkdir", name, true, func() error { return m.add(name, m.newNode(map[string]*node{})) })
}

// Private implements disk.FS, for a disk with one user.
func (m *FS) Private(name string) error {
	return m.do("mkdir", name, true, func() error {
		if e, err := m.existing(name); err == nil && e.before.children == nil {
			return disk.ErrForeign
		} else if err == nil {
			return nil
		}
		n := m.newNode(map[string]*node{})
		n.access.Perm = 0o700
		return m.add(name, n)
	})
}

// Symlink implements disk.FS.
func (m *FS) Symlink(target, name string) error {
	return m.do("symlink", name, true, func() error {
		n := m.newNode(nil)
		n.target = target
		return m.add(name, n)
	})
}

// Resolve implements disk.FS.
func (*FS) Resolve(name string) (string, error) { return name, nil }

// Access implements disk.FS.
func (m *FS) Access(name string) (a disk.Access, err error) {
	err = m.do("stat", name, false, func() error {
		e, err := m.existing(name)
		if err == nil {
			a = e.before.access
		}
		return err
	})
	return a, err
}

// SetAccess implements disk.FS. Access is kept, but not enforced.
func (m *FS) SetAccess(name string, a disk.Access) error {
	return m.do("chmod", name, true, func() error {
		e, err := m.existing(name)
		if err == nil {
			e.before.access = a
			e.before.touched++
		}
		return err
	})
}

// SetTime implements disk.FS.
func (m *FS) SetTime(name string, modified int64) error {
	return m.do("utimes", name, true, func() error {
		e, err := m.existing(name)
		if err == nil {
			e.before.dated = modified
			e.before.touched++
		}
		return err
	})
}

// Unprotect implements disk.FS.
func (*FS) Unprotect(string) (restore func()) { return func() {} }

func (m *FS) add(name string, n *node) error {
	e, err := m.find(name)
	if err != nil {
		return err
	}
	if e.before != nil {
		return syscall.EEXIST
	}
	m.change(e.to(n))
	return nil
}

// Link implements disk.FS.
func (m *FS) Link(from, to string) error {
	return m.do("link", to, true, func() error {
		e, err := m.existing(from)
		if err != nil {
			return err
		}
		if e.before.children != nil {
			return syscall.EPERM
		}
		return m.add(to, e.before)
	})
}

// Remove implements disk.FS.
func (m *FS) Remove(name string) error {
	return m.do("remove", name, true, func() error {
		e, err := m.existing(name)
		if err != nil {
			return err
		}
		if len(e.before.children) > 0 || e.dir == nil {
			return syscall.ENOTEMPTY
		}
		m.change(e)
		return nil
	})
}

// Rename implements disk.FS. Like os.Rename, it never replaces a folder.
func (m *FS) Rename(from, to string) error {
	return m.do("rename", to, true, func() error {
		source, err1 := m.existing(from)
		target, err2 := m.find(to)
		switch err := errors.Join(err1, err2); {
		case err != nil || source.before == target.before:
			return err
		case target.before != nil && target.before.children != nil:
			return syscall.EEXIST
		case target.before != nil && source.before.children != nil:
			return syscall.ENOTDIR
		}
		m.change(target.to(source.before), source)
		return nil
	})
}

// Move implements disk.FS.
func (m *FS) Move(from, to string) error {
	return m.do("rename", to, true, func() error {
		source, err1 := m.existing(from)
		target, err2 := m.find(to)
		if err := cmp.Or(err1, err2); err != nil {
			return err
		}
		if target.before != nil {
			return syscall.EEXIST
		}
		m.change(target.to(source.before), source)
		return nil
	})
}

// Exchange implements disk.FS.
func (m *FS) Exchange(a, b string) error {
	return m.do("exchange", b, true, func() error {
		x, err1 := m.existing(a)
		y, err2 := m.existing(b)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		m.change(x.to(y.before), y.to(x.before))
		return nil
	})
}

// SyncDir implements disk.FS.
func (m *FS) SyncDir(name string) error {
	return m.do("syncdir", name, true, func() error {
		dir, err := m.existing(name)
		if err != nil {
			return err
		}
		// A change takes with it the earlier changes to the same names.
		var durable nameSet
		var rest []rename
		for _, r := range slices.Backward(m.renames) {
			if durable.overlaps(r) || slices.ContainsFunc(r, func(e entry) bool { return e.dir == dir.before }) {
				durable.add(r)
			} else {
				rest = append(rest, r)
			}
		}
		slices.Reverse(rest)
		m.renames = rest
		return nil
	})
}

// A nameSet holds entries without their nodes.
type nameSet map[entry]bool

func (s *nameSet) add(r rename) {
	if *s == nil {
		*s = nameSet{}
	}
	for _, e := range r {
		(*s)[entry{dir: e.dir, name: e.name}] = true
	}
}

func (s *nameSet) overlaps(r rename) bool {
	return slices.ContainsFunc(r, func(e entry) bool { return (*s)[entry{dir: e.dir, name: e.name}] })
}
