package disk

import (
	"cmp"
	"io"
	"unsafe"
)

// Block is what a disk reads, or fails to read, as one.
const Block = 4096

// StoredBuffer returns a buffer in which ReadStored can fit so many bytes.
func StoredBuffer(size int) []byte {
	buf := make([]byte, size+3*Block)
	return buf[-uintptr(unsafe.Pointer(&buf[0]))%Block:][:size+2*Block]
}

// ReadStored returns a range of any file as the disk itself has it, in a StoredBuffer. It fails with io.EOF if the file is short.
func ReadStored(fsys FS, name string, offset int64, size int, buf []byte) ([]byte, error) {
	start := offset / Block * Block
	need := int(offset-start) + size
	n, err := fsys.ReadStored(name, buf[:(need+Block-1)/Block*Block], start)
	if n < need {
		return nil, cmp.Or(err, io.EOF)
	}
	return buf[offset-start : need], nil
}
