package memfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"mete/internal/disk"
)

type file struct {
	fs       *FS
	node     *node
	name     string
	boot     int // 0 once closed
	writable bool
	locks    bool
	unnamed  int64 // what it has grown by since it lost its last name
}

// An undo takes back one write or change of size. Keeping these instead of a
// durable copy of each file means that a synced disk costs only its contents.
type undo struct {
	size           int // of the file before
	offset, length int
	old            []byte // what the range held; zeros beyond its end
}

func (f *file) do(op string, changes bool, run func() error) error {
	return f.fs.do(op, f.name, changes, func() error {
		if f.boot != f.fs.boot {
			return fs.ErrClosed
		}
		return run()
	})
}

// resize cuts a file, or extends it with zeros.
func (m *FS) resize(n *node, size int) {
	if n.links > 0 {
		m.used += int64(size - len(n.data))
	}
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(0, size-len(n.data)))...)
}

// alter prepares for a change to a range of the file, which then has size bytes.
func (f *file) alter(offset, length, size int) error {
	m, n := f.fs, f.node
	if !f.writable {
		return syscall.EBADF
	}
	if m.limit > 0 && size > len(n.data) && m.used+int64(size-len(n.data)) > m.limit {
		return syscall.ENOSPC
	}
	u := undo{size: len(n.data), offset: offset, length: length}
	if old := n.data[min(offset, u.size):min(offset+length, u.size)]; bytes.Count(old, []byte{0}) < len(old) {
		u.old = bytes.Clone(old)
	}
	n.undo = append(n.undo, u)
	n.modified, n.dated = n.modified+1, 0
	if !n.listed {
		n.listed = true
		m.written = append(m.written, n)
	}
	if n.links == 0 {
		f.countUnnamed(max(f.unnamed+int64(size-len(n.data)), 0))
	}
	m.resize(n, size)
	return nil
}

// countUnnamed sets the room that the file takes until it is closed.
func (f *file) countUnnamed(size int64) {
	f.fs.used += size - f.unnamed
	f.fs.unnamed += size - f.unnamed
	f.unnamed = size
}

func (f *file) ReadAt(buf []byte, offset int64) (n int, err error) {
	err = f.do("read", false, func() error {
		n = copy(buf, f.node.data[min(int(offset), len(f.node.data)):])
		return nil
	})
	if err == nil && n < len(buf) {
		err = io.EOF
	}
	return n, err
}

// WriteAt writes as much as there is room for.
func (f *file) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.do("write", true, func() error {
		fits, at := len(data), int(offset)
		if m := f.fs; m.limit > 0 {
			fits = max(0, min(fits, len(f.node.data)+int(max(0, m.limit-m.used))-at))
		}
		if fits > 0 {
			if err := f.alter(at, fits, max(at+fits, len(f.node.data))); err != nil {
				return err
			}
			n = copy(f.node.data[at:], data[:fits])
		}
		if fits < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do("stat", false, func() error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.do("truncate", true, func() error {
		return f.alter(int(size), max(0, len(f.node.data)-int(size)), int(size))
	})
}

func (f *file) Reserve(size int64) error {
	return f.do("reserve", true, func() error { return f.alter(0, 0, max(int(size), len(f.node.data))) })
}

// Sync throws the unsynced writes away if the hook fails it, as Linux may.
func (f *file) Sync() error {
	err := f.do("sync", true, func() error {
		f.node.undo = nil
		return nil
	})
	if err != nil && !errors.Is(err, ErrStopped) && !errors.Is(err, fs.ErrClosed) {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		for _, u := range slices.Backward(f.node.undo) {
			u.restore(f.node.data, 0, u.length)
		}
		f.node.undo = nil
	}
	return err
}

func (f *file) SyncAll() error {
	return f.do("syncall", true, func() error {
		f.fs.syncAll()
		return nil
	})
}

func (m *FS) syncAll() {
	for _, n := range m.written {
		n.undo, n.listed = nil, false
	}
	m.written, m.renames = nil, nil
}

func (*file) Clone(disk.File) error { return errors.ErrUnsupported }

func (*file) Advise(disk.Advice, int64, int64) {}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.boot != f.fs.boot {
		return fs.ErrClosed
	}
	if f.locks {
		f.node.lockBoot = 0
	}
	f.countUnnamed(0)
	f.boot = 0
	f.fs.open--
	return nil
}

// restore takes back bytes from to end of the change, as far as data reaches.
func (u undo) restore(data []byte, from, end int) {
	target := data[min(u.offset+from, len(data)):min(u.offset+end, len(data))]
	clear(target[copy(target, u.old[min(from, len(u.old)):]):])
}
