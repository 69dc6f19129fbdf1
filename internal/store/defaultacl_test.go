package store_test

import (
	"io/fs"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// The next version's state folder inherits that list, and so does its stage, but no folder of the copy has it.
func TestADefaultListThatIsAddedAboveACopyDoesNotReachItsNewEntries(t *testing.T) {
	t.Parallel()
	for _, list := range []string{"u::rwx,g::---,o::---", "u::rwx,g::rwx,o::rwx", "u::rwx,g::r-x,g:1:r-x,m::r-x,o::---"} {
		t.Run(list, func(t *testing.T) {
			top, err := filepath.EvalSymlinks(t.TempDir())
			must(t, err)
			first, next := site{t, disk.OS, top + "/1"}, site{t, disk.OS, top + "/2"}
			first.finish(newJob("1", dataset.File{Name: "old/f", Size: 9}))
			above, err := disk.OS.Access(top)
			must(t, err)
			above.DefaultACL, err = disk.ParseACL(list, true)
			must(t, err)
			_ = disk.OS.SetAccess(top, above)
			if got, _ := disk.OS.Access(top); got.DefaultACL == "" {
				t.Skip("this disk has no access lists")
			}
			j := newJob("2", dataset.File{Name: "new/f", Size: 9}, dataset.File{Name: "old/g", Size: 9}, dataset.File{Name: "run", Size: 9, Mode: fs.ModePerm})
			s, _, err := store.Open(store.Options{FS: next.fs, Out: next.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: first.out}})
			must(t, err)
			defer s.Close()
			for piece := range j.layout.Pieces() {
				next.write(s, j, piece)
			}
			next.sync(s)
			must(t, s.Publish())
			for name, like := range map[string]string{"new": "old", "new/f": "old/f", "old/g": "old/f", "run": "old"} {
				got, err := disk.OS.Access(next.out + "/" + name)
				must(t, err)
				want, err := disk.OS.Access(first.out + "/" + like)
				must(t, err)
				equal(t, "the access of "+name, got, want)
			}
		})
	}
}
