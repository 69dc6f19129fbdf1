package store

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
