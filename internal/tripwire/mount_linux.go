package tripwire

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// MountOf names the present mount of the local file system on a device. It is zero if the system does not say.
//
// A change time proves something only within one mount, since a write can reach the disk before its times do, and the power may fail in between.
// The name is the same in every mount namespace, so that containers and restarted services agree on it.
func MountOf(device uint64) uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	// These drivers make a folder in sysfs at each mount, and its inode number is not used again before the next boot.
	var folder unix.Stat_t
	if block, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device))); err == nil {
		for _, driver := range []string{"ext4", "xfs", "f2fs"} {
			if unix.Stat(filepath.Join("/sys/fs", driver, filepath.Base(block)), &folder) == nil {
				break
			}
		}
	}
	return xxh3.HashSeed(boot, folder.Ino) | 1
}
