package seal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAChangeBehindALinkIsNoticed(t *testing.T) {
	tree, outside := t.TempDir(), t.TempDir()
	file := filepath.Join(outside, "a")
	if err := errors.Join(os.WriteFile(file, []byte("old"), 0o644), os.Symlink(outside, filepath.Join(tree, "link"))); err != nil {
		t.Fatal(err)
	}
	f, err := Scan(tree, ScanOptions{CopyUnsafeLinks: true})
	if err == nil {
		_, _, err = f.OfflineNotes()
	}
	if err = errors.Join(err, os.WriteFile(file, []byte("newer"), 0o644)); err != nil {
		t.Fatal(err)
	}
	if changed, err := f.Changed(); !changed || err != nil {
		t.Errorf("changed: %t, with the error %v", changed, err)
	}
}
