package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/knownbug"
	"mete/internal/state"
	"mete/internal/store"
)

// release publishes a version with some files, each of which has nine times one letter. A name of "" makes it a single file.
func (v *linkedVersions) release(files map[string]byte) string {
	at := site{v.T, disk.OS, v.top + "/v" + string(rune('a'+len(v.copies)))}
	var list []dataset.File
	for _, name := range slices.Sorted(maps.Keys(files)) {
		list = append(list, dataset.File{Name: name, Size: 9})
	}
	j := newJob(at.out, list...)
	for i, f := range list {
		j.contents[i] = slices.Repeat([]byte{files[f.Name]}, 9)
	}
	s, _, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Like: v.inUse, Overrides: v.Overrides}})
	must(v.T, err)
	for piece := range j.layout.Pieces() {
		at.write(s, j, piece)
	}
	at.sync(s)
	must(v.T, errors.Join(s.Publish(), s.Close()))
	v.copies = append(v.copies, at.out)
	return at.out
}

func (v *linkedVersions) useLatest() { v.use(len(v.copies) - 1) }

func (v *linkedVersions) hasModes(top string, modes map[string]fs.FileMode) {
	v.Helper()
	site{v.T, disk.OS, top}.hasModes(modes)
}

func TestARenameOpensNothingAndClosesNothingElse(t *testing.T) {
	t.Parallel()
	type files = map[string]byte
	type modes = map[string]fs.FileMode
	const plain = "** folder-mode=755 file-mode=644\n"
	for name, c := range map[string]struct {
		rules         string
		before, after files
		want          modes
	}{
		"a closed file":              {"t mode=600", files{"t": 1}, files{"u": 1, "other": 2}, modes{"u": 0o600, "other": 0o644}},
		"under a rule for all":       {plain + "t mode=640", files{"t": 1}, files{"u": 1}, modes{"u": 0o640}},
		"a closed folder":            {"raw mode=700", files{"raw/d/f": 1}, files{"raw2/d/f": 1, "raw2/new": 2}, modes{"raw2/d/f": 0o600, "raw2/new": 0o644}},
		"into a less closed folder":  {"raw mode=700\nlab mode=750", files{"raw/f": 1}, files{"lab/f": 1}, modes{"lab/f": 0o600}},
		"within a closed folder":     {"raw mode=700", files{"raw/f": 1}, files{"raw/d/g": 1}, modes{"raw/d/g": 0o644}},
		"a folder that hides names":  {"raw mode=711", files{"raw/f": 1}, files{"f": 1}, modes{"f": 0o644}},
		"the name is used again":     {"t mode=600", files{"t": 1}, files{"t": 2, "t.old": 1}, modes{"t.old": 0o600}},
		"both names are used again":  {"t mode=600", files{"t": 1, "t.old": 2}, files{"t": 3, "t.old": 1}, modes{"t.old": 0o600}},
		"a closed file that stays":   {"t mode=600", files{"t": 1}, files{"t": 1, "u": 1}, modes{"u": 0o644}},
		"a like file that was there": {"t mode=600", files{"t": 1, "u": 1}, files{"u": 1}, modes{"u": 0o644}},
	} {
		for _, when := range []string{"before the release", "while it waits", "just before the switch"} {
			t.Run(name+", "+when, func(t *testing.T) {
				v := newLinkedVersions(t, "", 1)
				v.release(c.before)
				v.useLatest()
				if when == "before the release" {
					v.rule(c.rules)
				}
				next := v.release(c.after)
				if when == "just before the switch" {
					must(t, os.WriteFile(v.rulesPath(), []byte(c.rules+"\n"), 0o600))
				} else {
					v.rule(c.rules)
					v.hasModes(next, c.want)
				}
				v.useLatest()
				v.rule(c.rules)
				v.hasModes(next, c.want)
				v.hasModes(v.release(c.after), c.want)
			})
		}
	}
}

func TestTheNodesOwnFileGainsNoReaderAtASwitch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rules      string
		mode, want fs.FileMode
		given      bool // to the rule's owner
	}{
		"a private file and an owner":      {"** owner=65534", 0o600, 0o600, false},
		"an open file and an owner":        {"** owner=65534", 0o644, 0o644, false},
		"an open file that the rule shuts": {"** owner=65534 file-mode=600", 0o644, 0o600, true},
		"a group's file and another group": {"** group=65534", 0o640, 0o600, false},
		"an open file and a group":         {"** group=65534 file-mode=640", 0o644, 0o640, false},
		"a group's file and a list":        {"** file-acl=u:65534:r--,g::r--", 0o640, 0o640, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := newLinkedVersions(t, c.rules, 1)
			own := v.release(map[string]byte{"f": 1}) + "/own"
			must(t, errors.Join(os.WriteFile(own, nil, 0o600), os.Chmod(own, c.mode)))
			had, err := disk.OS.Access(own)
			v.useLatest()
			has, failure := disk.OS.Access(own)
			must(t, errors.Join(err, failure))
			if has.Exceeds(disk.Read, had, disk.Read) || os.Geteuid() == 0 && (has.Perm != c.want || (has.Owner != had.Owner) != c.given) {
				t.Errorf("it had %+v, and has %+v", had, has)
			}
		})
	}
}

