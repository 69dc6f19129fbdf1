package folder

import (
	"fmt"
	"os"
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
