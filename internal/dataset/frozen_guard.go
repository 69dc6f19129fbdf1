//go:build full

package dataset

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// guarded keeps alive copies of the protected lists, and so their strings.
var guarded sync.Map

// writeProtected is for the full-size tests. It moves a short list to memory that is never freed, and where
// a write ends the process. So the tests of small trees show any write that would spoil a long frozen list.
func writeProtected(files []File) []File {
	memory, err := unix.Mmap(-1, 0, len(bytesOf(files)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil { // as for an empty list
		return files
	}
	protected := unsafe.Slice((*File)(unsafe.Pointer(&memory[0])), len(files))
	copy(protected, files)
	guarded.Store(&slices.Clone(files)[0], nil)
	vacate(files)
	if err := unix.Mprotect(memory, unix.PROT_READ); err != nil {
		panic(err)
	}
	return protected
}
