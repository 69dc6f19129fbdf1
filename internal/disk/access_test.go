package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestNoFileIsMadeSetuidOrSetgid(t *testing.T) {
	folder := t.TempDir()
	file := filepath.Join(folder, "program")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct{ asked, want fs.FileMode }{file: {0o6755, 0o755}, folder: {0o2755, 0o2755}} {
		err := OS.SetAccess(name, Access{Perm: c.asked, Owner: os.Geteuid(), Group: os.Getegid()})
		if got, _ := OS.Access(name); err != nil || got.Perm != c.want {
			t.Errorf("%s has mode %o, and not %o: %v", name, got.Perm, c.want, err)
		}
	}
}
