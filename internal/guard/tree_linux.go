package guard

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// adoptOrphans makes this process the parent of any descendant whose own parent ends.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// Program returns a path to the running program, which holds even if an upgrade has replaced its file.
func Program() (string, error) {
	const path = "/proc/self/exe"
	if _, err := os.Stat(path); err != nil { // as in a chroot with no /proc
		return exec.LookPath(os.Args[0])
	}
	return path, nil
}

// descendants lists those of this process, parents first, if ProcessTree can.
func descendants() (found []*os.Process, listed bool) {
	children, listed := ProcessTree()
	self, _ := os.FindProcess(os.Getpid())
	defer self.Release()
	return OpenDescendants(self, children), listed
}

// ProcessTree returns the children of each process. It cannot if /proc is missing, or has another namespace's numbers.
func ProcessTree() (children map[int][]int, listed bool) {
	self, _ := os.Readlink("/proc/self")
	entries, err := os.ReadDir("/proc")
	if err != nil || self != strconv.Itoa(os.Getpid()) {
		return nil, false
	}
	children = map[int][]int{}
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			parent := parentOf(pid)
			children[parent] = append(children[parent], pid)
		}
	}
	return children, true
}

// OpenDescendants opens the descendants of root that a scan of /proc has shown, given by parent.
//
// On a busy machine the scan takes seconds, in which an id may pass to another process. So each is opened, as a pidfd
// that means one process for good, and is kept only if its parent is then still root or one that was kept.
func OpenDescendants(root *os.Process, children map[int][]int) (found []*os.Process) {
	kept := map[int]*os.Process{root.Pid: root}
	descends := func(pid int) bool {
		parent := parentOf(pid)
		return kept[parent] != nil && !errors.Is(kept[parent].Signal(syscall.Signal(0)), os.ErrProcessDone)
	}
	for queue := children[root.Pid]; len(queue) > 0; queue = queue[1:] {
		pid := queue[0]
		queue = append(queue, children[pid]...)
		delete(children, pid)
		p, _ := os.FindProcess(pid) // it never fails on Unix
		// If the parent ends during the first check, the second finds that a guard has adopted the child.
		if ours := descends(pid); ours || descends(pid) {
			kept[pid], found = p, append(found, p)
		} else {
			_ = p.Release()
		}
	}
	return found
}

// parentOf returns 0 if there is no such process.
func parentOf(pid int) (parent int) {
	stat, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat") // "PID (NAME) STATE PARENT ...", with any bytes in NAME
	var state string
	_, _ = fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &parent)
	return parent
}
