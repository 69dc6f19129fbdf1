package guard

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"mete/internal/disk"
)

// WrittenBelow returns the files that the descendants of a process now have open for writing, by path. It keeps to the paths that have a prefix.
func WrittenBelow(root int, prefix string) map[string]disk.Info {
	self := strconv.Itoa(os.Getpid())
	if seen, _ := os.Readlink("/proc/self"); seen != self { // the numbers are another namespace's
		return nil
	}
	children := childrenOf
	if _, err := os.Stat("/proc/self/task/" + self + "/children"); err != nil { // not every kernel has those
		tree, _ := ProcessTree()
		children = func(pid int) []int { return tree[pid] }
	}
	family := children(root)
	for i := 0; i < len(family); i++ {
		for _, child := range children(family[i]) {
			if !slices.Contains(family, child) {
				family = append(family, child)
			}
		}
	}
	return writtenBy(family, prefix)
}

// Written is WrittenBelow for all the processes that this one may look into.
func Written(prefix string) map[string]disk.Info {
	tree, _ := ProcessTree()
	return writtenBy(slices.Concat(slices.Collect(maps.Values(tree))...), prefix)
}

func childrenOf(pid int) (children []int) {
	tasks := "/proc/" + strconv.Itoa(pid) + "/task/"
	for _, task := range namesIn(tasks) {
		list, _ := os.ReadFile(tasks + task + "/children")
		for field := range strings.FieldsSeq(string(list)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

func namesIn(folder string) []string {
	names, _ := disk.OS.ReadDir(folder) // the process may have ended
	return names
}

func writtenBy(pids []int, prefix string) map[string]disk.Info {
	found := map[string]disk.Info{}
	for _, pid := range pids {
		fds := "/proc/" + strconv.Itoa(pid) + "/fd/"
		for _, fd := range namesIn(fds) {
			path, _ := os.Readlink(fds + fd)
			if !strings.HasPrefix(path, prefix) {
				continue
			}
			// The link's own mode says how the file is open. The number may pass to another file at any time, so it is followed before and after.
			var before, link, after syscall.Stat_t
			if syscall.Stat(fds+fd, &before) != nil || syscall.Lstat(fds+fd, &link) != nil || link.Mode&syscall.S_IWUSR == 0 {
				continue
			}
			if info, err := disk.OS.Stat(path); err == nil && syscall.Stat(fds+fd, &after) == nil && info.ID == before.Ino && info.ID == after.Ino {
				found[path] = info
			}
		}
	}
	return found
}
