package store_test

// These tests are of files that look like a closed one under another name, and that must stay open.

import (
	"fmt"
	"io/fs"
	"os"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
)

type (
	letters = map[string]byte
	perms   = map[string]fs.FileMode
)

// closedVersions has a first version in use, under some rules.
func closedVersions(t *testing.T, rules string, files letters) *linkedVersions {
	v := newLinkedVersions(t, "", 1)
	v.release(files)
	v.useLatest()
	v.rule(rules)
	return v
}

func TestAFolderClosesNoFileWhoseBytesWereOpenElsewhere(t *testing.T) {
	t.Parallel()
	const lab = ". group=65534 mode=750\na group=65534 mode=750\nb mode=700"
	for name, c := range map[string]struct {
		rules         string
		before, after letters
		want          perms
	}{
		"a twin that moves too":     {"raw mode=700", letters{"raw/1": 1, "pub/1": 1}, letters{"raw/2": 1, "pub/2": 1}, perms{"pub/2": 0o644}},
		"a twin that stays":         {"raw mode=700", letters{"raw/1": 1, "pub/1": 1}, letters{"pub/1": 1, "pub/2": 1}, perms{"pub/2": 0o644}},
		"a twin that is closed":     {"raw mode=700\npub/1 mode=640", letters{"raw/1": 1, "pub/1": 1}, letters{"pub/1": 1, "pub/2": 1}, perms{"pub/2": 0o600}},
		"a twin in a closed folder": {"raw mode=700\nlab mode=750", letters{"raw/1": 1, "lab/1": 1}, letters{"lab/1": 1, "f": 1}, perms{"f": 0o600}},
		"counters that change":      {"raw mode=700", letters{"raw/n": 0, "pub/n": 3}, letters{"raw/n": 1, "pub/n": 0}, perms{"pub/n": 0o644}},
		"a folder like the top":     {lab, letters{"a/f": 1, "b/g": 2}, letters{"f": 1, "g": 2}, perms{"f": 0o644, "g": 0o600}},
		"a top that may be opened":  {". mode=700\nraw mode=700", letters{"raw/f": 1}, letters{"raw2/f": 1}, perms{"raw2/f": 0o600}},
	} {
		t.Run(name, func(t *testing.T) {
			if c.rules == lab && os.Geteuid() != 0 {
				t.Skip("only root can give a folder to any group")
			}
			v := closedVersions(t, c.rules, c.before)
			next := v.release(c.after)
			v.useLatest()
			v.hasModes(next, c.want)
		})
	}
}

func TestARenameIsFoundAmongManyKindsOfClosedFolder(t *testing.T) {
	t.Parallel()
	rules, before := "", letters{"open": 200}
	for i := range 70 {
		rules += fmt.Sprintf("p%d mode=750 acl=u:%d:r-x,g::r-x\n", i, 5000+i)
		before[fmt.Sprintf("p%d/f", i)] = byte(i)
	}
	v := closedVersions(t, rules, before)
	next := v.release(letters{"first": 0, "last": 69, "moved": 200, "new": 201})
	for name, open := range map[string]bool{"first": false, "last": false, "moved": true, "new": true} {
		a, err := disk.OS.Access(next + "/" + name)
		must(t, err)
		equal(t, name+" is open to all", a.OpenToAll(disk.Read), open)
	}
}

func TestARollbackLeavesOpenANameThatBothVersionsHave(t *testing.T) {
	t.Parallel()
	v := closedVersions(t, "archive mode=700", letters{"archive/0": 1, "latest": 2, "gone": 3})
	v.release(letters{"archive/0": 1, "archive/1": 2, "archive/2": 3, "latest": 4})
	v.useLatest()
	v.rule("archive mode=700\n# The idle versions are looked at too.")
	v.use(1)
	v.hasModes(v.inUse, perms{"latest": 0o644, "gone": 0o600})
	v.hasModes(v.release(letters{"latest": 5}), perms{"latest": 0o644})
}

func TestANameThatOnceTookAClosedFilesBytesOpensWithOthers(t *testing.T) {
	t.Parallel()
	v := closedVersions(t, "archive mode=700", letters{"archive/1": 1, "latest": 2})
	v.hasModes(v.release(letters{"latest": 1}), perms{"latest": 0o600})
	v.useLatest()
	info, err := os.Stat(v.release(letters{"latest": 3}) + "/latest")
	if must(t, err); info.Mode().Perm() != 0o644 {
		err = fmt.Errorf("its mode is %v", info.Mode())
	}
	knownbug.Expect(t, "moved-bytes-close-name-for-good", err)
}

func TestAFileThatLeavesAClosedFolderStaysClosedThoughBothNamesRemain(t *testing.T) {
	t.Parallel()
	v := closedVersions(t, "raw mode=700", letters{"raw/today": 1, "yesterday": 2})
	info, err := os.Stat(v.release(letters{"raw/today": 3, "yesterday": 1}) + "/yesterday")
	if must(t, err); info.Mode().Perm() != 0o600 {
		err = fmt.Errorf("its mode is %v", info.Mode())
	}
	knownbug.Expect(t, "rotation-leaves-closed-folder", err)
}
