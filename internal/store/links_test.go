package store_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// Whoever may write to the output's folder can swap the state folder for another, long after that was checked.
func TestASwappedStateFolderIsNotWrittenTo(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]func(t *testing.T, dir, other string){
		"a link": func(t *testing.T, dir, other string) { must(t, os.Symlink(other, dir)) },
		"another user's": func(t *testing.T, dir, other string) {
			if os.Chown(other, os.Geteuid()+1, -1) != nil {
				t.Skip("only root can give a folder away")
			}
			must(t, os.Rename(other, dir))
		},
	} {
		t.Run(name, func(t *testing.T) {
			at, j := onDisk(t), tree("1")
			s, _ := at.open(j)
			dir, other := state.Dir(at.out), filepath.Join(filepath.Dir(at.out), "other")
			must(t, os.Mkdir(other, 0o777))
			must(t, os.WriteFile(filepath.Join(other, "bait"), nil, 0o666))
			must(t, os.Rename(dir, dir+"-moved"))
			swap(t, dir, other)
			for what, err := range map[string]error{
				"a piece":   s.WritePiece(j.piece(0), j.data(0)),
				"a note":    state.Bytes(state.Seed).Write(at.out, nil),
				"a file":    state.Bytes(state.Checks).Write(at.out, nil),
				"a removal": state.Bytes("bait").Remove(at.out),
				"a dossier": state.WritePrivate(dir, "job/dossier", nil, false),
			} {
				if err == nil {
					t.Errorf("%s was not refused", what)
				}
			}
			if names, _ := os.ReadDir(dir); len(names) != 1 || names[0].Name() != "bait" {
				t.Errorf("the folder now holds %v", names)
			}
		})
	}
}

func TestNothingIsWrittenThroughAHardLinkInTheStateFolder(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"journal", "parts", "job", "job.tmp", "data", "lock", "publishing.tmp"} {
		t.Run(name, func(t *testing.T) {
			at, j := onDisk(t), oneFile("1")
			s, _ := at.open(j)
			must(t, s.Close())
			secret := filepath.Join(filepath.Dir(at.out), "secret")
			must(t, os.WriteFile(secret, []byte("secret"), 0o640))
			os.Remove(at.state(name))
			must(t, os.Link(secret, at.state(name)))
			at.finish(j)
			text, err := os.ReadFile(secret)
			must(t, err)
			equal(t, "the text", string(text), "secret")
		})
	}
}

func TestAPipeInAFilesPlaceHoldsNothingUp(t *testing.T) {
	t.Parallel()
	at := onDisk(t)
	must(t, os.Mkdir(state.Dir(at.out), 0o700))
	must(t, syscall.Mkfifo(at.state("tab"), 0o600))
	if data, _ := state.Bytes(state.PendingReads).Read(at.out); len(data) > 0 {
		t.Errorf("read %q", data)
	}
}

// followOn publishes a job whose first file is the same as another that stands at from.
func (at site) followOn(j *job, from, like string) {
	at.t.Helper()
	s, _, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: like}})
	must(at.t, err)
	defer s.Close()
	_, err = s.Adopt(0, from, true)
	must(at.t, err)
	for i := range j.layout.Pieces() {
		if j.layout.Piece(i).File == 0 {
			s.Record(j.piece(i))
		} else {
			at.write(s, j, i)
		}
	}
	at.sync(s)
	must(at.t, s.Publish())
	equal(at.t, "shown", at.shows(j), true)
}

// The user keeps last night with cp -al. The disk in memory has no clones, so mete links too.
func TestAUsersOwnLinkKeepsItsMode(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T, j *job) (at site, backup func() fs.FileMode) {
		at, _ = inMemory(t)
		at.finish(j)
		file := filepath.Join(at.out, j.layout.Files.At(0).Name)
		must(t, errors.Join(at.fs.SetAccess(file, disk.Access{Perm: 0o644}), at.fs.Link(file, "/srv/backup")))
		return at, func() fs.FileMode {
			a, err := at.fs.Access("/srv/backup")
			must(t, err)
			return a.Perm
		}
	}
	t.Run("under get", func(t *testing.T) {
		at, backup := begin(t, tree("1"))
		at.followOn(tree("2"), at.out+"/same/old", "")
		equal(t, "the backup", backup(), 0o644)
		equal(t, "the copy", at.access("same/old").Perm, 0o644)
	})
	t.Run("under an agent", func(t *testing.T) {
		at, backup := begin(t, tree("1"))
		next := site{t, at.fs, at.out + "2"}
		next.followOn(tree("2"), at.out+"/same/old", at.out)
		equal(t, "the backup", backup(), 0o644)
		if info, err := at.fs.Stat(next.out + "/same/old"); err != nil || info.Links > 1 {
			t.Errorf("the next version can be written through the backup (%v)", err)
		}
	})
	t.Run("in the place of a more private file", func(t *testing.T) {
		at, backup := begin(t, tree("1"))
		must(t, at.fs.SetAccess(at.out+"/a/b/big", disk.Access{Perm: 0o600}))
		renamed := newJob("2", dataset.File{Name: "a/b/big", Size: 130})
		renamed.contents[0] = tree("1").contents[0]
		at.followOn(renamed, at.out+"/same/old", "")
		equal(t, "the backup", backup(), 0o644)
		equal(t, "the copy", at.access("a/b/big").Perm, 0o600)
	})
	for name, like := range map[string]string{"under get": "", "under an agent": "2"} {
		t.Run("when a program has lost its mode, "+name, func(t *testing.T) {
			tool := dataset.File{Name: "tool", Size: 100, Mode: 0o755}
			at, backup := begin(t, newJob("1", tool))
			next, before := site{t, at.fs, at.out + like}, ""
			if like != "" {
				before = at.out
				must(t, at.fs.Remove("/srv/backup")) // the last version is the other name
				backup = func() fs.FileMode { return at.access("tool").Perm }
			}
			next.followOn(newJob("2", tool), at.out+"/tool", before)
			equal(t, "the other name", backup(), 0o644)
			equal(t, "the copy", next.access("tool").Perm, 0o755)
		})
	}
	t.Run("when a mode is repaired", func(t *testing.T) {
		j := newJob("1", dataset.File{Name: "private", Size: 100, Mode: 0o600})
		at, backup := begin(t, j)
		equal(t, "fetched", at.finish(j), 0)
		equal(t, "the backup", backup(), 0o644)
		equal(t, "the copy", at.access("private").Perm, 0o600)
	})
}

