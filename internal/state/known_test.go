package state

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
)

func TestAStateFolderThatHasLostAllItsRecordsIsUsedAgain(t *testing.T) {
	folder, err := FolderOf(disk.OS, filepath.Join(t.TempDir(), "out"))
	if err == nil {
		err = errors.Join(folder.Create(), os.Mkdir(StagePath(folder.Out), 0o755))
	}
	if err != nil {
		t.Fatal(err)
	}
	if err = folder.Create(); err != nil && !errors.Is(err, disk.ErrForeign) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "lost-records-block-folder", err)
}
