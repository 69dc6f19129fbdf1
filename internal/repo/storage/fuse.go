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
// It is an empty file, by which a writer that reaches the folder in another way knows it.
//
// The winner's claim stays until the next version has been replaced, to stop a writer whose mount still shows the old bytes.
func (f *Folder) swapAlone(ctx context.Context, key, version, staged, claim string) error {
	lock := strings.TrimSuffix(staged, ".tmp") + "-lock.tmp"
	defer f.fsys.Remove(lock)
	if err := f.write(ctx, lock, 0, nil); err != nil {
		return err
	} else if err := f.link(lock, claim); errors.Is(err, ErrCondition) {
		return lockedOut(key, claim)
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

func lockedOut(key, claim string) error {
	return fmt.Errorf("%w: another command is writing %s; if none is running, one was killed, so delete %s", ErrCondition, key, claim)
}
