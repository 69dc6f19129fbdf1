package folder_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestChangeTimesInMemoryAreNotBelieved(t *testing.T) {
	t.Parallel()
	var st unix.Statfs_t
	if unix.Statfs("/dev/shm", &st) != nil || st.Type != unix.TMPFS_MAGIC || unix.Access("/dev/shm", unix.W_OK) != nil {
		t.Skip("no tmpfs can be written to")
	}
	file, err := os.CreateTemp("/dev/shm", "mete")
	Must(t, err)
	defer os.Remove(file.Name())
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
