package disk

import (
	"fmt"
	"os"
	"strings"
)

// syncCostBytes is about how much a disk can write in the time that one more sync takes, among many that overlap.
const syncCostBytes = 256 << 10

// SyncAllIsQuicker guesses whether one SyncAll of a folder's disk would end before so many syncs of single files or folders.
// It would not if other programs have written much that it must wait for.
func SyncAllIsQuicker(fsys FS, folder string, syncs int) bool {
	if _, real := fsys.(osFS); !real || inMemory(folder) {
		return true
	}
	meminfo, _ := os.ReadFile("/proc/meminfo") // without it, nothing is known to be waiting
	return unwrittenBytes(string(meminfo)) <= int64(syncs)*syncCostBytes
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
