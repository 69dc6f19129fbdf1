package publish

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/doubt"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

// A stranger is a user who owns nothing.
type stranger struct {
	id     int
	groups []int
}

// may decides as Linux does.
func (s stranger) may(a disk.Access, use fs.FileMode) bool {
	mask, groups := a.Perm>>3&7, map[int]fs.FileMode{a.Group: 7}
	for list := []byte(a.ACL); len(list) > 4 && mask != 0; list = list[8:] {
		switch may, id := fs.FileMode(list[6]), int(binary.LittleEndian.Uint32(list[8:])); list[4] {
		case 0x02:
			if id == s.id {
				return may&mask&use != 0
			}
		case 0x04:
			groups[a.Group] = may
		case 0x08:
			groups[id] = may
		}
	}
	others := a.Perm&use != 0
	for group, may := range groups {
		if slices.Contains(s.groups, group) {
			if others = false; may&mask&use != 0 {
				return true
			}
		}
	}
	return others
}

// reads reports whether the stranger can read a name below top.
func (s stranger) reads(top, name string) bool {
	for use := fs.FileMode(4); ; name, use = filepath.Dir(name), 1 {
		if a, err := disk.OS.Access(filepath.Join(top, name)); err != nil || !s.may(a, use) {
			return false
		} else if name == "." {
			return true
		}
	}
}

func filesBelow(top string) (names []string) {
	_ = fs.WalkDir(os.DirFS(top), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// auditedFS calls audit after each step that gives a name or an access, which is where a kill could leave things.
type auditedFS struct {
	disk.FS
	audit func()
}

func (a auditedFS) OpenFile(name string, flag int) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		defer a.audit()
	}
	return a.FS.OpenFile(name, flag)
}
func (a auditedFS) Mkdir(name string) error      { defer a.audit(); return a.FS.Mkdir(name) }
func (a auditedFS) Move(from, to string) error   { defer a.audit(); return a.FS.Move(from, to) }
func (a auditedFS) Link(from, to string) error   { defer a.audit(); return a.FS.Link(from, to) }
func (a auditedFS) Rename(from, to string) error { defer a.audit(); return a.FS.Rename(from, to) }
func (a auditedFS) SyncDir(string) error         { return nil }

// Under any umask, modes, groups and access lists, and wherever a command is killed, nobody can read more than before, and the
// repository's readers can read all of it.
func TestNoCommandChangesWhoCanRead(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	own, other := os.Getegid(), os.Getegid()
	if os.Geteuid() == 0 {
		other = 7001
	}
	strangers := []stranger{{7100, nil}, {7101, nil}, {7102, []int{own}}, {7103, []int{other}}, {7104, []int{7002}}}
	published := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func() disk.Access {
			a := disk.Access{Owner: os.Geteuid(), Group: []int{own, other}[random.IntN(2)], Perm: []fs.FileMode{0o644, 0o640, 0o640, 0o600, 0o604}[random.IntN(5)]}
			if text := []string{"", "", "u:7101:r--,g::---", "g:7002:r--,g::r--"}[random.IntN(4)]; text != "" && a.Perm == 0o640 {
				var err error
				a.ACL, err = disk.ParseACL(text, false)
				must(t, err)
			}
			return a
		}
		give := func(name string, a disk.Access) {
			if info, err := os.Stat(name); err == nil && info.IsDir() {
				a = a.ForFolder()
			}
			if err := disk.OS.SetAccess(name, a); err != nil {
				t.Skip(err)
			}
		}
		syscall.Umask(0o022)
		top := filepath.Join(t.TempDir(), "repository")
		plain, err := storage.NewFolder(auditedFS{disk.OS, func() {}}, top)
		must(t, err)
		h := newHistory(t, plain)
		h.publish("open", files{"a": "a"})
		ofRepository, ofData := pick(), pick()
		if seed%3 == 0 {
			ofData = ofRepository
		}
		must(t, filepath.WalkDir(top, func(name string, _ fs.DirEntry, err error) error { give(name, ofRepository); return err }))
		foreign := filepath.Join(top, []string{"notes", "data/notes"}[random.IntN(2)])
		must(t, os.Mkdir(foreign, 0o700))
		must(t, os.WriteFile(foreign+"/secret", nil, 0o644))

		secret := fmt.Sprint("the secret of seed ", seed)
		o := h.options("closed", files{"in/secret": secret, "b": large(fmt.Sprint(seed))})
		give(filepath.Join(o.Dir, []string{".", "in", "in/secret"}[random.IntN(3)]), ofData)
		again := h.options("again", files{"a": "b"})
		isReader := map[int]bool{}
		for _, s := range strangers {
			isReader[s.id] = s.reads(top, repo.PointerName)
		}
		audit := func() {
			for _, name := range filesBelow(top) {
				data, _ := os.ReadFile(filepath.Join(top, name))
				for _, s := range strangers {
					switch reads := s.reads(top, name); {
					case reads && (!isReader[s.id] || strings.HasSuffix(name, "notes/secret") || bytes.Contains(data, []byte(secret)) && !s.reads(o.Dir, "in/secret")):
						t.Errorf("seed %d: %v can read %s", seed, s, name)
					case !reads && isReader[s.id] && (name == repo.PointerName || repo.Key(name).Valid()):
						if _, err := os.Stat(filepath.Join(top, name)); err == nil {
							t.Errorf("seed %d: %v can no longer read %s", seed, s, name)
						}
					}
				}
			}
		}
		h.store, err = storage.NewFolder(auditedFS{disk.OS, audit}, top)
		must(t, err)
		syscall.Umask([]int{0, 0o022, 0o027, 0o077}[random.IntN(4)])
		before := filesBelow(top)
		if _, err := at(h.store).Publish(t.Context(), o); err == nil {
			published++
		} else if !doubt.Private.Refused(err) || ofData == ofRepository || !slices.Equal(before, filesBelow(top)) {
			t.Fatalf("seed %d: %v", seed, err)
		} else {
			_, err := at(h.store).Publish(t.Context(), again)
			must(t, err)
		}
		h.forget("open")
		if audit(); t.Failed() {
			return
		}
	}
	if published == 40 {
		t.Error("nothing was refused")
	}
}

