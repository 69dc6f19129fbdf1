package disk

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// mountTable is where Linux lists the mounts, with their paths in the form that mountEscaper gives.
const mountTable = "/proc/thread-self/mountinfo"

var mountEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// Mounted describes what is mounted at a mount point: the type of its file system, and the folder of that which shows there.
// So it tells a disk from the bind mount that lies beneath it, and stays the same when the disk is formatted or renumbered.
// It is "" where the system does not say.
func Mounted(point string) (what string) {
	table, _ := os.ReadFile(mountTable)
	for line := range strings.Lines(string(table)) {
		mount, volume, _ := strings.Cut(line, " - ")
		if fields := strings.Split(mount, " "); len(fields) > 4 && fields[4] == mountEscaper.Replace(point) {
			kind, _, _ := strings.Cut(volume, " ")
			what = kind + " " + fields[3] // a later line is of a mount on top of this one
		}
	}
	return what
}

// A Volume is a mounted file system, as the system describes it.
type Volume struct{ Kind, Source, Options string }

// VolumeOf returns the volume that has a device's number. It is zero where the system does not say.
func VolumeOf(device uint64) Volume {
	table, _ := os.ReadFile(mountTable)
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	for line := range strings.Lines(string(table)) {
		mount, volume, _ := strings.Cut(strings.TrimSpace(line), " - ")
		if m, v := strings.Split(mount, " "), strings.Split(volume, " "); len(m) > 2 && m[2] == number && len(v) > 2 {
			return Volume{v[0], v[1], v[2]}
		}
	}
	return Volume{}
}
