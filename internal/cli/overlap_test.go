package cli

import (
	"os"
	"testing"

	"mete/internal/source/sourcetest"
)

func TestOverlap(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sourcetest.FolderStore(t, dir, "").Mkdir("ref/deep")
	sourcetest.Must(t, os.Symlink("ref/deep", dir+"/link"))
	for out, want := range map[string]bool{"ref": true, "ref/new/er": true, "link/new": true, ".": true, "reference": false, "new/ref": false} {
		if got := overlap(dir+"/ref/", dir+"/"+out); got != want {
			t.Errorf("%s: %v", out, got)
		}
	}
}
