package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/store"
)

// This file lets a job hold a version. Package store describes the lock, in held.go.

var errHeld = store.ErrHeld

// excludeJobs keeps jobs from taking a hold on v until release is called, or returns errHeld.
func (s *versions) excludeJobs(v version) (release func(), err error) {
	return store.ExcludeJobs(s.path(v))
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
func (h Hold) Release() { store.Unlock(h.File) }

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
		f, err := store.TryLock(path, os.O_RDONLY, syscall.LOCK_SH)
		switch {
		case err == nil && isAt(f, path):
			if err := checkView(path); err != nil {
				store.Unlock(f)
				return Hold{}, err
			}
			return Hold{path, f}, nil
		case err == nil: // it was pruned between the open and the lock
			store.Unlock(f)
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
	path := filepath.Join(dir, releasesDir, name)
	switch {
	case name == Current:
		path = link
	case repo.CheckName(name) != nil:
		return "", fmt.Errorf("this node does not have %q in %s", name, dir)
	case versionNamed(name).String() == name && gone(path):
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
