package state

import (
	"os"

	"mete/internal/disk"
)

// RemoveIfUnused removes a state folder that holds nothing but the lock, which the caller has, and is about to close.
func RemoveIfUnused(out string) {
	if names, _ := os.ReadDir(Dir(out)); len(names) == 1 && At(disk.OS, out).CheckLock() == nil && os.Remove(LockFile.In(Dir(out))) == nil {
		_ = os.Remove(lockFolder.In(Dir(out)))
		_ = os.Remove(Dir(out)) // which fails if the next run has come
	}
}
