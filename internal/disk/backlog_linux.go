package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// backlog estimates how many bytes in the page cache have yet to reach a folder's disk. Only ext4 says
// that of one disk, and it leaves out writes over old blocks. For any other the whole machine's must do.
func backlog(folder string) int64 {
	if inMemory(folder) {
		return 0
	}
	var st unix.Stat_t
	if unix.Stat(folder, &st) == nil {
		device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
		text, _ := os.ReadFile("/sys/fs/ext4/" + filepath.Base(device) + "/delayed_allocation_blocks")
		if blocks, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			return blocks * Block
		}
	}
	meminfo, _ := os.ReadFile("/proc/meminfo") // without it, nothing is known to be waiting
	return unwrittenBytes(string(meminfo))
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
