// Package tripwire tells whether another program has written to a file.
//
// For a file that this process leaves alone, its change time says so. For one that
// this process is still writing, that is no use, and the kernel must watch it. A
// watch ignores writes through a name that has since been removed, which is how
// this process keeps its own out of sight: see store.Options.AliasFrom.
//
// Any doubt counts as tripped. No wire notices a disk that rots, or a program that
// maps a watched file into its memory and never lets go.
package tripwire

import (
	"sync"

	"golang.org/x/sys/unix"
)

// Wires holds a wire for each of a list of files. Its methods may be called
// concurrently, but not for the same file.
type Wires struct {
	each []wire

	mu      sync.Mutex
	watcher watcher
}

type wire struct {
	laid  bool
	stamp Stamp
	watch int32 // 0 if there is none
}

// A Stamp is how a file stood at one instant.
type Stamp struct {
	Inode             uint64
	Size              int64
	Modified, Changed int64 // in nanoseconds
}

// StampOf reports false if there is nothing at path.
func StampOf(path string) (s Stamp, ok bool) {
	var st unix.Stat_t
	if unix.Lstat(path, &st) != nil {
		return s, false
	}
	return Stamp{st.Ino, st.Size, st.Mtim.Nano(), st.Ctim.Nano()}, true
}

// New returns wires for so many files. Until it is laid, each counts as tripped.
func New(files int) *Wires { return &Wires{each: make([]wire, files)} }

// Lay starts a file's wire afresh. If watch is set, it tries to add a watch that this process's own writes do not
// trip, and reports whether that worked.
func (w *Wires) Lay(file int, path string, watch bool) (watched bool) {
	old := w.each[file].watch
	var fresh wire
	fresh.stamp, fresh.laid = StampOf(path) // first, so that a file swapped in before the watch is noticed

	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.remove(old)
	if watch && fresh.laid && CanWatch(path) {
		fresh.watch = w.watcher.add(path)
	}
	w.each[file] = fresh
	return fresh.watch != 0
}

// Tripped reports whether the file at path may have been written or replaced since
// its wire was laid. With moved, this process has just renamed it or set its mode,
// and only a write that restored the modification time would be missed for that.
func (w *Wires) Tripped(file int, path string, moved bool) bool {
	wire := &w.each[file]
	now, ok := StampOf(path)
	if !ok || !wire.laid || now.Inode != wire.stamp.Inode {
		return true
	}
	if wire.watch != 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		return !w.watcher.quiet(wire.watch)
	}
	if moved {
		wire.stamp.Changed = now.Changed
	}
	return now != wire.stamp
}

// Close ends the watches.
func (w *Wires) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.close()
}
