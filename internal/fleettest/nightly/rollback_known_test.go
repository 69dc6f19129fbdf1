package nightly

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileStaysClosedThoughItsVersionIsDeletedBeforeTheRollbackIsSeen(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o644))
		k.release("B")
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o600))
		k.again(func() {
			k.turnTo("A")
			folders, _ := k.kept()
			k.Must(os.RemoveAll(folders[1]))
		})
		if k.modeOf("db") != 0o600 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}
