package state

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/disk"
)

// The name of the lock says which format the state folder has, so that no release changes a state that it cannot read.
// Every release takes the lock before it changes anything. Releases up to a45b5564 open "lock" as a file, and stop
// because it is now a folder. A later format gets another name in that folder, and this release then stops.

const formatPrefix = "format-"

// ErrLaterFormat means that a later release of mete has converted a state folder.
var ErrLaterFormat = errors.New("was written by a later release of mete; run that release, or choose another output")

// takeLock locks LockFile, after putting the folder for it in place of an earlier release's lock.
func (s Folder) takeLock() (io.Closer, error) {
	folder := s.Path(lockFolder)
	info, exists, err := disk.Stat(s.FS, folder)
	if err != nil {
		return nil, err
	}
	if exists && !info.Type.IsDir() {
		earlier, err := s.FS.Lock(folder)
		if err != nil {
			return nil, s.lockedIfChanged(info, err)
		}
		defer earlier.Close()
		if err := s.FS.Remove(folder); err != nil {
			return nil, s.lockedIfChanged(info, err)
		}
	}
	if !info.Type.IsDir() {
		if err := s.FS.Mkdir(folder); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		if err := s.FS.SyncDir(s.Dir); err != nil {
			return nil, disk.Fatal(err)
		}
	}
	if err := s.CheckFormat(); err != nil {
		return nil, err
	}
	return s.FS.Lock(s.Path(LockFile))
}

// lockedIfChanged returns disk.ErrLocked in place of an error that came of another process replacing the earlier lock first.
func (s Folder) lockedIfChanged(earlier disk.Info, err error) error {
	if now, _, _ := disk.Stat(s.FS, s.Path(lockFolder)); now.ID != earlier.ID || now.Type != earlier.Type {
		return disk.ErrLocked
	}
	return err
}

// CheckFormat returns an error that wraps ErrLaterFormat if this release cannot read the folder. It changes nothing.
func (s Folder) CheckFormat() error {
	names, _ := s.FS.ReadDir(s.Path(lockFolder)) // an earlier release's lock is no folder
	if slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, formatPrefix) && name != filepath.Base(string(LockFile))
	}) {
		return fmt.Errorf("%s %w", s.Dir, ErrLaterFormat)
	}
	return nil
}
