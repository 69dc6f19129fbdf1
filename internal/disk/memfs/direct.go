package memfs

import (
	"syscall"

	"mete/internal/disk"
)

// DirectBlock is small and odd, so that the tiny pieces of tests have whole blocks, and share the ones at their edges.
const DirectBlock = 24

// A directFile refuses what is not aligned, as a real disk does.
type directFile struct{ *file }

// Direct implements disk.Director for any file, so that tests take the path that bulk data takes on a real disk.
func (f *file) Direct(bool) *disk.Direct {
	return &disk.Direct{File: directFile{f}, Block: DirectBlock}
}

func aligned(buf []byte, offset int64) bool {
	return len(buf)%DirectBlock == 0 && offset%DirectBlock == 0
}

func (f directFile) ReadAt(buf []byte, offset int64) (int, error) {
	if !aligned(buf, offset) {
		return 0, syscall.EINVAL
	}
	return f.file.ReadAt(buf, offset)
}

func (f directFile) WriteAt(data []byte, offset int64) (int, error) {
	if !aligned(data, offset) {
		return 0, syscall.EINVAL
	}
	return f.file.WriteAt(data, offset)
}

// Close leaves the file open. The two descriptors count as one.
func (directFile) Close() error { return nil }
