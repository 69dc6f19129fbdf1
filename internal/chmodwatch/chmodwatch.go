// Package chmodwatch notes the access of a file or folder as soon as that changes, so that the change is known even if the entry is then deleted.
//
// The kernel says only that something has changed. An entry that is deleted in the instant before the watch can look at it leaves no note.
// Nor does a change that another machine makes on a network's disk, or one on macOS.
package chmodwatch

import (
	"iter"
	"maps"
	"sync"

	"mete/internal/disk"
)

// A Glimpse is an entry as it stood just after a change.
type Glimpse struct {
	ID     uint64
	Born   int64
	Access disk.Access

	serial uint64
}

// mostGlimpses bounds the memory that a recursive command can take.
const mostGlimpses = 100_000

// mu guards every Watch, and the kernel's queue, which they share.
var mu sync.Mutex

// A Watch covers the entries of some folders below a top. Its methods may be called concurrently, and a nil Watch sees nothing.
type Watch struct {
	top      string
	glimpses map[string]Glimpse
	serial   uint64 // counts the changes
	missed   uint64 // the serial of the last change that left no glimpse for lack of room
	known    uint64 // the serial up to which the changes have been dealt with
}

// New returns a watch that covers nothing yet.
func New(top string) *Watch { return &Watch{top: top, glimpses: map[string]Glimpse{}} }

// Top returns the path that New was given.
func (w *Watch) Top() string { return w.top }

// Cover adds folders, by their names below the top. It fails if the kernel has no room for them all, and then keeps those that fit.
func (w *Watch) Cover(folders iter.Seq[string]) error {
	for name := range folders {
		mu.Lock()
		err := add(w, name)
		mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// Close ends the watch.
func (w *Watch) Close() {
	mu.Lock()
	defer mu.Unlock()
	remove(w)
}

// News says what has changed since the last Forget.
type News struct {
	// Any says that something has, and Partial that some of it has no glimpse.
	Any, Partial bool
	serial       uint64
}

// News takes in all that has happened so far.
func (w *Watch) News() News {
	if w == nil {
		return News{}
	}
	mu.Lock()
	defer mu.Unlock()
	drain()
	return News{w.serial > w.known, w.missed > w.known, w.serial}
}

// Forget drops the glimpses that are no later than some news.
func (w *Watch) Forget(n News) {
	mu.Lock()
	defer mu.Unlock()
	later := map[string]Glimpse{}
	maps.DeleteFunc(w.glimpses, func(_ string, g Glimpse) bool { return g.serial <= n.serial })
	maps.Copy(later, w.glimpses) // a map never shrinks
	w.glimpses, w.known = later, n.serial
}

// Glimpses returns the latest glimpse of each entry that has one.
func (w *Watch) Glimpses() map[string]Glimpse {
	if w == nil {
		return nil
	}
	mu.Lock()
	defer mu.Unlock()
	drain()
	return maps.Clone(w.glimpses)
}

// miss notes that there have been changes to unknown entries. The caller holds mu.
func (w *Watch) miss() {
	w.serial++
	w.missed = w.serial
}

// look takes a glimpse of an entry. The caller holds mu.
func (w *Watch) look(name string) {
	if _, has := w.glimpses[name]; !has && len(w.glimpses) >= mostGlimpses {
		w.miss()
		return
	}
	info, found, _ := disk.StatIn(disk.OS, w.top, name)
	if !found || info.Type.Type() != 0 && !info.Type.IsDir() {
		return
	}
	if a, err := disk.AccessOf(disk.OS, disk.Join(w.top, name), info); err == nil {
		w.serial++
		w.glimpses[name] = Glimpse{info.ID, info.Born, a, w.serial}
	}
}
