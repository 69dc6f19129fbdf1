package folder

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAVersionHasNoInodeThatItsMountMadeUp(t *testing.T) {
	t.Parallel()
	for magic, same := range map[uint32]bool{unix.FUSE_SUPER_MAGIC: true, unix.EXT4_SUPER_MAGIC: false, unix.TMPFS_MAGIC: false} {
		r := new(Root) // as 'mete vault' has it too, so that one seal fits for both
		r.devices.Store(unix.Stat_t{}.Dev, timekeepingOf(magic))
		if r.describe("a", "", &unix.Stat_t{Ino: 1}).Same(r.describe("a", "", &unix.Stat_t{Ino: 2})) != same {
			t.Errorf("on a file system of type %x, a new inode leaves the version as it was: %t", magic, !same)
		}
	}
}
