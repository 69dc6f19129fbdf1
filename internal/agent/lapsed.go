package agent

import (
	"context"
	"fmt"
	"os"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/state"
)

// Machines that share an agent's folder may not see each other's locks, and one takes over if the other stalls for a minute.
// Nothing can stop a hook that runs there. So while the hook runs, its lock file names the mount through which it was locked.
// The guard empties the file when the hook and its descendants have ended.

// runsElsewhere reports whether another machine's hook is on record as running.
func (s *versions) runsElsewhere() bool {
	dir := state.Dir(s.pin.Name)
	if disk.Local(dir) {
		return false
	}
	noted, _ := disk.ReadFile(disk.OS, state.HookLock.In(dir))
	return len(noted) > 0 && !mountOf(dir).onMachineOf(parseMountID(string(noted)))
}

// onMachineOf reports whether another mount is this one, or was this one before the machine restarted or the disk was mounted again.
func (m mountID) onMachineOf(other mountID) bool {
	return m.sharesLocks(other) || m.place == other.place
}

// noteRunning writes that record into a lock file. A full disk is no reason to skip the command.
func noteRunning(lock *os.File, out string) {
	if dir := state.Dir(out); !disk.Local(dir) {
		_, _ = lock.WriteAt([]byte(mountOf(dir).String()), 0)
		_ = lock.Sync()
	}
}

// awaitOtherMachine waits until no other machine's hook is on record, or ctx ends. Meanwhile the hook counts as failed.
func (h *hook) awaitOtherMachine(ctx context.Context) {
	if !h.versions.runsElsewhere() {
		return
	}
	err := fmt.Errorf("another machine's hook may still be running, so none is started here; if you are sure that it has ended, remove %s",
		state.HookLock.In(state.Dir(h.versions.locked())))
	h.log.Error(err.Error())
	defer h.failure.Store(nil)
	for h.versions.runsElsewhere() && ctx.Err() == nil {
		h.failure.Store(&hookFailure{h.versions.current(), err})
		_ = backoff.Sleep(ctx, checkWhileServing)
	}
}
