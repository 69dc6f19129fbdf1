package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"mete/internal/state"
)

// viewOf returns a FUSE mount that shows a folder, and keeps its locks to itself.
func viewOf(t *testing.T, folder string) string {
	view := t.TempDir()
	if said, err := exec.Command("bindfs", "-o", "attr_timeout=0,entry_timeout=0,negative_timeout=0", folder, view).CombinedOutput(); err != nil {
		t.Skipf("needs bindfs, and the right to mount: %v %s", err, said)
	}
	t.Cleanup(func() { exec.Command("fusermount", "-uz", view).Run() })
	return view
}

func TestRunStartsAJobOnlyIfTheAgentCanSeeItsHold(t *testing.T) {
	t.Parallel()
	for name, agentOnFUSE := range map[string]bool{"the agent has the disk": false, "the agent has the view": true} {
		t.Run(name, func(t *testing.T) {
			k, disk := newKeeper(t), t.TempDir()
			agents, others := disk, viewOf(t, disk)
			if agentOnFUSE {
				agents = viewOf(t, disk)
			}
			p := spawn(t, k.dir, "agent", "agent", k.url, "--out", agents+"/ref", "--every", "50ms", "--settle", "0s")
			defer p.kill()
			p.await(t, "switched", 1)
			spawn(t, k.dir, "seen", "run", agents+"/ref", "--", "true").exits(t, 0)
			unseen := spawn(t, k.dir, "unseen", "run", others+"/ref", "--", "true")
			unseen.exits(t, 1)
			unseen.await(t, "would not see the hold", 1)
		})
	}
}

func TestAHungPrepareHoldsUpNoLaterRelease(t *testing.T) {
	k := newKeeper(t, "--patience", "100ms", "--prepare", `if grep -q X "$1/db"; then echo "hangs on $(cat "$1/db")"; while [ -e hosts ]; do sleep 0.05; done; fi`)
	p := k.agent()
	p.await(t, `"switched"`, 1)
	for _, db := range []string{"X1", "X2"} {
		k.publish(db)
		p.await(t, "hangs on "+db, 1)
	}
	k.publish("B")
	p.await(t, `"switched"`, 2)
	k.expect("out/p0/current/db", "B")
}

func TestNoHookStartsWhileAnotherMachinesIsOnRecordAsRunning(t *testing.T) {
	k, disk := newKeeper(t), t.TempDir()
	first, second := viewOf(t, disk)+"/ref", viewOf(t, disk)+"/ref"
	agent := func(name, out string) *process {
		return spawn(t, k.dir, name, "agent", k.url, "--out", out, "--every", "50ms", "--settle", "0s",
			"--hook", `printf '(' >> runs; echo begun; until [ -e go ] || [ ! -e hosts ]; do sleep 0.05; done; printf ')' >> runs`)
	}
	stalled := agent("stalled", first)
	defer stalled.kill()
	stalled.await(t, "begun", 1)
	stalled.signal(syscall.SIGSTOP)
	claims, _ := filepath.Glob(filepath.Join(state.Dir(filepath.Join(disk, "ref", "versions")), "claim-*"))
	for _, claim := range claims { // which spares the minute that it takes to lapse
		check(t, os.Remove(claim))
	}

	next := agent("next", second)
	defer next.kill()
	if next.await(t, "may still be running|begun", 1); strings.Contains(string(next.output()), "begun") {
		t.Fatal("two hooks run at once")
	}
	k.shell("touch go")
	next.await(t, "the hook succeeded", 1)
	k.expect("runs", "()()")
}

func TestTheHookRunsAgainOnAVersionThatIsFetchedAgainBesideOtherFiles(t *testing.T) {
	k := newKeeper(t, "--prepare", `touch "$1/index"`, "--hook", `cp "$1/db" "$1/unpacked"`)
	p := k.agent()
	p.await(t, "the hook succeeded", 1)
	k.shell("mv out/p0/versions/0001-* trash")
	p.await(t, "the hook succeeded", 2)
	k.expect("out/p0/current/unpacked", "A")
}
