//go:build !linux

package folder

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Only Linux's file systems are known to keep true change times.

func timekeepingAt(path string, _ uint64) (timekeeping, error) {
	var st unix.Statfs_t
	err := unix.Statfs(path, &st)
	if kind := unix.ByteSliceToString(st.Fstypename[:]); strings.Contains(kind, "fuse") || kind == "exfat" {
		return madeUpTimes, err
	}
	return unsureTimes, err
}

func hasBirthTime(string) bool { return false }

func isMountRoot(string) (mounted, known bool) { return false, false }

func protect(*os.File, int64, int, bool) {}

func awaitWrite(*os.File, int64) {}
