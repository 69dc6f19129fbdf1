package memfs

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
)

// ErrStopped is what every operation returns once CrashAfter has run out.
var ErrStopped = errors.New("the machine has stopped")

// Rand is the randomness that faults need. A *rand.Rand will do.
type Rand interface{ IntN(n int) int }

var _ Rand = (*rand.Rand)(nil)

// CrashAfter lets n more operations change the disk. After that everything
// fails with ErrStopped, until Crash or Kill.
func (m *FS) CrashAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fuse = n
}

// Stopped reports whether CrashAfter has run out.
func (m *FS) Stopped() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stopped
}

// Ops counts the operations so far that can change the disk, syncs included.
func (m *FS) Ops() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ops
}

// OpenFiles counts the files that are open.
func (m *FS) OpenFiles() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open
}

// FreeBytes is what the limit leaves, if there is one.
func (m *FS) FreeBytes() (free int64, limited bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.limit-m.used, 0), m.limit > 0
}

// Used is the size of all files together.
func (m *FS) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// SetLimit makes the disk full when its files add up to size. Zero means never.
func (m *FS) SetLimit(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.limit = size
}

// SetHook has hook called before each operation, such as "write", "sync" or
// "rename", with no lock held. If it returns an error, the operation fails.
func (m *FS) SetHook(hook func(op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// Kill ends the process: its files are closed and its locks released. Writes
// that were not synced stay visible, and stay at the mercy of a later Crash.
func (m *FS) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

func (m *FS) kill() {
	m.boot++
	m.used, m.unnamed = m.used-m.unnamed, 0
	m.open, m.fuse, m.stopped = 0, -1, false
}

// Crash cuts the power, and starts the machine again. What was synced is kept,
// with a random part of what was not: now and then all of it, or none.
func (m *FS) Crash(rng Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
	for _, n := range m.written {
		m.tear(n, rng)
	}
	for _, r := range slices.Backward(m.renames) {
		for _, e := range r {
			e.put(e.before)
		}
	}
	odds := rng.IntN(5)
	var lost nameSet
	for _, r := range m.renames {
		if lost.overlaps(r) || rng.IntN(4) < odds {
			lost.add(r)
			continue
		}
		for _, e := range r {
			e.put(e.after)
		}
	}
	m.syncAll()
	m.recount()
}

// tear takes back a random part of a file's unsynced changes.
func (m *FS) tear(n *node, rng Rand) {
	if len(n.undo) == 0 {
		return
	}
	odds := rng.IntN(5) // in 4, that a change is damaged
	switch {
	case odds == 4:
		m.resize(n, n.undo[0].size)
	case rng.IntN(4) < odds:
		a, b := n.undo[rng.IntN(len(n.undo))].size, len(n.data)
		if a < b {
			a += rng.IntN(2) * rng.IntN(b-a)
		}
		m.resize(n, a)
	}
	for _, u := range slices.Backward(n.undo) {
		if rng.IntN(4) >= odds {
			continue
		}
		from, end := 0, u.length
		if odds < 4 {
			from = rng.IntN(2) * rng.IntN(end+1)
			end -= rng.IntN(2) * rng.IntN(end-from+1)
		}
		u.restore(n.data, from, end)
	}
}

// visit calls f for every name at or below n, in order.
func visit(name string, n *node, f func(name string, n *node)) {
	f(name, n)
	for _, child := range slices.Sorted(maps.Keys(n.children)) {
		visit(path.Join(name, child), n.children[child], f)
	}
}

func (m *FS) recount() {
	m.used = 0
	visit("/", m.root, func(_ string, n *node) { n.links = 0 })
	visit("/", m.root, func(_ string, n *node) { m.link(n, +1) })
}

// Clone returns a snapshot of the disk as it looks now, all of it durable and
// with no fault set. Running on it later is running on a stale disk.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*node]*node{}
	var clone func(n *node) *node
	clone = func(n *node) *node {
		if copies[n] == nil {
			c := &node{id: n.id, links: n.links, data: bytes.Clone(n.data), children: maps.Clone(n.children),
				target: n.target, access: n.access, modified: n.modified, dated: n.dated}
			for name, child := range c.children {
				c.children[name] = clone(child)
			}
			copies[n] = c
		}
		return copies[n]
	}
	return &FS{root: clone(m.root), lastID: m.lastID, used: m.used - m.unnamed, boot: 1, fuse: -1}
}

// Files returns the path of every file, in order.
func (m *FS) Files() (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	visit("/", m.root, func(name string, n *node) {
		if n.children == nil {
			names = append(names, name)
		}
	})
	return names
}

// onFile acts on a file from outside the machine: no hook or fuse applies.
func (m *FS) onFile(name string, act func(n *node)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	e, err := m.existing(name)
	if err != nil {
		return err
	}
	if e.before.children != nil {
		return syscall.EISDIR
	}
	act(e.before)
	return nil
}

// ReadFile returns a copy of a file, even while the machine is stopped.
func (m *FS) ReadFile(name string) (data []byte, err error) {
	err = m.onFile(name, func(n *node) { data = bytes.Clone(n.data) })
	return data, err
}

// ID returns what Stat would call a file's ID, even while the machine is stopped.
func (m *FS) ID(name string) (id uint64) {
	_ = m.onFile(name, func(n *node) { id = n.id }) // no file has the ID 0
	return id
}

// Rot flips one random bit of a file, unless it is empty.
func (m *FS) Rot(name string, rng Rand) error {
	return m.onFile(name, func(n *node) {
		if len(n.data) > 0 {
			n.data[rng.IntN(len(n.data))] ^= 1 << rng.IntN(8)
		}
	})
}

// Truncate durably gives a file a new size.
func (m *FS) Truncate(name string, size int64) error {
	return m.onFile(name, func(n *node) {
		m.resize(n, int(size))
		n.undo = nil
	})
}
