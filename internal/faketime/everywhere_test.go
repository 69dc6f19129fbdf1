package faketime_test

import (
	"bytes"
	"io/fs"
	"os"
	"path"
	"testing"
)

func TestNoOtherPackageMakesABubbleOfItsOwn(t *testing.T) {
	module := os.DirFS("../..")
	err := fs.WalkDir(module, ".", func(name string, _ fs.DirEntry, err error) error {
		switch {
		case name == ".git" || name == "internal/faketime":
			return fs.SkipDir
		case err != nil || path.Ext(name) != ".go":
			return err
		}
		text, err := fs.ReadFile(module, name)
		if bytes.Contains(text, []byte("synctest.Test(")) {
			t.Errorf("%s calls synctest.Test, which can crash the race detector; call faketime.Test", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
