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
	out     string // whose state folder is on the same disk
	failure atomic.Pointer[error]
}

// OpenSaved opens a file of the job whose state is beside out. It must be closed exactly once, after the last read.
func OpenSaved(out, name string) (*SavedFile, error) {
	f, err := disk.OpenBriefly(disk.OS, name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return &SavedFile{Brief: f, fs: disk.OS, out: out}, nil
}

// OpenSavedLater is OpenSaved for a file that has this info, and may well not be read at all.
// If it is this user's own to read, it is opened only by the first read.
func OpenSavedLater(out, name string, info disk.Info) (*SavedFile, error) {
	if info.Owner != user || info.Perm&disk.OwnerRead == 0 {
		return OpenSaved(out, name)
	}
	return &SavedFile{Brief: &lazyFile{name: name}, fs: disk.OS, out: out}, nil
}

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
	for range 2 {
		if n, err = f.Brief.ReadAt(buf, offset); err == nil || err == io.EOF {
			return n, err
		}
		if !disk.Damaged(err) || !(home{fs: f.fs, out: f.out}).answers() {
			f.failure.Store(&err)
			break
		}
	}
	return n, err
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
