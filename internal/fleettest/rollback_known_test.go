package fleettest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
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
		var broken error
		if k.modeOf("db") != 0o600 {
			broken = fmt.Errorf("it has mode %v", k.modeOf("db"))
		}
		knownbug.Expect(k.T, "deleted-version-loses-chmod", broken)
	})
}

// rsync passes over the files that are unchanged, so all that it brings back of such a backup is the link.
func TestABackupThatIsRestoredInPlaceIsNoRollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		backup := filepath.Join(k.Dir, "backup")
		target, err := os.Readlink(k.link())
		k.Must(errors.Join(err, os.Symlink(target, backup)))
		k.release("B")
		var broken error
		if k.again(func() { k.Must(os.Rename(backup, k.link())) }); k.shown() != "B" {
			broken = fmt.Errorf("it shows %q", k.shown())
		}
		knownbug.Expect(k.T, "backup-passes-for-rollback", broken)
	})
}
