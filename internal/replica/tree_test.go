package replica

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// syncTree does what a run of 'mete get' does for a tree with these entries, and returns how many pieces it had to fetch.
func syncTree(t *testing.T, out string, entries ...dataset.File) (fetched int) {
	t.Helper()
	j := newJob(t, func(s *job.Spec) { s.Files = dataset.ListOf(entries) })
	imported, err := takeUp(t.Context(), out, j, depot.Policy{}, nil)
	check(t, err)
	st, _ := openDepot(t, out, j, depot.Policy{})
	defer st.Close()
	for piece := range j.Layout.Pieces() {
		p, data := truth(j, piece)
		if stored := make([]byte, len(data)); !st.Holds(p) || st.ReadPiece(piece, stored) != nil || !bytes.Equal(stored, data) {
			settle(t, st, j, piece, data)
			fetched++
		}
	}
	if modeOf(t, state.Dir(out))&0o077 != 0 {
		t.Error("others can reach the stage")
	}
	_, err = st.Sync()
	check(t, errors.Join(err, imported.Reclaim(t.Context()), st.Publish(), st.CompactFacts()))
	if flaws, _, err := open(t, out).Verify(t.Context()); err != nil || len(flaws) > 0 {
		t.Fatalf("the copy has the flaws %v: %v", flaws, err)
	}
	return fetched
}

func modeOf(t *testing.T, path string) fs.FileMode {
	t.Helper()
	info, err := os.Lstat(path)
	check(t, err)
	return info.Mode().Perm()
}

// treeWith has two nested folders with a mode, of which 0 is none, and a file of a version.
func treeWith(mode fs.FileMode, version string) []dataset.File {
	tree, _ := dataset.Tree([]dataset.File{{Name: "a", Mode: fs.ModeDir | mode}, {Name: "a/b", Mode: fs.ModeDir | mode},
		{Name: "a/b/new", Size: 200, Version: version}, {Name: "a/b/same", Size: 300}, {Name: "a/empty"}, {Name: "a/link", Mode: fs.ModeSymlink, Link: dataset.LinkTo("b")}})
	return tree
}

func TestFoldersTakeTheSourcesModes(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	syncTree(t, out, treeWith(0, "1")...)
	usual := modeOf(t, out+"/a")
	for _, mode := range []fs.FileMode{0o700, 0o750, 0o755} {
		if fetched := syncTree(t, out, treeWith(mode, "1")...); fetched > 0 {
			t.Errorf("mode %o cost %d pieces", mode, fetched)
		}
		if a, b := modeOf(t, out+"/a"), modeOf(t, out+"/a/b"); a != mode&usual || b != a {
			t.Errorf("folders of mode %o arrived as %o and %o", mode, a, b)
		}
	}
}

func TestReadOnlyFoldersAreReplacedRepairedAndRemovedByAnyUser(t *testing.T) {
	if !unprivileged(t) {
		return
	}
	dir := t.TempDir()
	t.Cleanup(func() { exec.Command("chmod", "-R", "u+w", dir).Run() })
	out := filepath.Join(dir, "out")
	night := func(what, version string, want int) {
		if fetched := syncTree(t, out, treeWith(0o500, version)...); fetched != want || modeOf(t, out+"/a") != 0o500 || modeOf(t, out+"/a/b") != 0o500 {
			t.Errorf("%s cost %d pieces, not %d, and left modes %o and %o", what, fetched, want, modeOf(t, out+"/a"), modeOf(t, out+"/a/b"))
		}
	}
	night("the first copy", "1", 5)
	night("the next", "2", 2)
	rot(t, out+"/a/b/same", 0)
	night("a repair", "2", 1)
	check(t, errors.Join(os.Chmod(out+"/a", 0o777), os.Chmod(out+"/a/b", 0o777), os.Remove(out+"/a/link"), os.RemoveAll(out+"/a/b")))
	night("a lost folder", "2", 5)
	check(t, store.Discard(nil, out, store.Policy{}))
	if left, _ := filepath.Glob(dir + "/*"); !slices.Equal(left, []string{out + store.AsideInfix + "1"}) {
		t.Errorf("only the edited file should be left, not %q", left)
	}
}

func TestALinkOutOfTheTreeIsKeptAndNeverFollowed(t *testing.T) {
	t.Parallel()
	out, outside := filepath.Join(t.TempDir(), "out"), t.TempDir()
	check(t, os.WriteFile(outside+"/x", []byte("not mete's"), 0o600))
	link, file := dataset.File{Name: "lib", Mode: fs.ModeSymlink, Link: dataset.LinkTo(outside)}, dataset.File{Name: "z", Size: 10}
	dangling := dataset.File{Name: "gpu", Mode: fs.ModeSymlink, Link: dataset.LinkTo(outside + "/only/on/some/nodes")}
	syncTree(t, out, dangling, link, file)
	if target, err := os.Readlink(out + "/lib"); target != outside {
		t.Errorf("the link leads to %q: %v", target, err)
	}
	syncTree(t, out, dataset.File{Name: "lib", Mode: fs.ModeDir | 0o500}, dataset.File{Name: "lib/x", Size: 10}, file)
	syncTree(t, out, link, file)
	check(t, store.Discard(nil, out, store.Policy{DeleteForeign: true}))
	if data, err := os.ReadFile(outside + "/x"); string(data) != "not mete's" || modeOf(t, outside)&0o200 == 0 {
		t.Errorf("the folder outside has mode %o, and its file %q: %v", modeOf(t, outside), data, err)
	}
}
