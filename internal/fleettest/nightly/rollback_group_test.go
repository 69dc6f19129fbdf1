package nightly

import (
	"os"
	"testing"
	"time"
)

func TestAChangeOfGroupAloneOutlastsARollbackBesideARunningAgent(t *testing.T) {
	if os.Chown(t.TempDir(), -1, 5002) != nil {
		t.Skip("only root may give a folder any group")
	}
	t.Parallel()
	for name, deleted := range map[string]bool{"the bad version stays": false, "it is deleted": true} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.Must(os.Chmod(k.link(), 0o750))
				k.release("B")
				k.awaitDiskTick()
				k.Must(os.Chown(k.link(), -1, 5002))
				time.Sleep(2 * time.Second) // of the virtual clock, for the agent's next look
				k.turnTo("A")
				if k.Await(turnedEvent); deleted {
					k.deleteRelease("B")
				}
				k.release("C")
				if access := k.accessOf(""); access.Perm != 0o750 || access.Group != 5002 {
					k.Errorf("it has %+v", access)
				}
			})
		})
	}
}
