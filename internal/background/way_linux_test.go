package background

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEveryThreadGivesWayOnceTheProcessHasStarted(t *testing.T) {
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy != unix.SCHED_NORMAL {
		t.Skip("this process's scheduling is left alone")
	}
	if os.Getenv("METE_TEST_ALONE") == "" { // it lowers the priority of its process for good
		alone := exec.Command(os.Args[0], "-test.timeout=3m", "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "METE_TEST_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	began := time.Now()
	Enter(t.Context(), 19)
	for all := false; !all; {
		all = true
		eachThread(func(id int) {
			if attr, err := unix.SchedGetAttr(id, 0); err == nil {
				all = all && attr.Policy == unix.SCHED_BATCH && attr.Nice == 19
			}
		})
	}
	if used := ProcessorTime(); used < startCost && time.Since(began) < longestStart {
		t.Errorf("it gave way after only %v of processor time", used)
	}
}
