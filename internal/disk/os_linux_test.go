package disk

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSyncfsIsTrustedOnlyWhereItTells(t *testing.T) {
	for _, c := range []struct {
		disk    uint32
		release string
		want    bool
	}{
		{unix.EXT4_SUPER_MAGIC, "6.1.0-18-amd64", true},
		{unix.XFS_SUPER_MAGIC, "5.8.0", true},
		{unix.XFS_SUPER_MAGIC, "5.10.0", true},
		{unix.EXT4_SUPER_MAGIC, "5.4.0-150-generic", false},
		{unix.XFS_SUPER_MAGIC, "4.18.0-513.el8.x86_64", false},
		{unix.EXT4_SUPER_MAGIC, "", false},
		{unix.FUSE_SUPER_MAGIC, "6.1.0", false},
		{unix.NFS_SUPER_MAGIC, "6.1.0", false},
	} {
		if got := trustsSyncfs(c.disk, c.release); got != c.want {
			t.Errorf("disk %x under %q: got %t", c.disk, c.release, got)
		}
	}
}

// /proc is like FUSE in this: syncfs succeeds there, and does nothing.
func TestAnUnknownDiskIsSyncedFileByFile(t *testing.T) {
	f, err := OS.OpenFile("/proc/version", os.O_RDONLY)
	if err != nil {
		t.Skip(err)
	}
	defer f.Close()
	if err := f.SyncAll(); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("got %v", err)
	}
}

// As btrfs does, this disk shows the room of a deleted file only after a commit.
func TestRoomThatHasJustBeenFreedCounts(t *testing.T) {
	for need, want := range map[int64]error{8192: nil, 8193: unix.ENOSPC} {
		disk := unix.Statfs_t{Bsize: 4096, Blocks: 10, Bavail: 1}
		if err := checkRoom(need, &disk, func() error { disk.Bavail = 2; return nil }); err != want {
			t.Errorf("%d bytes of 8192: got %v", need, err)
		}
	}
}
