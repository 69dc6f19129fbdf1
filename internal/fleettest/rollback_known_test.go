package fleettest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/knownbug"
	"mete/internal/state"
)

func TestAFileClosedBeforeARollbackStaysClosedThoughItsVersionIsDeleted(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), k.modeOf("db")&0o700))
		time.Sleep(2 * time.Second) // of the virtual clock, for the agent's next look
		k.turnTo("A")
		k.Await(turnedEvent)
		k.deleteRelease("B")
		var broken error
		if k.release("C"); k.modeOf("db")&0o077 != 0 {
			broken = fmt.Errorf("it has mode %v", k.modeOf("db"))
		}
		knownbug.Expect(k.T, "deleted-version-loses-chmod", broken)
	})
}

func TestAnUnpackedBackupWithNoHistoryIsNoRollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		backup := filepath.Join(k.Dir, "backup.tar")
		k.Stop()
		k.Must(exec.Command("tar", "-cf", backup, "--exclude", filepath.Base(state.Shown.In(k.Out)), "-C", k.Out, ".").Run())
		k.Agent(k.flags...).Await(switchedEvent)
		k.release("B")
		k.Stop()
		k.Must(exec.Command("tar", "-xf", backup, "-C", k.Out).Run())
		var broken error
		if k.Agent(k.flags...).Await(turnedEvent + "|" + switchedEvent); k.shown() != "B" {
			broken = fmt.Errorf("it shows %q", k.shown())
		}
		knownbug.Expect(k.T, "backup-passes-for-rollback", broken)
	})
}
