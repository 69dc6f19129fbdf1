package guard

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// WrittenBelow returns the inodes of the files that the descendants of a process now have open for writing, by path. It keeps to the paths that have a prefix.
func WrittenBelow(root int, prefix string) map[string]uint64 {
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
func Written(prefix string) map[string]uint64 {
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
	f, err := os.Open(folder)
	if err != nil { // the process may have ended
		return nil
	}
	defer f.Close()
	names, _ := f.Readdirnames(-1)
	return names
}

func writtenBy(pids []int, prefix string) map[string]uint64 {
	found := map[string]uint64{}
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
			if syscall.Stat(fds+fd, &after) == nil && after.Ino == before.Ino && after.Dev == before.Dev {
				found[path] = after.Ino
			}
		}
	}
	return found
}
