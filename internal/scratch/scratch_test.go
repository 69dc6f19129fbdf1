package scratch

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileLeavesNoNameAndFollowsNoLink(t *testing.T) {
	folder, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	f, err := File(folder)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if names, err := os.ReadDir(folder); err != nil || len(names) > 0 {
		t.Errorf("the folder holds %v (%v)", names, err)
	}
	if err := os.Symlink(folder, link); err != nil {
		t.Fatal(err)
	}
	if _, err := File(link); err == nil {
		t.Error("a link was followed")
	}
}
