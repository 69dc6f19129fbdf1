package state

import (
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk"
)

func TestALockEndsThoughAStartingChildHasItsFile(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	lock, err := Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	inherited, err := syscall.Dup(int(disk.LockFile(lock.(*heldLock).file).Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(inherited)
	if lock.Close(); InUse(out) {
		t.Error("the output is still locked")
	}
}
