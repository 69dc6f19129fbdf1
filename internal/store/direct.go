package store

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"mete/internal/x"
)

// A directFile moves whole blocks past the page cache, and only a piece's ends through it.
type directFile struct {
	osFile
	direct *os.File
}

var aligned = sync.Pool{New: func() any {
	b, _ := unix.Mmap(-1, 0, 9<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return &b
}}

func (f directFile) WriteAt(b []byte, off int64) (int, error) {
	if len(b) < 128<<10 {
		return f.osFile.WriteAt(b, off)
	}
	head, tail := int(-off&4095), len(b)-int((off+int64(len(b)))&4095)
	buf := aligned.Get().(*[]byte)
	defer aligned.Put(buf)
	_, err1 := f.direct.WriteAt((*buf)[:copy(*buf, b[head:tail])], off+int64(head))
	_, err2 := f.osFile.WriteAt(b[:head], off)
	_, err3 := f.osFile.WriteAt(b[tail:], off+int64(tail))
	return len(b), errors.Join(err1, err2, err3)
}

func (f directFile) ReadAt(b []byte, off int64) (int, error) {
	if len(b) < 128<<10 || !x.DirectReads {
		return f.osFile.ReadAt(b, off)
	}
	head, tail := int(-off&4095), len(b)-int((off+int64(len(b)))&4095)
	buf := aligned.Get().(*[]byte)
	defer aligned.Put(buf)
	_, err1 := f.direct.ReadAt((*buf)[:tail-head], off+int64(head))
	copy(b[head:tail], *buf)
	_, err2 := f.osFile.ReadAt(b[:head], off)
	_, err3 := f.osFile.ReadAt(b[tail:], off+int64(tail))
	return len(b), errors.Join(err1, err2, err3)
}

func (f directFile) Close() error { return errors.Join(f.direct.Close(), f.osFile.Close()) }
