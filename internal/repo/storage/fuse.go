package storage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
)

// swapAlone ends a Swap on FUSE, where no writer may make another's rename fail. If the target of a rename is open, libfuse hides it
// before it finds that the source is gone, and then deletes it. So the version's one claim is a lock, which no other writer breaks.
//
// The winner's claim stays until the next version has been replaced, to stop a writer whose mount still shows the old bytes.
func (f *Folder) swapAlone(ctx context.Context, key, version, staged, claim string) error {
	if err := f.link(staged, claim); errors.Is(err, ErrCondition) {
		return fmt.Errorf("%w: another command is writing %s; if none is running, one was killed, so delete %s", err, key, claim)
	} else if err != nil {
		return lostRace(err)
	}
	folder := path.Dir(claim)
	names, _ := f.fsys.ReadDir(folder)
	_, now, err := f.Read(ctx, key)
	if err == nil && now == version {
		err = f.fsys.Rename(staged, f.path(key))
	} else if err == nil || errors.Is(err, ErrAbsent) {
		err = ErrCondition
	}
	if err != nil {
		_ = f.fsys.Remove(claim) // or else the next command names it
		return err
	}
	for _, name := range names { // it has nothing of a later version
		if strings.HasPrefix(name, path.Base(key)+".") && tempName.MatchString(name) && name != path.Base(claim) {
			_ = f.fsys.Remove(path.Join(folder, name))
		}
	}
	return f.fsys.SyncDir(folder)
}

// onFUSE reports whether a folder lies, or would lie, on a FUSE file system.
func onFUSE(folder string) bool {
	fuse, err := isFUSE(folder)
	if parent := path.Dir(folder); err != nil && parent != folder {
		return onFUSE(parent)
	}
	return fuse
}
