// Package disk is mete's way to the file system. It follows no symbolic link, says what is durable when,
// reads past the page cache, and handles permissions. Package memfs has an FS in memory that can lose power.
package disk

import (
	"io"
	"io/fs"
)

// An FS is the part of a filesystem that mete needs. No method but Resolve
// and SyncDir follows a symbolic link in any part of a name: what lies beyond
// one is missing. A change to a folder is durable only after SyncDir, and a
// change to a file only after Sync.
type FS interface {
	// Resolve returns an absolute name with its symbolic links followed, as far as it exists.
	Resolve(name string) (string, error)
	// OpenFile takes os.O_RDONLY, or os.O_RDWR with O_CREATE, O_EXCL and OwnerOnly.
	OpenFile(name string, flag int) (File, error)
	// ReadStored reads past the page cache, until buf is full or the file ends. The
	// offset, and buf's address and length, are multiples of 4096.
	ReadStored(name string, buf []byte, offset int64) (int, error)
	// Pinned reports whether ReadStored would be answered from the page cache all the same.
	Pinned(name string) bool
	// HidesWrites reports whether a file in a folder can be written to and keep its size and all its times.
	HidesWrites(dir string) bool
	Stat(name string) (Info, error)
	// ReadDir returns the names in a folder, sorted.
	ReadDir(name string) ([]string, error)
	Mkdir(name string) error
	// Private makes a folder that only this user can enter. If the name is
	// taken, it fails with ErrForeign unless that is a folder of this user's.
	Private(name string) error
	Symlink(target, name string) error
	// Remove removes a file or an empty folder.
	Remove(name string) error
	// Rename replaces a file at to, and Move replaces nothing.
	Rename(from, to string) error
	Move(from, to string) error
	// Exchange swaps two names atomically, or returns errors.ErrUnsupported.
	Exchange(a, b string) error
	Link(from, to string) error
	Access(name string) (Access, error)
	// SetAccess keeps the owner if this user may not give files away. If it
	// must keep the group too, that group gets no access. It makes no file setuid or setgid.
	SetAccess(name string, a Access) error
	// SetTime sets the modification time of a file, a folder or a link itself, in nanoseconds.
	SetTime(name string, modified int64) error
	// Unprotect lets the owner write to a read-only folder, wherever that is
	// moved, until restore is called. It does nothing to anything else.
	Unprotect(name string) (restore func())
	// SyncDir makes durable a folder's names, or the Access and time of a folder or file.
	SyncDir(name string) error
	// Lock creates and locks a file until it is closed or the process ends.
	// It returns ErrLocked if someone else holds the lock.
	Lock(name string) (io.Closer, error)
}

// OwnerOnly has OpenFile create a file that no other user can open.
const OwnerOnly = 1 << 30

// A File is an open file of an FS.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size is that of this file, whatever has become of its name.
	Size() (int64, error)
	Truncate(size int64) error
	// Reserve grows the file to size, and fails if the disk has no room for it.
	Reserve(size int64) error
	// Clone fills an empty file with another's bytes, which the two share until
	// either is written. Many filesystems can't.
	Clone(from File) error
	Sync() error
	// SyncAll makes every file and folder on this file's disk durable, or
	// returns errors.ErrUnsupported.
	SyncAll() error
	// Advise passes a hint about a range of the file to the page cache.
	Advise(advice Advice, offset, length int64)
}

// Advice is a hint to the page cache. It never changes what a file holds.
type Advice int

const (
	NoReadAhead Advice = iota // reads are scattered
	WriteBack                 // start writing the range to disk now
	Evict                     // the range won't be needed soon
)

// Info describes a file, a folder or a symbolic link.
type Info struct {
	Type         fs.FileMode // the type bits alone: 0 for a regular file
	Perm         fs.FileMode // as chmod takes it in octal, so 0o2000 is setgid
	Owner, Group int
	Size         int64
	Modified     int64  // in nanoseconds
	Changed      int64  // likewise. A write, link, rename or chmod moves it, and no call sets it back
	Born         int64  // likewise; 0 if the disk does not say
	ID           uint64 // survives a rename
	Links        int
	Link         string // a symbolic link's target
	Mount        bool   // something is mounted here

	lacksDirect bool // the kernel says that this file has no direct reads
}

// MayBePinned reports false if FS.Pinned would, for a caller who has just called Stat.
func MayBePinned(fsys FS, info Info) bool {
	_, real := fsys.(osFS)
	return !real || info.lacksDirect
}
