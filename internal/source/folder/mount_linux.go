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

// mountAt names the mount of the disk that holds a path, and those of the disks below it.
func mountAt(path string) (m dataset.Mount) {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	table, _ := os.ReadFile("/proc/thread-self/mountinfo")
	device, below, local := localDevices(string(table), filepath.Clean(path))
	if local {
		m = dataset.Mount{ID: tripwire.MountOf(device), Booted: bootTime()}
	}
	for _, other := range below {
		if id := tripwire.MountOf(other); id != m.ID {
			if m.Disks == nil {
				m.Disks = map[uint64]uint64{}
			}
			m.Disks[other] = id
		}
	}
	return m
}

// localDevices reports whether a table of mounts has a local disk at or below a path. It returns the device of the one that holds
// the path, or else zero, and those of the ones below. Of two mounts at one point, the later hides the earlier.
func localDevices(table, path string) (device uint64, below []uint64, local bool) {
	within := func(path, folder string) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
	}
	holder := ""
	for line := range strings.Lines(table) {
		mount, what, _ := strings.Cut(line, " - ")
		fields := strings.Split(mount, " ")
		if len(fields) < 5 {
			continue
		}
		point := mountTable.Replace(fields[4])
		kind, _, _ := strings.Cut(what, " ")
		isLocal := slices.Contains(localKinds, kind)
		var major, minor uint32
		if isLocal {
			_, _ = fmt.Sscanf(fields[2], "%d:%d", &major, &minor) // or else only a restart counts
		}
		if holds := within(path, point); holds && len(point) >= len(holder) {
			holder, device, local = point, unix.Mkdev(major, minor), isLocal
		} else if !holds && isLocal && within(point, path) {
			below = append(below, unix.Mkdev(major, minor))
		}
	}
	return device, below, local || below != nil
}

func bootTime() int64 {
	stat, _ := os.ReadFile("/proc/stat")
	_, rest, _ := strings.Cut(string(stat), "\nbtime ")
	text, _, _ := strings.Cut(rest, "\n")
	seconds, _ := strconv.ParseInt(text, 10, 64)
	return seconds
}
