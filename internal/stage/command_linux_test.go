package stage

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// The script leads its session, as under cron or systemd. The command ends once its guard has left the script's process group.
func TestTheEndOfACommandLeavesAStoppedNeighbourAlone(t *testing.T) {
	t.Parallel()
	program, err := os.Executable()
	folder := t.TempDir()
	if err != nil || os.Symlink(program, filepath.Join(folder, guardName)) != nil {
		t.Fatal("cannot give the guard its name", err)
	}
	script := exec.Command("sh", "-c", `
		stopped() { grep -q '^State:.T' /proc/$!/status; }
		sleep 600 >/dev/null 2>&1 &
		trap 'kill -KILL $!' EXIT
		kill -STOP $!
		until stopped; do sleep 0.01; done
		PATH=$1:$PATH `+guardName+` $$ /bin/sh sh -c 'until [ $(cut -d " " -f 5 /proc/$PPID/stat) = $PPID ]; do sleep 0.01; done' && stopped`, "sh", folder)
	script.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if out, err := script.CombinedOutput(); err != nil {
		t.Errorf("the neighbour did not stay stopped: %v\n%s", err, out)
	}
}
