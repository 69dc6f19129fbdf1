package agent

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mete/internal/store"
)

// An othersDisk has files, named "z", that this user may not link.
type othersDisk struct{ store.FS }

func (d othersDisk) Link(from, to string) error {
	if filepath.Base(from) == "z" {
		return syscall.EPERM
	}
	return d.FS.Link(from, to)
}

func TestAHandOnThatFailsLeavesACleanFolder(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	for _, name := range []string{"old/.built", "old/idx/a", "old/idx/z", "old/notes", "new/notes"} {
		if err == nil {
			err = os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755)
		}
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), nil, 0o644)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	err = linkAll(othersDisk{store.OS}, filepath.Join(dir, "old"), filepath.Join(dir, "new"), []string{"/.built", "/notes", "/idx"})
	if left, _ := store.OS.ReadDir(filepath.Join(dir, "new")); err == nil || !slices.Equal(left, []string{"notes"}) {
		t.Errorf("the error is %v, and the new folder holds %q", err, left)
	}
}
