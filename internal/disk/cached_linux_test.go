package disk

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestThePageCacheIsSeenWithoutCachestat(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	const size = 1<<30 + 1
	if err := f.Truncate(size); err != nil {
		t.Fatal(err)
	}
	if mayBeCached(int(f.Fd())) {
		t.Error("a file that nobody has touched counts as mapped")
	}
	last, err := unix.Mmap(int(f.Fd()), size-1, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(last)
	if last[0] = 1; !mayBeCached(int(f.Fd())) {
		t.Error("its last page is mapped, and is not seen")
	}
}

func TestAFileThatWasJustWrittenDoesNotPassForMapped(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	fd := int(f.Fd())
	var disk unix.Statfs_t
	if unix.Fstatfs(fd, &disk) != nil || disk.Type != unix.EXT4_SUPER_MAGIC && disk.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this disk may keep its pages for other reasons")
	}
	if _, err := f.Write(make([]byte, 8<<20)); err != nil {
		t.Fatal(err)
	}
	if staysCached(fd) {
		t.Error("its dirty pages count as mapped")
	}
	page, err := unix.Mmap(fd, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(page)
	if page[0] != 0 || !staysCached(fd) {
		t.Error("a mapped page is not seen")
	}
}
