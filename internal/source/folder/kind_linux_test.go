package folder_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// inMemory returns a new folder on tmpfs.
func inMemory(t *testing.T) string {
	var st unix.Statfs_t
	if unix.Statfs("/dev/shm", &st) != nil || st.Type != unix.TMPFS_MAGIC || unix.Access("/dev/shm", unix.W_OK) != nil {
		t.Skip("no tmpfs can be written to")
	}
	dir, err := os.MkdirTemp("/dev/shm", "mete")
	Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func TestChangeTimesInMemoryAreNotBelieved(t *testing.T) {
	t.Parallel()
	file, err := os.CreateTemp(inMemory(t), "mete")
	Must(t, err)
	Must(t, file.Close())
	if f := MustList(t, MustNew(t, file.Name()))[0]; !source.VersionIsMtime(f) {
		t.Errorf("listed %+v", f)
	}
}

func TestAFileThatOnlySeemsEmptyIsRefused(t *testing.T) {
	t.Parallel()
	if _, err := MustNew(t, "/proc/version").List(t.Context()); !errors.Is(err, source.ErrUnsupported) {
		t.Error(err)
	}
}

func TestAWriteThroughAMappingAfterAReadMakesANewVersion(t *testing.T) {
	t.Parallel()
	file, err := os.OpenFile(TempFile(t, "0"), os.O_RDWR, 0)
	Must(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	Must(t, err)
	defer unix.Munmap(mapped)
	mapped[0] = '1'
	src := MustNew(t, file.Name())
	read := MustList(t, src)[0]
	MustRead(t, src, read, 0, 1)
	mapped[0] = '2'
	if !source.VersionIsMtime(read) && MustList(t, src)[0].Same(read) {
		t.Error("the file has other bytes under a version that is trusted")
	}
}
