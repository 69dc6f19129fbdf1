package agent

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
)

// killsItsGuard starts a step that ignores SIGTERM, and then kills the guard.
const killsItsGuard = `cd "$1"; sh -c 'trap "" TERM; echo $$ > step; exec sleep 600' >/dev/null 2>&1 &
until [ -s step ]; do sleep 0.02; done; exec >/dev/null 2>&1; kill -KILL $PPID; wait`

// stepHasEnded fails if that step still runs, and then ends it.
const stepHasEnded = `step=$(cat "$1/step") || exit; if [ -e /proc/$step/fd/1 ]; then kill -KILL $step; exit 1; fi`

func TestAHookWhoseGuardIsKilledEndsBeforeItsRunDoes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if runGuarded(t.Context(), killsItsGuard, dir, outWithState(t), slog.New(slog.DiscardHandler)) == nil {
		t.Error("the run counts as a success")
	}
	if err := exec.Command("/bin/sh", "-c", stepHasEnded, "check", dir).Run(); err != nil {
		t.Errorf("the step lives on: %v", err)
	}
}

func TestAHookWhoseGuardAndAgentAreKilledEndsBeforeTheNextBegins(t *testing.T) {
	t.Parallel()
	dir, out, log := t.TempDir(), outWithState(t), slog.New(slog.DiscardHandler)
	lock, err := lockHook(t.Context(), state.HookLock, out, log)
	if err != nil {
		t.Fatal(err)
	}
	guardEnd, agentEnd, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer guardEnd.Close()
	defer agentEnd.Close()
	guard := &exec.Cmd{Path: "/proc/self/exe", Args: []string{guardName, killsItsGuard, dir}, ExtraFiles: []*os.File{guardEnd, lock}}
	if guard.Run() == nil {
		t.Fatal("the guard was not killed")
	}
	lock.Close() // as the agent's death would
	if err := runGuarded(t.Context(), stepHasEnded, dir, out, log); err != nil {
		t.Errorf("the next hook ran beside the step: %v", err)
	}
}

func outWithState(t *testing.T) string {
	out := filepath.Join(t.TempDir(), "out")
	lock, err := state.Lock(disk.OS, out)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lock.Close() })
	return out
}

func TestAServerThatAnEarlierHookLeftOutlivesAKilledGuard(t *testing.T) {
	t.Parallel()
	dir, out, log := t.TempDir(), outWithState(t), slog.New(slog.DiscardHandler)
	if err := runGuarded(t.Context(), `sleep 600 >/dev/null 2>&1 & echo $! > "$1/server"`, dir, out, log); err != nil {
		t.Fatal(err)
	}
	if runGuarded(t.Context(), killsItsGuard, dir, out, log) == nil {
		t.Error("the run counts as a success")
	}
	const stopServer = `server=$(cat "$1/server") && [ -e /proc/$server/fd/1 ] && kill -KILL $server`
	if err := exec.Command("/bin/sh", "-c", stopServer, "check", dir).Run(); err != nil {
		t.Errorf("the server was ended with the later hook: %v", err)
	}
}
