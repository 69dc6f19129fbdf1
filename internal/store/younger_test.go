package store

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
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
	if !h.isCopy(r, h.out) {
		t.Error("the folder that mete made is not its copy")
	}
	r.add("data", entry{stamp: stamp{Size: 1}, details: details{Changed: top.Born - 1}})
	if h.isCopy(r, h.out) {
		t.Error("a folder that has reused the inode number is its copy")
	}
}
