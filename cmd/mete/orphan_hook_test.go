package main

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestTheNextAgentDoesNotPruneUnderAKilledAgentsHook(t *testing.T) {
	k := newKeeper(t, "--keep", "1", "--hook", `mkdir first || exit 0
		echo $PPID > guard; echo begun; until [ -e go ] || [ ! -e hosts ]; do sleep 0.05; done; cat "$1/db" > saw; echo ended > ended`)
	p := k.agent()
	p.await(t, "begun\n", 1)
	guard, err := strconv.Atoi(strings.TrimSpace(k.read("guard")))
	check(t, err)
	// While the guard's pipe has another writer, the hook outlives its agent, as it does during its grace.
	pipe, err := syscall.Open("/proc/"+strconv.Itoa(guard)+"/fd/3", syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Skipf("needs /proc: %v", err)
	}
	defer syscall.Close(pipe)
	p.kill()
	k.publish("B")
	p = k.agent()
	p.await(t, "waiting for an earlier agent's hook", 1)
	k.shell("touch go")
	until(func() bool { return k.read("ended") != "" })
	k.expect("saw", "A")
	p.await(t, "the hook succeeded", 1)
	if folders := k.folders(); len(folders) != 1 {
		t.Errorf("the hook's version was not pruned afterwards: %v", folders)
	}
}
