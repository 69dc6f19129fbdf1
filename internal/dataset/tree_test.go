package dataset

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Whatever links SafeLink accepts are made for real, and the kernel is asked where they lead.
func TestAcceptedLinksStayInside(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(parts ...string) string {
		var path []string
		for range 1 + random.IntN(3) {
			path = append(path, parts[random.IntN(len(parts))])
		}
		return strings.Join(path, "/")
	}
	top, _ := filepath.EvalSymlinks(t.TempDir())
	resolved := 0
	for n := range 3000 {
		var entries []File
		for range 3 {
			entries = append(entries, File{Name: draw("a", "b"), Mode: fs.ModeSymlink, Link: LinkTo(draw("a", "b", ".", "..", ".."))})
		}
		tree, err := Tree(entries)
		if err != nil || slices.ContainsFunc(tree, func(f File) bool { return !SafeLink(f.Name, f.Link.String()) }) {
			continue
		}
		root := filepath.Join(top, fmt.Sprint(n))
		for _, f := range tree {
			os.MkdirAll(filepath.Dir(filepath.Join(root, f.Name)), 0o755)
			if err := os.Symlink(f.Link.String(), filepath.Join(root, f.Name)); err != nil {
				t.Fatal(err)
			}
		}
		for _, f := range tree {
			real, err := filepath.EvalSymlinks(filepath.Join(root, f.Name))
			if err != nil {
				continue // it is broken, or a loop
			}
			resolved++
			if want := filepath.Join(root, Follow(tree, f.Name)); real != want || !strings.HasPrefix(real+"/", root+"/") {
				t.Fatalf("in %+v, %s leads to %s; Follow says %s", tree, f.Name, real, want)
			}
		}
	}
	if resolved < 100 {
		t.Errorf("only %d links led anywhere", resolved)
	}
}

func TestTreeKeepsFolderModesAndOutwardLinks(t *testing.T) {
	t.Parallel()
	private, empty := File{Name: "a", Mode: fs.ModeDir | 0o700}, File{Name: "e", Mode: fs.ModeDir | 0o750}
	link := File{Name: "a/b/python", Mode: fs.ModeSymlink, Link: LinkTo("/usr/bin/python3")}
	tree, err := Tree([]File{link, empty, {Name: "a/b", Mode: fs.ModeDir}, private})
	if err != nil || !slices.Equal(tree, []File{private, link, empty}) {
		t.Fatalf("got %+v, %v", tree, err)
	}
	if bare := WithoutFolderModes(tree); !slices.Equal(bare, []File{link, {Name: "e", Mode: fs.ModeDir}}) {
		t.Errorf("without folder modes: %+v", bare)
	}
	if got := Follow(tree, link.Name+"/x"); got != link.Name {
		t.Errorf("followed a link out of the tree, to %q", got)
	}
	if _, err := Tree(append(tree, File{Name: link.Name + "/x"})); err == nil {
		t.Error("accepted a file below a link")
	}
}
