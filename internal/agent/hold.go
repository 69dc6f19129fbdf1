package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/repo"
)

// A job holds a version with a shared flock on the version's folder, or on the version itself if that is one file.
// The lock needs only leave to read, and ends with the job. The agent takes the same lock exclusively for as long
// as it removes a version. So whoever has the shared lock, and finds the version still at its path, will keep it.

// errHeld says that another process has locked a version.
var errHeld = errors.New("a job holds it")

// tryLock opens a version and locks it without waiting.
func tryLock(path string, flag, how int) (*os.File, error) {
	f, err := os.OpenFile(path, flag|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB); err == nil {
		return f, nil
	}
	f.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errHeld
	}
	return nil, &fs.PathError{Op: "flock", Path: path, Err: err}
}

// unlock also unlocks the file for the children that have inherited it.
func unlock(f *os.File) {
	_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN)
	f.Close()
}

// excludeJobs keeps jobs from taking a hold on v until release is called, or returns errHeld.
func (s *versions) excludeJobs(v version) (release func(), err error) {
	f, err := tryLock(s.path(v), os.O_RDONLY, syscall.LOCK_EX)
	if errors.Is(err, syscall.EBADF) { // NFS gives an exclusive lock on a file only to a writer
		f, err = tryLock(s.path(v), os.O_WRONLY, syscall.LOCK_EX)
	}
	switch {
	case err == nil:
		return func() { unlock(f) }, nil
	case disk.Missing(err), errors.Is(err, syscall.ELOOP), errors.Is(err, syscall.ENOLCK), errors.Is(err, errors.ErrUnsupported):
		return func() {}, nil // nobody else can lock it either
	case errors.Is(err, fs.ErrPermission): // a version that its own agent may not open would otherwise stay for ever
		return func() {}, nil
	}
	return nil, err
}

// held reports whether a job holds v at this moment.
func (s *versions) held(v version) bool {
	release, err := s.excludeJobs(v)
	if err == nil {
		release()
	}
	return errors.Is(err, errHeld)
}

// PathVariable gives the version's path to a command that holds it.
const PathVariable = "METE_PATH"

// Variables are those that mete sets for the commands that it runs. They are no settings.
var Variables = []string{PathVariable, previousVariable, changedVariable}

// A Hold keeps one of an agent's versions from being pruned. It lasts until it is released, or until every process that has File open has ended.
type Hold struct {
	Path string // of the version; absolute, and not by way of Current
	File *os.File
}

// Release ends the hold.
func (h Hold) Release() { unlock(h.File) }

// TakeHold holds a version in an agent's folder: that with the given name, or the one in use if the name is Current.
// It writes nothing, and the agent need not be running.
func TakeHold(ctx context.Context, dir, name string) (Hold, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return Hold{}, err
	}
	for vanished := ""; ; {
		path, err := locate(dir, name)
		if err != nil {
			return Hold{}, err
		}
		f, err := tryLock(path, os.O_RDONLY, syscall.LOCK_SH)
		switch {
		case err == nil && isAt(f, path):
			return Hold{path, f}, nil
		case err == nil: // it was pruned between the open and the lock
			unlock(f)
		case disk.Missing(err) && path != vanished: // the link may have moved on since it was read
			vanished = path
		case disk.Missing(err):
			return Hold{}, fmt.Errorf("this node does not have %s in %s", name, dir)
		case !errors.Is(err, errHeld):
			return Hold{}, err
		case backoff.Sleep(ctx, 20*time.Millisecond) != nil: // the agent is looking for holds, or is removing the version
			return Hold{}, fmt.Errorf("%s is locked exclusively: %w", path, ctx.Err())
		}
	}
}

// locate returns the path that a name stands for, whether or not anything is there.
func locate(dir, name string) (string, error) {
	link := filepath.Join(dir, Current)
	if _, err := os.Readlink(link); disk.Missing(err) && name == Current || errors.Is(err, syscall.EINVAL) {
		return "", fmt.Errorf("%s has no link %q; give the --out of an agent that has finished a sync", dir, Current)
	} else if err != nil && !disk.Missing(err) {
		return "", err
	}
	if name == Current {
		return realPath(link, maxLinks), nil
	}
	path := filepath.Join(dir, releasesDir, name)
	if repo.CheckName(name) != nil {
		return "", fmt.Errorf("this node does not have %q in %s", name, dir)
	} else if versionNamed(name).String() == name && gone(path) {
		path = filepath.Join(dir, versionsDir, name)
	}
	if path = realPath(path, maxLinks); !gone(markOf(path)) {
		return "", fmt.Errorf("%s in %s is not ready, since it has not passed the agent's --prepare", name, dir)
	}
	return path, nil
}

func isAt(f *os.File, path string) bool {
	opened, err1 := f.Stat()
	named, err2 := os.Stat(path)
	return err1 == nil && err2 == nil && os.SameFile(opened, named)
}
