package store

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"mete/internal/disk"
	"mete/internal/state"
)

// A SavedFile is read to take over its bytes. It tells a block that is lost from a disk that is out of
// service. Reads of both fail alike, but only the first may be passed over: the vault bills for what is.
type SavedFile struct {
	disk.Brief
	fs      disk.FS
	name    string // if it is known, a read that fails is tried again past the page cache
	out     string // whose state folder is on the same disk
	failure atomic.Pointer[error]
}

// OpenSaved opens a file of the job whose state is beside out. It must be closed exactly once, after the last read.
func OpenSaved(out, name string) (*SavedFile, error) {
	f, err := disk.OpenBriefly(disk.OS, name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return &SavedFile{Brief: f, fs: disk.OS, name: name, out: out}, nil
}

// OpenSavedLater is OpenSaved for a file that has this info, and may well not be read at all.
// If it is this user's own to read, it is opened only by the first read.
func OpenSavedLater(out, name string, info disk.Info) (*SavedFile, error) {
	if !OwnToRead(info) {
		return OpenSaved(out, name)
	}
	return &SavedFile{Brief: &lazyFile{name: name}, fs: disk.OS, name: name, out: out}, nil
}

// OwnToRead reports whether a file is this user's, who may read it.
func OwnToRead(info disk.Info) bool { return info.Owner == user && info.Perm&disk.OwnerRead != 0 }

var user = os.Geteuid()

// A lazyFile is only for reading.
type lazyFile struct {
	disk.Brief
	name string
	once sync.Once
	err  error
}

func (f *lazyFile) ReadAt(buf []byte, offset int64) (int, error) {
	if f.once.Do(func() { f.Brief, f.err = disk.OpenBriefly(disk.OS, f.name, os.O_RDONLY) }); f.err != nil {
		return 0, f.err
	}
	return f.Brief.ReadAt(buf, offset)
}

func (f *lazyFile) Close() error {
	if f.Brief == nil {
		return nil
	}
	return f.Brief.Close()
}

// ReadAt takes a block for lost if it fails twice, and the disk answers another read after each time.
func (f *SavedFile) ReadAt(buf []byte, offset int64) (n int, err error) {
	if err := f.Outage(); err != nil {
		return 0, err
	}
	for _, read := range []func([]byte, int64) (int, error){f.Brief.ReadAt, f.readStored} {
		if n, err = read(buf, offset); err == nil || err == io.EOF {
			return n, err
		}
		if !disk.Damaged(err) || !(home{fs: f.fs, out: f.out}).answers() {
			f.failure.Store(&err)
			break
		}
	}
	return n, err
}

// readStored reads past the page cache, where one bad block makes its sound neighbours fail too.
func (f *SavedFile) readStored(buf []byte, offset int64) (int, error) {
	if f.name == "" {
		return f.Brief.ReadAt(buf, offset)
	}
	data, err := disk.ReadStored(f.fs, f.name, offset, len(buf), disk.StoredBuffer(len(buf)))
	return copy(buf, data), err
}

// ReadAround is ReadAt, but goes on behind damage. It puts zeros in place of each block that is
// unreadable or past the file's end, and tells lost. Its only error is an Outage.
func (f *SavedFile) ReadAround(buf []byte, offset int64, lost func(from, to int64)) error {
	n, err := f.ReadAt(buf, offset)
	for n < len(buf) && f.Outage() == nil {
		at, part, got := offset+int64(n), buf[n:], 0
		if err != io.EOF {
			part = part[:min(len(part), disk.Block-int(at%disk.Block))]
			got, _ = f.ReadAt(part, at)
		}
		if n += len(part); got < len(part) && f.Outage() == nil {
			clear(part[got:])
			lost(at+int64(got), offset+int64(n))
		}
	}
	return f.Outage()
}

// Outage returns the error, if a read has had one, that said nothing of the file's bytes.
func (f *SavedFile) Outage() error {
	if err := f.failure.Load(); err != nil {
		return fmt.Errorf("can't read what is saved, which is kept for the next try: %w", *err)
	}
	return nil
}

// answers reads a little of the job's memo from the disk itself.
func (h home) answers() bool {
	_, err := h.fs.ReadStored(state.Job.In(state.Dir(h.out)), disk.StoredBuffer(0)[:disk.Block], 0)
	return err == nil
}
