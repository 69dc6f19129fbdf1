package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// asUser calls do on a thread whose access to files is that of a user with a group of the same number.
func asUser(id int, do func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the thread ends with the goroutine
		_, _ = unix.Setfsgid(id), unix.Setfsuid(id)
		result <- do()
	}()
	return <-result
}

// repositoryWith makes a folder that has only a pointer, where other users can reach it.
func repositoryWith(t *testing.T, ofTop, ofPointer disk.Access) (top string) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	top, err := os.MkdirTemp("", "repository")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(top) })
	pointer := filepath.Join(top, repo.PointerName)
	must(t, os.WriteFile(pointer, nil, 0o600))
	if err := errors.Join(disk.OS.SetAccess(top, ofTop), disk.OS.SetAccess(pointer, ofPointer)); err != nil {
		t.Skip(err)
	} else if err := asUser(ofTop.Owner, func() error { _, err := os.Stat(pointer); return err }); err != nil {
		t.Skip(err)
	}
	return top
}

// A listless disk makes folders as one without access lists does, with the mode that the umask leaves.
type listless struct{ disk.FS }

func TestAUserOutsideASetgidFoldersGroupGivesNewObjectsThatGroup(t *testing.T) {
	const publisher, web, key = 7100, 7001, "data/ab/object"
	defer unix.Umask(unix.Umask(0o022))
	for _, c := range []struct {
		fsys    disk.FS
		pointer fs.FileMode
		acl     string
		umask   int
		folder  fs.FileMode // the mode of new folders, or 0 for a refusal
	}{
		{disk.OS, 0o640, "", 0o022, 0o2750},
		{disk.OS, 0o640, "", 0o077, 0o2750},
		{disk.OS, 0o660, "", 0o027, 0o2770},
		{disk.OS, 0o640, "u:7101:r--,g::r--", 0o077, 0o2750},
		{listless{disk.OS}, 0o660, "", 0o027, 0o2750},
		{listless{disk.OS}, 0o644, "", 0o077, 0o755},
		{listless{disk.OS}, 0o640, "", 0o077, 0},
	} {
		t.Run(fmt.Sprintf("%T %o %s %o", c.fsys, c.pointer, c.acl, c.umask), func(t *testing.T) {
			model := disk.Access{Owner: publisher, Group: web, Perm: c.pointer}
			if c.acl != "" {
				var err error
				model.ACL, err = disk.ParseACL(c.acl, false)
				must(t, err)
			}
			ofTop := model.ForFolder()
			ofTop.Perm |= disk.Setgid
			top := repositoryWith(t, ofTop, model)
			store, err := storage.NewFolder(c.fsys, top)
			must(t, err)
			unix.Umask(c.umask)
			err = asUser(publisher, func() error { return store.Create(t.Context(), key, 1, strings.NewReader("a")) })
			if names, _ := os.ReadDir(top); (err != nil) != (c.folder == 0) || err != nil && len(names) > 1 || len(names) > 2 {
				t.Fatalf("%v, and the folder has %v", err, names)
			} else if err != nil {
				return
			}
			for _, s := range []stranger{{7101, nil}, {7102, []int{web}}, {7103, []int{publisher}}} {
				if s.reads(top, key) != s.reads(top, repo.PointerName) {
					t.Errorf("%v can read only one of the pointer and the object", s)
				}
			}
			if got, err := disk.OS.Access(filepath.Join(top, filepath.Dir(key))); got.Perm != c.folder || got.DefaultACL != "" {
				t.Errorf("the object's folder has %+v: %v", got, err)
			}
		})
	}
}

// The repository's owner has let a colleague in by access lists, or by a group that the owner is not in. Each writes into the folders that the other has made.
func TestTwoPublishersTakeTurns(t *testing.T) {
	const owner, colleague = 7100, 7101
	for _, c := range []struct {
		pointer fs.FileMode
		listed  bool // the pointer has an access list, as the folder has
		byGroup bool // neither has one
	}{{0o660, true, false}, {0o664, true, false}, {0o644, false, false}, {0o660, false, true}, {0o640, false, true}, {0o644, false, true}} {
		model := disk.Access{Owner: owner, Group: 7001, Perm: c.pointer}
		ofTop := model.ForFolder()
		var err error
		ofTop.ACL, err = disk.ParseACL(fmt.Sprintf("u:%d:rwx,g::r-x", colleague), false)
		must(t, err)
		if ofTop.Perm |= 0o070; c.listed {
			model.ACL = ofTop.ACL
		} else if c.byGroup {
			if !disk.KeepsACLs(disk.OS, os.TempDir()) {
				t.Skip("this disk has no access lists")
			}
			ofTop.ACL, ofTop.Perm, ofTop.Group, model.Group = "", ofTop.Perm|disk.Setgid, colleague, colleague
		}
		top := repositoryWith(t, ofTop, model)
		for turn, user := range []int{colleague, owner, colleague, owner} {
			store, err := storage.NewFolder(disk.OS, top)
			must(t, err)
			store.User = user
			must(t, asUser(user, func() error {
				for folder := range turn + 1 {
					if err := store.Create(t.Context(), fmt.Sprintf("data/0%d/%d", folder, turn), 1, strings.NewReader("a")); err != nil {
						return err
					}
				}
				return nil
			}))
			// A Swap would sync on other threads, which are root's. A pointer that is made and then moved gets the same access.
			must(t, asUser(user, func() error {
				return errors.Join(store.Create(t.Context(), "next", 1, strings.NewReader("a")), os.Rename(top+"/next", filepath.Join(top, repo.PointerName)))
			}))
			for _, name := range filesBelow(top) {
				for user, allowed := range map[int]bool{owner: true, colleague: true, 7102: c.pointer&0o004 != 0} {
					if err := asUser(user, func() error { _, err := os.ReadFile(filepath.Join(top, name)); return err }); (err == nil) != allowed {
						t.Errorf("with %+v, after turn %d user %d reads %s: %v", c, turn, user, name, err)
					}
				}
			}
		}
	}
}
