package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// plant makes a tree with some depth, one large folder, and a link to a folder outside it. It returns the two folders.
func plant(t *testing.T) (root, outside string) {
	base, err := OS.Resolve(t.TempDir())
	check(t, err)
	root, outside = base+"/root", base+"/outside"
	for _, name := range []string{root + "/a/b/c/file", root + "/a/keep", root + "/a/other", root + "/large/0", outside + "/secret"} {
		check(t, os.MkdirAll(filepath.Dir(name), 0o777))
		check(t, os.WriteFile(name, []byte(name), 0o666))
	}
	for i := range largeFolder {
		check(t, os.Link(root+"/large/0", fmt.Sprint(root, "/large/", i+1)))
	}
	check(t, os.Symlink(outside, root+"/a/link"))
	return root, outside
}

func typesIn(t *testing.T, root string) map[string]fs.FileMode {
	types := map[string]fs.FileMode{}
	check(t, Walk(OS, root, func(name string, info Info) error {
		types[name] = info.Type
		return nil
	}))
	return types
}

func TestParallelWalksFindWhatWalkDoes(t *testing.T) {
	t.Parallel()
	root, _ := plant(t)
	for _, walk := range []func(FS, string, Visitor) error{WalkAll, WalkNames} {
		var mu sync.Mutex
		found := map[string]fs.FileMode{}
		check(t, walk(OS, root, func(_ FS, name string, info Info) error {
			mu.Lock()
			defer mu.Unlock()
			if found[name] = info.Type; !found[Parent(name)].IsDir() {
				return fmt.Errorf("%s came before its folder", name)
			}
			return nil
		}))
		if want := typesIn(t, root); !maps.Equal(found, want) {
			t.Errorf("it finds %d entries, and not the %d that there are", len(found), len(want))
		}
	}
}

func TestThinRemovesOnlyWhatItMay(t *testing.T) {
	t.Parallel()
	root, outside := plant(t)
	check(t, os.Chmod(root+"/a/b/c", 0o500))
	Thin(OS, root, func(name string, _ Info) bool { return name != "a/keep" })
	if left := slices.Sorted(maps.Keys(typesIn(t, root))); !slices.Equal(left, []string{"", "a", "a/keep"}) {
		t.Errorf("it has left %.200q", left)
	}
	if len(typesIn(t, outside)) != 2 {
		t.Error("it has followed a link")
	}
}

func TestKeptFoldersFollowNoLinkAndNoMove(t *testing.T) {
	t.Parallel()
	root, outside := plant(t)
	fsys, release := Keeping(OS)
	defer release()
	check(t, fsys.Mkdir(root+"/a/b/first"))
	check(t, errors.Join(os.Rename(root+"/a/b", root+"/moved"), os.Symlink(outside, root+"/a/b")))
	_ = fsys.Mkdir(root + "/a/b/second") // which may reach the moved folder
	reads := []BatchRead{{Name: root + "/a/link/secret", Into: make([]byte, 1)}}
	if ReadBatch(fsys, reads); len(typesIn(t, outside)) != 2 || reads[0].Done {
		t.Error("it has followed a link")
	}
	if _, err := OS.OpenFile(reads[0].Name, os.O_RDONLY); !Missing(err) {
		t.Errorf("opening a file beyond a link gives %v", err)
	}

	_, err := fsys.Stat(root + "/a/keep")
	check(t, errors.Join(err, fsys.Move(root+"/a", root+"/z")))
	if _, err := fsys.Stat(root + "/a/keep"); !Missing(err) {
		t.Errorf("a file in a folder that it has moved away gives %v", err)
	}
}

func TestEachReturnsTheFirstError(t *testing.T) {
	t.Parallel()
	err := Each(OS, 10_000, func(_ FS, i int) error {
		if i >= 4321 {
			return fmt.Errorf("%d", i)
		}
		return nil
	})
	if err == nil || err.Error() != "4321" {
		t.Errorf("got %v", err)
	}
}

func TestABatchReadsOnlyWhatIsThere(t *testing.T) {
	t.Parallel()
	dir, err := OS.Resolve(t.TempDir())
	check(t, err)
	var reads []BatchRead
	var want [][]byte
	for i := range 80 {
		data := bytes.Repeat([]byte{byte(i)}, 2+i*i*13)
		name := fmt.Sprint(dir, "/", i)
		switch i % 10 {
		case 3: // missing
		case 7:
			check(t, os.WriteFile(name, data[1:], 0o666))
		default:
			check(t, os.WriteFile(name, data, 0o666))
		}
		reads, want = append(reads, BatchRead{Name: name, Into: make([]byte, len(data))}), append(want, data)
	}
	if ReadBatch(OS, reads); !slices.ContainsFunc(reads, func(r BatchRead) bool { return r.Done }) {
		t.Skip("this system allows no batches")
	}
	for i, r := range reads {
		if whole := i%10 != 3 && i%10 != 7; r.Done != whole || whole && !bytes.Equal(r.Into, want[i]) {
			t.Errorf("read %d is wrong, with Done %t", i, r.Done)
		}
	}
}