func TestAnOpenIndexKeepsTheOwnerThatItWasGiven(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	v := newLinkedVersions(t, "** owner=65534", 1)
	must(t, errors.Join(os.WriteFile(v.inUse+"/index", nil, 0o644), os.Chown(v.inUse+"/index", 65534, -1)))
	index := v.release(map[string]byte{"f": 1}) + "/index"
	must(t, os.WriteFile(index, nil, 0o644))
	v.useLatest()
	has, err := disk.OS.Access(index)
	must(t, err)
	equal(t, "the owner", has.Owner, 65534)
}

func TestWhatLiesBesideASingleFileStaysClosed(t *testing.T) {
	t.Parallel()
	v := &linkedVersions{T: t, top: state.Located(t.TempDir())}
	v.Overrides = &store.Overrides{Out: v.top + "/all", Copies: func() []string { return slices.Clone(v.copies) }, InUse: func(out string) bool { return out == v.inUse }}
	must(t, os.Mkdir(state.Dir(v.Out), 0o700))
	for _, mode := range []fs.FileMode{0o600, 0o644} {
		out := v.release(map[string]byte{"": byte(mode)})
		must(t, errors.Join(os.WriteFile(out+".idx", nil, mode), os.Mkdir(out+".d", 0o755), os.WriteFile(out+".d/f", nil, mode), os.WriteFile(out+".open", nil, 0o644)))
		v.useLatest()
	}
	v.hasModes(v.top, map[string]fs.FileMode{"vb": 0o644, "vb.idx": 0o600, "vb.d/f": 0o600, "vb.open": 0o644})
}

func TestWhatLiesBesideASingleFileKeepsItsGroupAndOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	v := &linkedVersions{T: t, top: state.Located(t.TempDir())}
	v.Overrides = &store.Overrides{Out: v.top + "/all", Copies: func() []string { return slices.Clone(v.copies) }, InUse: func(out string) bool { return out == v.inUse }}
	must(t, os.Mkdir(state.Dir(v.Out), 0o700))
	out := v.release(map[string]byte{"": 1})
	v.useLatest()
	for _, suffix := range []string{".idx", ".key"} {
		must(t, errors.Join(os.WriteFile(out+suffix, nil, 0o640), os.Chown(out+suffix, 65534, 65534)))
	}
	out = v.release(map[string]byte{"": 2})
	must(t, errors.Join(os.WriteFile(out+".idx", nil, 0o644), os.WriteFile(out+".key", nil, 0o640)))
	v.useLatest()
	for suffix, want := range map[string]disk.Access{".idx": {Perm: 0o640, Owner: 65534, Group: 65534}, ".key": {Perm: 0o600, Group: os.Getegid()}} {
		has, err := disk.OS.Access(out + suffix)
		must(t, err)
		equal(t, suffix, has, want)
	}
}

func TestAReleasesFolderStaysAsClosedAsTheNodesOwnOfThatName(t *testing.T) {
	t.Parallel()
	v := newLinkedVersions(t, "", 1)
	next := v.release(map[string]byte{"own/f": 1, "other/f": 2})
	must(t, os.Mkdir(v.inUse+"/own", 0o700))
	v.useLatest()
	v.hasModes(next, map[string]fs.FileMode{"own": 0o700, "other": 0o755})
}

func TestARenameGivesAClosedFileToNoOtherOwner(t *testing.T) {
	t.Parallel()
	v := newLinkedVersions(t, "", 1)
	old := v.release(map[string]byte{"t": 1}) + "/t"
	v.useLatest()
	if os.Chown(old, 65534, -1) != nil {
		t.Skip("this user cannot give a file away")
	}
	must(t, os.Chown(old, os.Geteuid(), -1))
	v.rule(fmt.Sprintf("** owner=65534\nt owner=%d mode=600", os.Geteuid()))
	had, err := disk.OS.Access(old)
	must(t, err)
	equal(t, "the owner under the old name", had.Owner, os.Geteuid())
	renamed := v.release(map[string]byte{"u": 1}) + "/u"
	v.useLatest()
	has, err := disk.OS.Access(renamed)
	must(t, err)
	equal(t, "the mode under the new name", has.Perm, 0o600)
	var broken error
	if has.Owner != had.Owner {
		broken = fmt.Errorf("it has gone to user %d", has.Owner)
	}
	knownbug.Expect(t, "rename-takes-tree-owner", broken)
}
