package store

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

func TestAFolderThatIsYoungerThanSomeStampIsNoCopy(t *testing.T) {
	h := home{fs: disk.OS, out: t.TempDir()}
	top, err := h.fs.Stat(h.out)
	if err != nil || top.Born == 0 {
		t.Skip("this disk gives no times of birth:", err)
	}
	r := newReceipt(dataset.Hash{})
	r.stage = top.ID
	r.add("LICENSE", entry{stamp: stamp{Size: 1}, details: details{Changed: top.Born + 1}})
	if !h.made(r, h.out) {
		t.Error("the folder that mete made is not its copy")
	}
	r.add("data", entry{stamp: stamp{Size: 1}, details: details{Changed: top.Born - 1}})
	if h.made(r, h.out) {
		t.Error("a folder that has reused the inode number is its copy")
	}
}

func TestNewStampsDoNotMakeAFolderOldEnough(t *testing.T) {
	h, err := newHome(disk.OS, filepath.Join(t.TempDir(), "out"))
	if err = cmp.Or(err, h.folder().Create(), os.Mkdir(h.out, 0o755), os.WriteFile(h.out+"/data", nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	top, _ := h.fs.Stat(h.out)
	r := newReceipt(dataset.Hash{})
	r.stage = top.ID
	r.add("data", entry{details: details{Changed: 1}})
	if err := cmp.Or(h.writeReceipt(state.Published, r), Reclaim(nil, h.out, Checking(func(string) bool { return true }))); err != nil {
		t.Fatal(err)
	}
	if r, err = h.readReceipt(state.Published); r == nil || h.made(r, h.out) {
		t.Error("a folder with the copy's number and files has become its copy:", err)
	}
}

type birthless struct{ disk.FS }

func (d birthless) Stat(name string) (disk.Info, error) {
	info, err := d.FS.Stat(name)
	info.Born = 0
	return info, err
}

func TestWithNoTimesOfBirthReusedNumbersProveNothing(t *testing.T) {
	h := home{fs: birthless{disk.OS}, out: t.TempDir()}
	if err := cmp.Or(os.WriteFile(h.out+"/data", nil, 0o644), h.fs.SetTime(h.out+"/data", 1)); err != nil {
		t.Fatal(err)
	}
	top, _ := h.fs.Stat(h.out)
	file, _ := h.fs.Stat(h.out + "/data")
	r := newReceipt(dataset.Hash{})
	r.stage = top.ID
	if r.add("data", entryOf(file)); !h.made(r, h.out) {
		t.Error("the folder that mete made is not its copy")
	}
	file.Changed--
	if r.add("data", entryOf(file)); h.made(r, h.out) {
		t.Error("a later folder and file with the same numbers are its copy")
	}
}
