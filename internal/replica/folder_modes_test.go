package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// A publisher adds a folder closed or read-only, and opens it in a later release.
func TestAFolderThatArrivedClosedOpensWithTheSources(t *testing.T) {
	t.Parallel()
	for _, first := range []fs.FileMode{0o700, 0o555} {
		out, newcomer := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "out")
		syncTree(t, out, treeWith(first, "1")...)
		check(t, os.Chmod(out+"/a/b", 0o710))
		syncTree(t, out, treeWith(first, "2")...)
		operators := modeOf(t, out+"/a/b")
		syncTree(t, out, treeWith(0o755, "2")...)
		syncTree(t, newcomer, treeWith(0o755, "2")...)
		if got, want := modeOf(t, out+"/a"), modeOf(t, newcomer+"/a"); got != want {
			t.Errorf("a folder that arrived with mode %o has %o, and on a new peer %o", first, got, want)
		}
		if got := modeOf(t, out+"/a/b"); got&^0o710 != 0 || operators&^got != 0 {
			t.Errorf("a folder that the operator gave mode 710 has %o", got)
		}
		check(t, os.Chmod(out+"/a", 0o700)) // so that it can be removed, whatever the outcome
	}
}
