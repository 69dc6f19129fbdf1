package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"mete/internal/disk"
	"mete/internal/state"
)

// A job holds one of an agent's versions with a shared flock on the version's folder, or on the version itself if that is one file.
// The lock needs only leave to read, and ends with the job. Whoever removes a version, or sets its times, takes the same lock
// exclusively. So a job that has the shared lock, and finds the version still at its path, will keep it.
//
// A lock lies on an inode, and a repair gives a new one to a single file, or to a folder that was emptied.
// So the old inode keeps a name in the state folder while it is locked.

// heldPrefix begins such a name.
const heldPrefix = "held-"

// ErrHeld says that another process has locked a version.
var ErrHeld = errors.New("a job holds it")

// TryLock opens a version and locks it without waiting.
func TryLock(path string, flag, how int) (*os.File, error) {
	f, err := os.OpenFile(path, flag|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB); err == nil {
		return f, nil
	}
	f.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrHeld
	}
	return nil, &fs.PathError{Op: "flock", Path: path, Err: err}
}

// Unlock closes a locked file, and also unlocks it for the children that have inherited it.
func Unlock(f *os.File) {
	_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN)
	f.Close()
}

// ExcludeJobs keeps jobs from taking a hold on an output until release is called, or returns ErrHeld.
func ExcludeJobs(out string) (release func(), err error) {
	if release, err = exclude(out); err != nil {
		return nil, err
	} else if err = DropEndedHolds(out); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// exclude is ExcludeJobs for one inode.
func exclude(path string) (release func(), err error) {
	f, err := TryLock(path, os.O_RDONLY, syscall.LOCK_EX)
	if errors.Is(err, syscall.EBADF) { // NFS gives an exclusive lock on a file only to a writer
		f, err = TryLock(path, os.O_WRONLY, syscall.LOCK_EX)
	}
	switch {
	case err == nil:
		return func() { Unlock(f) }, nil
	case disk.Missing(err), errors.Is(err, syscall.ELOOP), errors.Is(err, syscall.ENOLCK), errors.Is(err, errors.ErrUnsupported):
		return func() {}, nil // nobody else can lock it either
	case errors.Is(err, fs.ErrPermission) && kernelListsLock(path):
		return nil, ErrHeld
	case errors.Is(err, fs.ErrPermission): // a version that its own agent may not open would otherwise stay for ever
		return func() {}, nil
	}
	return nil, err
}

// kernelListsLock reports whether Linux lists a flock on an inode with the number of path's. It needs no leave to open path.
func kernelListsLock(path string) bool {
	info, err := disk.OS.Stat(path)
	locks, _ := os.ReadFile("/proc/locks")
	for line := range strings.Lines(string(locks)) {
		if err == nil && strings.Contains(line, " FLOCK ") && strings.Contains(line, fmt.Sprintf(":%d ", info.ID)) {
			return true
		}
	}
	return false
}

// DropEndedHolds removes the former inodes of an output that no job holds any more. It returns ErrHeld if one remains.
func DropEndedHolds(out string) error {
	out = state.Located(out)
	dir := state.Dir(out)
	names, _ := disk.OS.ReadDir(dir) // a version whose state is lost must not stay for ever
	now, _ := disk.OS.Stat(out)
	var held error
	for _, name := range names {
		if !strings.HasPrefix(name, heldPrefix) || name == heldName(now) { // the latter is about to be replaced, and the lock on out covers it
			continue
		}
		if release, err := exclude(filepath.Join(dir, name)); err != nil {
			held = err
		} else {
			_ = disk.OS.Remove(filepath.Join(dir, name)) // or else the next call does
			release()
		}
	}
	return held
}

func heldName(info disk.Info) string { return fmt.Sprint(heldPrefix, info.ID) }

// isVersion reports whether the output is one of an agent's versions, which jobs may hold.
func (h home) isVersion() bool { return h.policy.Overrides != nil }

// keepingHolds runs replace, which puts another inode at a name in the output, so that no hold ends by that.
func (h home) keepingHolds(name string, replace func() error) error {
	if name != "" || !h.isVersion() {
		return replace()
	}
	old, exists, _ := disk.Stat(h.fs, h.out)
	if !exists || old.Type != 0 {
		return replace()
	}
	err := h.fs.Link(h.out, filepath.Join(h.dir, heldName(old)))
	if err == nil || errors.Is(err, fs.ErrExist) {
		if err = replace(); err != nil {
			if now, _ := h.fs.Stat(h.out); now.ID == old.ID {
				_ = h.fs.Remove(filepath.Join(h.dir, heldName(old))) // a file with a second name passes for shared
			}
		}
		_ = DropEndedHolds(h.out)
		return err
	}
	release, held := exclude(h.out)
	if held != nil {
		return fmt.Errorf("%s is not replaced while a job holds it, since the hold would end: %w", h.out, err)
	}
	defer release()
	return replace()
}

// keepIfHeld is for the empty folder that has been the output until a repair. It reports whether it has kept that for a job's sake.
func (h home) keepIfHeld(path string, info disk.Info) bool {
	if !h.isVersion() || h.reserved || !info.Type.IsDir() {
		return false
	}
	release, err := exclude(path)
	if err == nil {
		release()
	}
	return err != nil && h.fs.Move(path, filepath.Join(h.dir, heldName(info))) == nil
}

// unlessHeld runs change while no job holds the output, and skips it if one does.
func (h home) unlessHeld(change func() error) error {
	if !h.isVersion() {
		return change()
	}
	release, err := ExcludeJobs(h.out)
	if err != nil {
		return nil
	}
	defer release()
	return change()
}
