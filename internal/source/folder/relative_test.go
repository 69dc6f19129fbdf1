package folder_test

import (
	"testing"

	. "mete/internal/source/sourcetest"
)

func TestARelativePathNeedsNoDot(t *testing.T) {
	dir := t.TempDir()
	FolderStore(t, dir, "").Put("ref/a", []byte("a"))
	t.Chdir(dir)
	if got, want := MustList(t, MustNew(t, "ref/"))[0], MustList(t, MustNew(t, "./ref/"))[0]; got != want {
		t.Errorf("it lists %+v, want %+v", got, want)
	}
}
