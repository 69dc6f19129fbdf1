package state

import (
	"path/filepath"
	"strings"
	"time"

	"mete/internal/disk"
)

// A pause can come at any step, and outlast a claim. So each change to the disk first asks whether the claim still holds.

// claimTrust is how long a renewal answers that question. It leaves a busy file server time for the next renewal.
const claimTrust = claimLife / 4

// Fenced returns the machine's disk, for changing an output or a path in a state folder. The FS of a Folder is fenced already.
func Fenced(path string) disk.FS { return disk.Fenced(disk.OS, claimFence(path)) }

// CheckClaim fails if this process has held an output by a claim, and no longer does. Unlike CheckLock, it seldom looks at the disk.
func CheckClaim(out string) error { return claimFence(out).Check() }

// A claimFence is the disk.Fence of an output, or of a path in a state folder.
type claimFence string

// Check looks at the disk only if a renewal is overdue. It goes by both clocks, since the steady one stops while a machine sleeps.
func (path claimFence) Check() error {
	if l := lockAround(string(path)); l != nil && l.claim != "" {
		if at := l.renewed.Load(); at == nil || l.released.Load() || max(time.Since(*at), time.Since(at.Round(0))) > claimTrust {
			return l.check()
		}
	}
	return nil
}

// lockAround is lockCovering for a path that may lie in a state folder, as earlier jobs and second copies do.
func lockAround(path string) *heldLock {
	l, end := lockCovering(path), strings.LastIndex(path, dirSuffix+"/")
	if l != nil || end < 0 {
		return l
	}
	if l := lockCovering(path[:end+len(dirSuffix)]); l != nil { // a long name cannot be read back from its state folder's
		return l
	}
	dir, hidden := filepath.Split(path[:end])
	return lockAround(dir + strings.TrimPrefix(hidden, "."))
}
