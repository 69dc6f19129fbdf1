package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/tripwire"
)

// mountTable escapes these characters in a path.
var mountTable = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// localKinds are the file systems whose change times this machine's kernel keeps.
var localKinds = []string{"ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "bcachefs", "zfs", "overlay"}

// mountAt names the mount of the disk that holds a path. Of the disks below it only a restart of the machine counts,
// since the whole tree would otherwise be read again whenever one of them had been away.
func mountAt(path string) (m dataset.Mount) {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	table, _ := os.ReadFile("/proc/thread-self/mountinfo")
	if device, local := localDevice(string(table), filepath.Clean(path)); local {
		m = dataset.Mount{ID: tripwire.MountOf(device), Booted: bootTime()}
	}
	return m
}

// localDevice reports whether a table of mounts has a local disk at or below a path. It returns the device of the one that holds
// the path, or else zero. Of two mounts at one point, the later hides the earlier.
func localDevice(table, path string) (device uint64, local bool) {
	within := func(path, folder string) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
	}
	holder, below := "", false
	for line := range strings.Lines(table) {
		mount, what, _ := strings.Cut(line, " - ")
		fields := strings.Split(mount, " ")
		if len(fields) < 5 {
			continue
		}
		point := mountTable.Replace(fields[4])
		kind, _, _ := strings.Cut(what, " ")
		isLocal := slices.Contains(localKinds, kind)
		if !within(path, point) {
			below = below || isLocal && within(point, path)
		} else if len(point) >= len(holder) {
			var major, minor uint32
			if holder, local = point, isLocal; local {
				_, _ = fmt.Sscanf(fields[2], "%d:%d", &major, &minor) // or else only a restart counts
			}
			device = unix.Mkdev(major, minor)
		}
	}
	return device, local || below
}

func bootTime() int64 {
	stat, _ := os.ReadFile("/proc/stat")
	_, rest, _ := strings.Cut(string(stat), "\nbtime ")
	text, _, _ := strings.Cut(rest, "\n")
	seconds, _ := strconv.ParseInt(text, 10, 64)
	return seconds
}