func TestPrivateDataGoesToAnOpenFolderOnlyIfThatIsAllowed(t *testing.T) {
	top := t.TempDir()
	must(t, os.Chmod(top, 0o755))
	store, err := storage.NewFolder(disk.OS, top)
	must(t, err)
	o := newHistory(t, store).options("one", files{"secret": "s"})
	must(t, os.Chmod(o.Dir+"/secret", 0o600))
	if _, err := at(store).Preview(t.Context(), o); !doubt.Private.Refused(err) {
		t.Errorf("the preview: %v", err)
	}
	if _, err := at(store).Publish(t.Context(), o); !doubt.Private.Refused(err) || len(filesBelow(top)) > 0 {
		t.Errorf("%v, and the folder has %q", err, filesBelow(top))
	}
	o.Allow = doubt.Allow(doubt.Private)
	_, err = at(store).Publish(t.Context(), o)
	must(t, err)
}

func TestAnAccessListCanCloseDataWhoseModeIsOpen(t *testing.T) {
	for text, closes := range map[string]bool{"u:7101:---,g::r--": true, "g:7002:---,g::r--": true, "u:7101:r--,g::---": true, "u:7101:r--,g::r--": false} {
		for _, name := range []string{".", "in", "in/secret", "../outside"} {
			top := t.TempDir()
			must(t, os.Chmod(top, 0o755))
			o := newHistory(t, nil).options("one", files{"in/secret": "s", "../outside": "o"})
			must(t, os.Symlink("../outside", o.Dir+"/link"))
			o.CopyUnsafeLinks = true
			acl, err := disk.ParseACL(text, false)
			must(t, err)
			a := disk.Access{Owner: os.Geteuid(), Group: os.Getegid(), Perm: 0o644, ACL: acl}
			if !strings.Contains(name, "/") {
				a = a.ForFolder()
			}
			if err := disk.OS.SetAccess(filepath.Join(o.Dir, name), a); err != nil {
				t.Skip(err)
			}
			open, err := storage.NewFolder(disk.OS, top)
			must(t, err)
			if _, _, err := at(open).survey(t.Context(), o); doubt.Private.Refused(err) != closes || (err != nil) != closes {
				t.Errorf("with %s on %s, an open repository gives %v", text, name, err)
			}
			unmade, err := storage.NewFolder(disk.OS, top+"/new")
			must(t, err)
			if _, _, err := at(unmade).survey(t.Context(), o); err != nil || unmade.Private != closes {
				t.Errorf("with %s on %s, a new repository is to be private: %v, %v", text, name, unmade.Private, err)
			}
		}
	}
}

// groupless is the disk of a user who may give no file another group.
type groupless struct{ disk.FS }

func (g groupless) Access(name string) (disk.Access, error) {
	a, err := g.FS.Access(name)
	if filepath.Base(name) == repo.PointerName {
		a.Group++
	}
	return a, err
}

func (g groupless) SetAccess(name string, a disk.Access) error {
	if a.Group != os.Getegid() {
		a.Group, a.Perm = os.Getegid(), a.Perm&^0o070
	}
	return g.FS.SetAccess(name, a)
}

func TestAUserOutsideThePointersGroupShutsNoReaderOut(t *testing.T) {
	for mode, refused := range map[fs.FileMode]bool{0o644: false, 0o664: false, 0o600: false, 0o640: true} {
		top := t.TempDir()
		store, err := storage.NewFolder(disk.OS, top)
		must(t, err)
		h := newHistory(t, store)
		h.publish("one", files{"a": "a"})
		must(t, os.Chmod(filepath.Join(top, repo.PointerName), mode))
		store, err = storage.NewFolder(groupless{disk.OS}, top)
		must(t, err)
		_, err = at(store).Publish(t.Context(), h.options("two", files{"a": "b"}))
		info, _ := os.Stat(filepath.Join(top, repo.PointerName))
		if (err != nil) != refused || info.Mode() != mode&^0o020 || refused && h.summary() != "one*" {
			t.Errorf("a pointer of mode %v has become %v: %v", mode, info.Mode(), err)
		}
	}
}

func TestALinkThatCannotBeRecordedIsFollowedOnlyIfThatIsAsked(t *testing.T) {
	for outside, way := range map[string]string{"archiv\xe9": "../", "far": strings.Repeat("./", 1100) + "../"} {
		store, err := storage.NewFolder(disk.OS, t.TempDir())
		must(t, err)
		o := newHistory(t, store).options("one", files{"a": "a"})
		if err := os.WriteFile(filepath.Join(o.Dir, "..", outside), []byte("secret"), 0o644); err != nil {
			t.Skip(err)
		}
		must(t, os.Symlink(way+outside, o.Dir+"/link"))
		if _, err := at(store).Publish(t.Context(), o); err == nil || !strings.Contains(err.Error(), `the link "link" cannot be recorded`) {
			t.Errorf("%q: %v", outside, err)
		}
		o.CopyUnsafeLinks = true
		if result, err := at(store).Publish(t.Context(), o); err != nil || result.Release.Files != 2 {
			t.Errorf("%q, with --copy-unsafe-links: %+v, %v", outside, result, err)
		}
	}
}
