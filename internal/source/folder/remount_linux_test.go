package folder

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/knownbug"
)

// describeOn describes a file whose times have fractions of a second, as if it were on such a volume.
func describeOn(r *Root, magic uint32, v volume, inode uint64) (now dataset.File, formerVersion string) {
	st := &unix.Stat_t{Ino: inode, Size: 1, Mtim: unix.Timespec{Nsec: 1}, Ctim: unix.Timespec{Nsec: 1}}
	r.devices.Store(st.Dev, timekeepingOf(magic, func() volume { return v }))
	return r.describe("a", "", st), version(st)
}

func TestAVersionRestsOnlyOnWhatItsMountKeeps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		magic         uint32
		volume        volume
		inodes, times bool // that a server believes
	}{
		{unix.EXT4_SUPER_MAGIC, volume{}, true, true},
		{unix.TMPFS_MAGIC, volume{}, true, true},
		{unix.EROFS_SUPER_MAGIC_V1, volume{}, true, false},
		{unix.EXFAT_SUPER_MAGIC, volume{}, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse.sshfs"}, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/dev/fuse"}, false, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/data"}, true, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse", Source: "/dev/shm/data"}, true, false},
		{unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse.glusterfs"}, true, true},
		{unix.SMB2_SUPER_MAGIC, volume{Options: "rw,serverino"}, true, true},
		{unix.SMB2_SUPER_MAGIC, volume{Options: "rw,noserverino"}, false, false},
	} {
		byPath, former := describeOn(new(Root), c.magic, c.volume, 1)
		served, _ := describeOn(&Root{TrustsFineTimes: true}, c.magic, c.volume, 1)
		if renumbered, _ := describeOn(new(Root), c.magic, c.volume, 2); byPath.Same(renumbered) == c.inodes {
			t.Errorf("%+v: a new inode leaves the version as it was: %t", c, c.inodes)
		}
		if c.inodes && byPath.Version != former {
			t.Errorf("%+v: release dea0d410 sees another version, and so shares no job", c)
		}
		if !served.Same(byPath) {
			t.Errorf("%+v: no seal fits both a path and a server", c)
		}
		if served.Dated == c.times {
			t.Errorf("%+v: a server vouches for the version: %t", c, !served.Dated)
		}
	}
}

func TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid(t *testing.T) {
	t.Parallel()
	var broken error
	if now, former := describeOn(new(Root), unix.FUSE_SUPER_MAGIC, volume{Kind: "fuse.sshfs"}, 1); now.Version != former {
		broken = errors.New("the two builds see two versions of one tree, and so share no job")
	}
	knownbug.Expect(t, "upgrade-splits-fuse-fleet", broken)
}

// MakeUpInodes has a Root find, when it next asks, that its disks number their files afresh.
func (r *Root) MakeUpInodes() {
	r.askDisk = func(string, uint64) (timekeeping, error) { return unsureInodes, nil }
}
