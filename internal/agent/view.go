package agent

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"mete/internal/disk"
	"mete/internal/state"
)

// The kernel keeps a lock with the mount through which it was taken. On a local disk all mounts of a folder share their locks.
// But a FUSE file system, an overlay or a network file system may be a view of the agent's folder, with locks that the agent
// cannot see. So an agent whose own folder is on such a file system records which mount it works through.

// viewLink lies among the versions. It is a symbolic link, so that every user can read it, and its target is only text.
const viewLink = ".locks-seen-through"

// mayBeView reports whether a folder is on a file system that can show another's files.
func mayBeView(dir string) bool {
	kind, _, _ := strings.Cut(disk.Mounted(disk.MountPoint(dir)), " ")
	return !disk.Local(dir) || kind == "overlay"
}

// A mountID tells one mount from the others of the same files, on this machine or another.
type mountID struct {
	boot, device string // these are the same in every container, until the machine restarts
	place        string // the host's name, the mount point and its kind, which outlast a restart
}

func mountOf(dir string) mountID {
	var info syscall.Stat_t
	_ = syscall.Stat(dir, &info) // the place still tells
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host, _ := os.Hostname()
	point := disk.MountPoint(realPath(dir, maxLinks))
	return mountID{cmp.Or(strings.TrimSpace(string(boot)), host), fmt.Sprint(info.Dev), fmt.Sprintf("%s:%s:%s", host, point, disk.Mounted(point))}
}

func (m mountID) String() string { return m.boot + " " + m.device + " " + m.place }

func parseMountID(text string) (m mountID) {
	m.boot, text, _ = strings.Cut(text, " ")
	m.device, m.place, _ = strings.Cut(text, " ")
	return m
}

// sharesLocks reports whether the two are one mount in one kernel.
func (m mountID) sharesLocks(other mountID) bool {
	return m.boot == other.boot && m.device == other.device
}

// noteView records the mount through which the agent looks for holds, if that may be in doubt.
// If it fails, 'mete run' refuses and says why. The caller holds mu.
func (s *versions) noteView() {
	if gone(s.pin.Target) || !mayBeView(s.pin.Target) {
		return
	}
	link, text := filepath.Join(s.pin.Target, viewLink), mountOf(s.pin.Target).String()
	if noted, _ := os.Readlink(link); noted != text {
		fenced, next := state.Fenced(s.pin.Name), link+disk.TempSuffix
		_ = fenced.Remove(next) // a kill may have left one
		if fenced.Symlink(text, next) == nil {
			_ = fenced.Rename(next, link)
		}
	}
}

// checkView fails if the agent could not see a lock on the version at path.
func checkView(path string) error {
	dir := filepath.Dir(path)
	if versionNamed(filepath.Base(path)) == (version{}) || !mayBeView(dir) { // the agent deletes nothing but versions
		return nil
	}
	noted, _ := os.Readlink(filepath.Join(dir, viewLink))
	if agents, own := parseMountID(noted), mountOf(dir); own.sharesLocks(agents) || own.place == agents.place { // a job may begin before the agent does
		return nil
	}
	return fmt.Errorf("cannot hold %s, because its agent does not work through this mount, and would not see the hold; "+
		"run this on the agent's machine with the agent's own --out, or a bind mount of that, or if this is that folder, restart the agent", path)
}
