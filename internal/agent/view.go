package agent

import (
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

// mountNames returns two names for the mount that a folder is on. The first is the same in every container
// until the machine restarts. The second outlasts a restart, for jobs that begin before the agent does.
func mountNames(dir string) (byNumber, byPlace string) {
	var info syscall.Stat_t
	_ = syscall.Stat(dir, &info) // a folder that is not there has no versions to hold
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host, _ := os.Hostname()
	if len(boot) == 0 {
		boot = []byte(host)
	}
	mount := disk.MountPoint(dir)
	return fmt.Sprintf("%s:%d", strings.TrimSpace(string(boot)), info.Dev), fmt.Sprintf("%s:%s:%s", host, mount, disk.Mounted(mount))
}

// noteView records the mount through which the agent looks for holds, if that may be in doubt.
// If it fails, 'mete run' refuses and says why. The caller holds mu.
func (s *versions) noteView() {
	if gone(s.pin.Target) || !mayBeView(s.pin.Target) {
		return
	}
	byNumber, byPlace := mountNames(s.pin.Target)
	link, text := filepath.Join(s.pin.Target, viewLink), byNumber+" "+byPlace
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
	number, place, _ := strings.Cut(noted, " ")
	if byNumber, byPlace := mountNames(dir); number == byNumber || place == byPlace {
		return nil
	}
	return fmt.Errorf("cannot hold %s, because its agent does not work through this mount, and would not see the hold; "+
		"run this on the agent's machine with the agent's own --out, or a bind mount of that, or if this is that folder, restart the agent", path)
}
