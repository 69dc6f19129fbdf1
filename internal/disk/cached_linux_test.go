package disk

import (
	"errors"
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

func TestOnlyCachedPagesOfAFileWithOneNameAreComparedOrEvicted(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	must(err)
	defer f.Close()
	name, data := f.Name(), make([]byte, 3*compareBytes)
	_, err = f.Write(data)
	must(errors.Join(err, f.Sync()))
	must(CheckCached(OS, name, 7, data[7:]))
	data[len(data)-1] = 1

	must(os.Link(name, name+"2"))
	EvictFile(OS, name, int64(len(data)))
	must(CheckCached(OS, name, 7, data[7:]))
	must(os.Remove(name + "2"))

	_, err = os.ReadFile(name)
	must(err)
	if err := CheckCached(OS, name, 7, data[7:]); !errors.Is(err, ErrCacheDiffers) {
		t.Errorf("a cached file with another last byte gives %v", err)
	}
	if !staysCached(int(f.Fd())) {
		if err := CheckCached(OS, name, 7, data[7:]); err != nil || mayBeCached(int(f.Fd())) {
			t.Errorf("a file that was not cached has been read (%v)", err)
		}
	}
}
