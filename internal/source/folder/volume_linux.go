package folder

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A volume is a mounted file system, as the system describes it.
type volume struct{ Kind, Source, Options string }

// volumeOf returns the volume that has a device's number. It is zero where the system does not say.
func volumeOf(device uint64) volume {
	table, _ := os.ReadFile("/proc/thread-self/mountinfo")
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	for line := range strings.Lines(string(table)) {
		mount, what, _ := strings.Cut(strings.TrimSpace(line), " - ")
		if m, v := strings.Split(mount, " "), strings.Split(what, " "); len(m) > 2 && m[2] == number && len(v) > 2 {
			return volume{v[0], v[1], v[2]}
		}
	}
	return volume{}
}

// has reports whether the file system itself, and not only one of its mounts, has an option.
func (v volume) has(option string) bool {
	return slices.Contains(strings.Split(v.Options, ","), option)
}

// wholeFileSystems are those of FUSE that are meant to store inode numbers, or to pass a disk's on.
var wholeFileSystems = []string{"ceph-fuse", "glusterfs", "juicefs", "mergerfs", "virtiofs"}

// keepsInodes reports whether a FUSE or SMB volume gives a file the same inode number at each mount.
func (v volume) keepsInodes() bool {
	// bindfs and its like show another folder, and name it as their source.
	showsFolder := v.Kind == "fuse" && strings.HasPrefix(v.Source, "/") && (!strings.HasPrefix(v.Source, "/dev/") || strings.HasPrefix(v.Source, "/dev/shm/"))
	return showsFolder || v.has("serverino") || slices.Contains(wholeFileSystems, strings.TrimPrefix(v.Kind, "fuse."))
}
