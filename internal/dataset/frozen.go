package dataset

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"unsafe"
	"weak"

	"golang.org/x/sys/unix"
)

// A File has five pointers, and each garbage collection would follow them all. With half a million files in 256 MiB, that
// was most of a night's processor time. So a list that will not change again is frozen: it moves to memory that
// the collector does not look into, and a short list of the arenas that hold its strings keeps those alive instead.
//
// A frozen list is an ordinary slice to read, copy from and drop. But a string that is stored in it
// would be freed, so it must never be written to. The full-size tests check that; see frozen_guard.go.

// Freeze moves files to a frozen list, which has no spare room. The caller must not use the old one again.
// A short list is not worth that, and may come back as it is.
func Freeze(files []File) []File {
	if len(files) < leastShared {
		return writeProtected(files)
	}
	f := NewFreezer(len(files))
	const atOnce = 1 << 14
	for first := 0; first < len(files); first += atOnce {
		part := files[first:min(first+atOnce, len(files))]
		f.Put(first, part)
		vacate(part)
	}
	return f.Files()
}

// vacate clears part of a list, and gives its memory back to the system without waiting for the collector.
func vacate(files []File) {
	clear(files)
	memory, page := bytesOf(files), uintptr(unix.Getpagesize())
	memory = memory[min(-uintptr(unsafe.Pointer(&memory[0]))%page, uintptr(len(memory))):]
	_ = unix.Madvise(memory[:uintptr(len(memory))/page*page], unix.MADV_DONTNEED) // they read as zeros either way
}

func bytesOf(files []File) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(files))), uintptr(len(files))*unsafe.Sizeof(File{}))
}

// A Freezer builds a frozen list from parts.
type Freezer struct {
	files []File
	roots *roots // nil if the list is too short to be frozen
}

// roots keep alive the strings of a frozen list.
type roots struct {
	sync.Mutex
	arenas map[*byte]bool
	others []*byte
}

// NewFreezer returns a Freezer of so many files.
func NewFreezer(count int) *Freezer {
	if count < leastShared {
		return &Freezer{files: make([]File, count)}
	}
	freeGarbageFor(count)
	words := make([]uint64, uintptr(count)*unsafe.Sizeof(File{})/8+1)
	f := &Freezer{unsafe.Slice((*File)(unsafe.Pointer(&words[0])), count), &roots{arenas: map[*byte]bool{}}}
	runtime.AddCleanup(&words[0], func(*roots) {}, f.roots) // the runtime holds on to roots for as long as any part of the list is in use
	return f
}

// Put copies files into the list, from one place on. Calls may overlap.
func (f *Freezer) Put(first int, files []File) {
	if f.roots != nil {
		f.roots.add(files)
	}
	copy(f.files[first:], files)
}

// Files returns the list.
func (f *Freezer) Files() []File { return f.files }

func (r *roots) add(files []File) {
	known := liveArenas()
	used, last := make([]bool, len(known)), 0
	var others []*byte
	for i := range files {
		for _, text := range files[i].texts() {
			start := unsafe.StringData(*text)
			if *text == "" || last < len(known) && used[last] && known[last].compare(start) == 0 {
				continue
			} else if at, found := slices.BinarySearchFunc(known, start, liveArena.compare); found {
				used[at], last = true, at
			} else {
				others = append(others, start)
			}
		}
	}
	r.Lock()
	defer r.Unlock()
	r.others = append(r.others, others...)
	for at, a := range known {
		if used[at] {
			r.arenas[a.start] = true
		}
	}
}

// arenas has those of all Collectors. It keeps none of them alive.
var arenas struct {
	sync.Mutex
	all []weakArena
}

type weakArena struct {
	start weak.Pointer[byte]
	size  uintptr
}

// newArena returns an empty buffer for strings that a frozen list can keep alive as one.
func newArena(size int) []byte {
	arena := make([]byte, 0, size)
	if size < arenaBytes {
		return arena // it is a short list's
	}
	arenas.Lock()
	defer arenas.Unlock()
	if len(arenas.all) == cap(arenas.all) {
		arenas.all = slices.DeleteFunc(arenas.all, func(a weakArena) bool { return a.start.Value() == nil })
		arenas.all = slices.Grow(arenas.all, len(arenas.all))
	}
	arenas.all = append(arenas.all, weakArena{weak.Make(unsafe.SliceData(arena)), uintptr(size)})
	return arena
}

type liveArena struct {
	start *byte
	size  uintptr
}

// liveArenas returns the arenas that are still in use, in order of address.
func liveArenas() []liveArena {
	arenas.Lock()
	live := make([]liveArena, 0, len(arenas.all))
	for _, a := range arenas.all {
		if start := a.start.Value(); start != nil {
			live = append(live, liveArena{start, a.size})
		}
	}
	arenas.Unlock()
	slices.SortFunc(live, func(a, b liveArena) int { return a.compare(b.start) })
	return live
}

// compare returns 0 if the arena holds a byte, and otherwise says on which side of that the arena lies.
func (a liveArena) compare(b *byte) int {
	start, address := uintptr(unsafe.Pointer(a.start)), uintptr(unsafe.Pointer(b))
	if address-start < a.size {
		return 0
	}
	return cmp.Compare(start, address)
}
