package agent

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"mete/internal/state"
)

func TestAGuardPassesOnHowTheHookEnded(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		`test "$1" = 'a b'`:         "<nil>",
		"exit 3":                    "exit status 3",
		"kill -TERM $$":             "exit status 143",
		"(true >&3) 2>&- || exit 9": "exit status 9", // the agent's pipe is not inherited
	} {
		err := runGuarded(t.Context(), command, "a b", filepath.Join(t.TempDir(), "out"), slog.New(slog.DiscardHandler))
		if fmt.Sprint(err) != want {
			t.Errorf("%s: got %v, want %s", command, err, want)
		}
	}
}

// The step has a session of its own, and its parent has ended.
func TestAGuardEndsAStepThatHasDetachedItself(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("setsid"); err != nil || runtime.GOOS != "linux" {
		t.Skip("needs Linux and setsid")
	}
	dir := t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go runGuarded(ctx, `cd "$1"; (setsid sh -c 'echo $$ > new; exec sleep 600' &); until [ -s new ]; do sleep 0.02; done; mv new step; sleep 600`,
		dir, filepath.Join(dir, "out"), slog.New(slog.DiscardHandler))
	var step int
	for ; step == 0; time.Sleep(10 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(dir, "step"))
		fmt.Sscan(string(text), &step)
	}
	stop()
	for deadline := time.Now().Add(5 * time.Minute); syscall.Kill(step, 0) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the step lives on")
		}
	}
}

// runGuarded runs the hook under a guard, with arg as $1.
func runGuarded(ctx context.Context, command, arg, out string, log *slog.Logger) error {
	return guarded{command: command, arg: arg, lock: state.HookLock, output: os.Stderr}.run(ctx, out, log)
}
