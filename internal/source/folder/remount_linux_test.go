package folder

import (
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
)

// describeOn describes a file as if it were on such a volume, and its times had this fraction of a second.
func describeOn(magic uint32, v volume, inode uint64, fraction int64) (now dataset.File, formerVersion string) {
	st := &unix.Stat_t{Ino: inode, Size: 1, Mtim: unix.NsecToTimespec(fraction), Ctim: unix.NsecToTimespec(fraction)}
	var r Root
	r.devices.Store(st.Dev, timekeepingOf(magic, func() volume { return v }))
	return r.describe("a", "", st), version(st)
}

func TestAVersionRestsOnlyOnWhatItsMountKeeps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		magic               uint32
		volume              volume
		inodes, fine, whole bool // whether inodes, times with a fraction and times with none are believed
	}{
		{unix.EXT4_SUPER_MAGIC, volume{Options: "rw,errors=remount-ro"}, true, true, false},
		{unix.EXT4_SUPER_MAGIC, volume{Options: "ro"}, true, false, false},
		{unix.XFS_SUPER_MAGIC, volume{Options: "ro,inode64"}, true, false, false},
		{unix.NFS_SUPER_MAGIC, volume{Options: "ro,vers=4.2"}, true, true, false},
		{lustreMagic, volume{Options: "ro"}, true, true, true},
		{unix.TMPFS_MAGIC, volume{}, true, false, false},
		{unix.SQUASHFS_MAGIC, volume{}, true, false, false},
		{unix.EROFS_SUPER_MAGIC_V1, volume{}, true, false, false},
		{unix.EXFAT_SUPER_MAGIC, volume{}, false, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse.sshfs"}, false, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/dev/fuse"}, false, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/data"}, true, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/dev/shm/data"}, true, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse.glusterfs"}, true, false, false},
		{unix.SMB2_SUPER_MAGIC, volume{Options: "rw,serverino"}, true, false, false},
		{unix.SMB2_SUPER_MAGIC, volume{Options: "rw,noserverino"}, false, false, false},
	} {
		fine, former := describeOn(c.magic, c.volume, 1, 1)
		if renumbered, _ := describeOn(c.magic, c.volume, 2, 1); fine.Same(renumbered) == c.inodes {
			t.Errorf("%+v: a new inode leaves the version as it was: %t", c, c.inodes)
		}
		if c.inodes && fine.Version != former {
			t.Errorf("%+v: release dea0d410 saved this file under another version", c)
		}
		if whole, _ := describeOn(c.magic, c.volume, 1, 0); fine.Dated == c.fine || whole.Dated == c.whole {
			t.Errorf("%+v: a time with a fraction is believed: %t, and one with none: %t", c, !fine.Dated, !whole.Dated)
		}
	}
}

// MakeUpInodes has a Root find, when it next asks, that its disks number their files afresh.
func (r *Root) MakeUpInodes() {
	r.askDisk = func(string, uint64) (timekeeping, error) { return unsureInodes, nil }
}
