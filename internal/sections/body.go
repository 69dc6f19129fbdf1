package sections

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// A Body is the content of a section. It lies in a file, unless the disk has refused that: a full disk must not stop the sync that may make room.
type Body struct {
	size    int64
	file    disk.File // nil if it could not be made
	path    string
	memory  []byte // if not nil, it has the content in place of the file
	discard func() // removes a file that is not to outlast the Body
}

// Size is the length of the content.
func (b *Body) Size() int64 { return b.size }

// ReadAt may be called concurrently.
func (b *Body) ReadAt(p []byte, off int64) (int, error) {
	if !b.onDisk() {
		return bytes.NewReader(b.memory).ReadAt(p, off)
	}
	return io.NewSectionReader(b.file, 0, b.size).ReadAt(p, off)
}

// Bytes returns the content, or nil if the disk cannot read it.
func (b *Body) Bytes() []byte {
	if !b.onDisk() {
		return b.memory
	}
	content := make([]byte, b.size)
	if n, _ := b.ReadAt(content, 0); n < len(content) {
		return nil
	}
	return content
}

// Close frees the Body.
func (b *Body) Close() error {
	if b.discard != nil {
		b.discard()
	}
	if b.file != nil {
		return b.file.Close()
	}
	return nil
}

func (b *Body) onDisk() bool { return b.file != nil && b.memory == nil }

// write puts bytes at an offset, up to which the content has been written already.
func (b *Body) write(p []byte, off int64) {
	if b.onDisk() {
		if _, err := b.file.WriteAt(p, off); err == nil {
			return
		}
		b.memory = make([]byte, off, max(off, b.size))
		_, _ = b.file.ReadAt(b.memory, 0) // the section's hash judges the result
	}
	b.memory = append(b.memory[:off], p...)
}

// create opens a file on the shelf for writing. Closing the Body removes it, unless it has been kept.
func (s Shelf) create(name state.Name, flags int) *Body {
	b := &Body{path: s.folder.Path(name)}
	if file, err := s.folder.FS.OpenFile(b.path, os.O_RDWR|os.O_CREATE|flags); err == nil {
		b.file, b.discard = file, func() { _ = s.folder.FS.Remove(b.path) } // or else it is swept with its section
	}
	return b
}

// draft returns an empty Body that no other writer shares. A run that is about to take over an output may want the same section as the one that has it.
func (s Shelf) draft(id dataset.Hash) *Body {
	return s.create(Name(id)+state.Name("-"+rand.Text()[:8]+disk.TempSuffix), os.O_EXCL)
}

// received returns the paths of the files in which searches have received a part of a section.
func (s Shelf) received(id dataset.Hash) (paths []string) {
	names, _ := s.folder.FS.ReadDir(s.folder.Dir) // a part that is not found is received again
	for _, name := range names {
		if strings.HasPrefix(name, string(Name(id))+receivedInfix) {
			paths = append(paths, s.folder.Path(state.Name(name)))
		}
	}
	return paths
}

// dropParts removes what was bought or received of a section that is now kept whole.
func (s Shelf) dropParts(id dataset.Hash) {
	for _, path := range append(s.received(id), s.folder.Path(Name(id)+boughtSuffix)) {
		_ = s.folder.FS.Remove(path) // or else it is swept later
	}
}
