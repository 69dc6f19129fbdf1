package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// backlog estimates how many bytes in the page cache have yet to reach a folder's disk. Only ext4 says that of one disk, and it leaves out
// writes over old blocks. For any other the whole machine's must do, but XFS has no more than it was given since this process last synced it.
func backlog(folder string) int64 {
	if inMemory(folder) {
		return 0
	}
	var st unix.Stat_t
	_ = unix.Stat(folder, &st) // or else its device has no counters
	if blocks, err := strconv.ParseInt(strings.TrimSpace(counters("ext4", st.Dev, "delayed_allocation_blocks")), 10, 64); err == nil {
		return blocks * Block
	}
	meminfo, _ := os.ReadFile("/proc/meminfo") // without it, nothing is known to be waiting
	bytes := unwrittenBytes(string(meminfo))
	before, _ := givenAtSync.Load(st.Dev)
	synced, _ := before.(int64)
	if given := givenToXFS(st.Dev); given > 0 && given >= synced {
		return min(bytes, given-synced)
	}
	return bytes
}

// givenAtSync has, by device, what givenToXFS returned just before the last SyncAll.
var givenAtSync sync.Map

// noteSyncAll comes before a SyncAll of a descriptor's disk.
func noteSyncAll(fd int) {
	var st unix.Stat_t
	if unix.Fstat(fd, &st) == nil {
		givenAtSync.Store(st.Dev, givenToXFS(st.Dev))
	}
}

// givenToXFS returns how many bytes all programs have written to a device's files since it was mounted, or 0 if that is unknown.
func givenToXFS(device uint64) int64 { return writtenBytes(counters("xfs", device, "stats/stats")) }

func writtenBytes(stats string) (bytes int64) {
	_, line, _ := strings.Cut(stats, "\nxpc ")
	fmt.Sscan(line, new(int64), &bytes)
	return bytes
}

// counters reads a file of the kernel's about one file system. It returns "" if the device has another kind.
func counters(kind string, device uint64, file string) string {
	name, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return ""
	}
	text, _ := os.ReadFile(filepath.Join("/sys/fs", kind, filepath.Base(name), file))
	return string(text)
}

// unwrittenBytes returns how much of the page cache has yet to reach any disk.
func unwrittenBytes(meminfo string) (bytes int64) {
	for line := range strings.Lines(meminfo) {
		if name, value, _ := strings.Cut(line, ":"); name == "Dirty" || name == "Writeback" {
			var kilobytes int64
			fmt.Sscan(value, &kilobytes)
			bytes += kilobytes << 10
		}
	}
	return bytes
}
