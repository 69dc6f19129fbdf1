package disk

import (
	"os"
	"strings"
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
