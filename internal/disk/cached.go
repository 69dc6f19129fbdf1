package disk

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// This file checks and evicts what the page cache holds of a file. A file
// that has other names is left alone, since its pages may be in use under those.

// ErrCacheDiffers means that an ordinary read gives other bytes than the disk has, even after an eviction.
var ErrCacheDiffers = errors.New("the page cache has other bytes than the disk")

// CheckCached makes sure that an ordinary read at an offset would give the bytes that ReadStored gave. It evicts pages that differ.
func CheckCached(fsys FS, name string, offset int64, stored []byte) error {
	f, err := openCached(fsys, name)
	if f == nil {
		return err
	}
	defer f.Close()
	length := int64(len(stored))
	some, all := f.resident(offset, length)
	if !some {
		return nil
	} else if !all {
		defer f.evict(offset, length) // the comparison brings in the rest
	}
	if err = compare(f, offset, stored); err != nil {
		f.evict(offset, length)
		err = compare(f, offset, stored)
	}
	return err
}

// EvictFile drops the synced pages of a file from the page cache, if it can.
func EvictFile(fsys FS, name string, size int64) {
	if f, _ := openCached(fsys, name); f != nil {
		f.evict(0, size)
		f.Close()
	}
}

// compareBytes fit in the processor's cache.
const compareBytes = 64 << 10

var compareBuffers = sync.Pool{New: func() any { return new([compareBytes]byte) }}

func compare(f Brief, offset int64, stored []byte) error {
	buf := compareBuffers.Get().(*[compareBytes]byte)
	defer compareBuffers.Put(buf)
	for want := range slices.Chunk(stored, compareBytes) {
		if _, err := f.ReadAt(buf[:len(want)], offset); err != nil {
			return err
		} else if !bytes.Equal(buf[:len(want)], want) {
			return ErrCacheDiffers
		}
		offset += int64(len(want))
	}
	return nil
}

// A cachedFile is open for ordinary reads.
type cachedFile interface {
	Brief
	// resident reports whether the page cache may have some of a range, and whether it surely has all.
	resident(offset, length int64) (some, all bool)
	evict(offset, length int64)
}

// openCached returns nil for a file that has other names.
func openCached(fsys FS, name string) (cachedFile, error) {
	if o, real := fsys.(osFS); real {
		fd, err := o.unguarded().openRaw(name, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		var st unix.Stat_t
		if unix.Fstat(fd, &st) == nil && st.Nlink > 1 {
			return nil, unix.Close(fd)
		}
		return rawFile{fd: fd, name: name}, nil
	}
	if info, err := fsys.Stat(name); err != nil || info.Links > 1 {
		return nil, err
	}
	f, err := fsys.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return opaqueFile{f}, nil
}

// An opaqueFile cannot tell what is cached.
type opaqueFile struct{ File }

func (opaqueFile) resident(int64, int64) (some, all bool) { return true, false }

func (f opaqueFile) evict(offset, length int64) { f.Advise(Evict, offset, length) }
