// Package scratch makes files that have no name, and so go when they are closed.
package scratch

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

var offered sync.Map // of pointers to folders' names

// Offer adds a folder of this process's to Folders, until withdraw is called.
func Offer(folder string) (withdraw func()) {
	offered.Store(&folder, nil)
	return func() { offered.Delete(&folder) }
}

// Folders lists those to try: the system's, and then any that stand in for it while it is missing or full.
func Folders() []string {
	folders := []string{""}
	for folder := range offered.Range {
		folders = append(folders, *folder.(*string))
	}
	return folders
}

// File makes one in a folder, which must not be a symbolic link. The folder "" is the system's.
func File(folder string) (*os.File, error) {
	flags := unix.O_DIRECTORY | unix.O_NOFOLLOW
	if folder == "" {
		folder, flags = os.TempDir(), unix.O_DIRECTORY
	}
	dir, err := os.OpenFile(folder, flags, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	name := "scratch-" + rand.Text() + ".tmp" // by which the store knows one that a kill has left
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "create a file in", Path: folder, Err: err}
	}
	f := os.NewFile(uintptr(fd), filepath.Join(folder, name))
	if err := unix.Unlinkat(int(dir.Fd()), name, 0); err != nil {
		f.Close()
		return nil, &os.PathError{Op: "remove", Path: f.Name(), Err: err}
	}
	return f, nil
}
