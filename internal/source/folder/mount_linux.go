package folder

import (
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

// mountAt covers the disk that holds a path, and those that are mounted below it.
func mountAt(path string) (m dataset.Mount) {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	table, _ := os.ReadFile("/proc/thread-self/mountinfo")
	var mounts []uint64
	for _, device := range localDevices(string(table), filepath.Clean(path)) {
		mounts = append(mounts, tripwire.MountOf(device))
	}
	slices.Sort(mounts)
	for _, mount := range slices.Compact(mounts) {
		m.ID = m.ID*31 + mount
	}
	if m.ID != 0 {
		m.Booted = bootTime()
	}
	return m
}

// localDevices finds those of mountAt in a table of mounts. Of two mounts at one point, the later hides the earlier.
func localDevices(table, path string) (devices []uint64) {
	within := func(path, folder string) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
	}
	local, holder := map[string][]uint64{}, ""
	for line := range strings.Lines(table) {
		mount, what, _ := strings.Cut(line, " - ")
		fields := strings.Split(mount, " ")
		if len(fields) < 5 {
			continue
		}
		point := mountTable.Replace(fields[4])
		if within(path, point) && len(point) >= len(holder) {
			delete(local, holder)
			holder = point
		} else if !within(point, path) {
			continue
		}
		local[point] = nil
		if kind, _, _ := strings.Cut(what, " "); slices.Contains(localKinds, kind) {
			before, after, _ := strings.Cut(fields[2], ":")
			major, _ := strconv.ParseUint(before, 10, 32)
			minor, _ := strconv.ParseUint(after, 10, 32)
			local[point] = []uint64{unix.Mkdev(uint32(major), uint32(minor))}
		}
	}
	for _, device := range local {
		devices = append(devices, device...)
	}
	return devices
}

func bootTime() int64 {
	stat, _ := os.ReadFile("/proc/stat")
	_, rest, _ := strings.Cut(string(stat), "\nbtime ")
	text, _, _ := strings.Cut(rest, "\n")
	seconds, _ := strconv.ParseInt(text, 10, 64)
	return seconds
}
