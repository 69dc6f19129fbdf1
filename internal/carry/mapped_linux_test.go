package carry

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
)

// A write to a mapped page that is dirty already moves none of the file's times.
func TestAWriteThroughAMappingAfterTheCopyKeepsTheFile(t *testing.T) {
	n, dir := node{T: t}, t.TempDir()
	from, to := dir+older, dir+newer
	n.must(errors.Join(os.Mkdir(from, 0o755), os.Mkdir(to, 0o755), state.At(disk.OS, from).Create(), state.At(disk.OS, to).Create()))
	n.must(os.WriteFile(from+"/a.idx", []byte("-"), 0o644))
	f, err := os.OpenFile(from+"/a.idx", os.O_RDWR, 0)
	n.must(err)
	defer f.Close()
	mapped, err := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	n.must(err)
	defer syscall.Munmap(mapped)
	mapped[0] = '1'
	for written, now := stampAt(from+"/a.idx"), (stamp{}); now.Changed <= written.Changed; now = stampAt(filepath.Join(dir, "clock")) {
		n.must(os.WriteFile(filepath.Join(dir, "clock"), []byte("tick"), 0o644))
	}

	receipt, err := Trip{FS: disk.OS, From: from, To: to, Names: []string{"/a.idx"}, Released: unreleased}.CatchUp()
	n.must(errors.Join(err, receipt.Save(1)))
	mapped[0] = '2'
	Pruning{FS: disk.OS, Version: from, Names: []string{"/a.idx"}, InUse: to, Turn: 1, Released: unreleased}.Run()
	if text, err := os.ReadFile(from + "/a.idx"); string(text) != "2" {
		t.Errorf("the only file with the last write holds %q: %v", text, err)
	}
}

func stampAt(path string) stamp {
	info, _ := disk.OS.Stat(path)
	return stampOf(info)
}