// A protectingDisk lets nobody rename a file into a read-only folder, as a real one does for all but root.
type protectingDisk struct{ disk.FS }

func (d protectingDisk) Rename(from, to string) error {
	if a, err := d.Access(filepath.Dir(to)); err == nil && a.Perm&0o200 == 0 {
		return fs.ErrPermission
	}
	return d.FS.Rename(from, to)
}

func TestAWriteProtectedCopyWithASnapshotIsFollowed(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.finish(tree("1"))
	must(t, errors.Join(mem.Link(at.out+"/same/old", "/srv/backup"), mem.SetAccess(at.out+"/same", disk.Access{Perm: 0o555})))
	next := site{t, protectingDisk{mem}, at.out + "2"}
	next.followOn(tree("2"), at.out+"/same/old", at.out)
	equal(t, "the folder", next.access("same").Perm, 0o555)
}

// The publisher goes back to a release that an agent still has, from before somebody was shut out.
func TestARollbackGivesNoAccessBack(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]disk.Access{"group": {Perm: 0o440, Group: 44}, "owner": {Perm: 0o440, Owner: 44}, "list": {Perm: 0o440, ACL: "list"}} {
		t.Run(name, func(t *testing.T) {
			first, _ := inMemory(t)
			second, third := site{t, first.fs, first.out + "2"}, site{t, first.fs, first.out + "3"}
			first.finish(tree("1"))
			second.finish(tree("2"))
			closed := disk.Access{Perm: 0o440}
			must(t, errors.Join(first.fs.SetAccess(first.out+"/same/old", open), first.fs.SetAccess(second.out+"/same/old", closed)))
			third.followOn(tree("1"), first.out+"/same/old", second.out)
			equal(t, "the new version", third.access("same/old"), closed)
			equal(t, "the old one", first.access("same/old"), open)
		})
	}
}

// A file's list is its folder's default, cut down by its mode. One that the mode says in full is not kept at all.
func TestARenamedFileIsLinkedUnderADefaultList(t *testing.T) {
	t.Parallel()
	list := func(tagsAndPerms ...byte) string {
		acl := []byte{2, 0, 0, 0}
		for i := 0; i < len(tagsAndPerms); i += 2 {
			acl = append(acl, tagsAndPerms[i], 0, tagsAndPerms[i+1], 0, 0, 0, 0, 0)
		}
		return string(acl)
	}
	lab := list(0x01, 7, 0x04, 5, 0x08, 5, 0x10, 5, 0x20, 0)
	for name, c := range map[string]struct {
		folder, file string
		links        int
	}{
		"with a named group":    {lab, list(0x01, 6, 0x04, 5, 0x08, 5, 0x10, 4, 0x20, 0), 2},
		"with none":             {list(0x01, 7, 0x04, 5, 0x20, 0), "", 2},
		"unless it has changed": {lab, list(0x01, 6, 0x04, 5, 0x08, 7, 0x10, 4, 0x20, 0), 1},
	} {
		t.Run(name, func(t *testing.T) {
			first, _ := inMemory(t)
			first.finish(newJob("1", dataset.File{Name: "old", Size: 100}))
			must(t, errors.Join(first.fs.SetAccess(first.out, disk.Access{Perm: 0o750, ACL: c.folder, DefaultACL: c.folder}),
				first.fs.SetAccess(first.out+"/old", disk.Access{Perm: 0o640, ACL: c.file})))
			next := site{t, first.fs, first.out + "2"}
			s, _, err := store.Open(store.Options{FS: next.fs, Out: next.out, Layout: newJob("2", dataset.File{Name: "new", Size: 100}).layout, Policy: store.Policy{Like: first.out}})
			must(t, err)
			defer s.Close()
			_, err = s.Adopt(0, first.out+"/old", true)
			must(t, err)
			for old, i := newJob("1", dataset.File{Name: "old", Size: 100}), 0; i < old.layout.Pieces(); i++ {
				s.Record(old.piece(i))
			}
			next.sync(s)
			must(t, s.Publish())
			info, err := next.fs.Stat(next.out + "/new")
			must(t, err)
			equal(t, "its names", info.Links, c.links)
		})
	}
}
