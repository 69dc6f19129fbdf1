package main

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestRunHoldsItsVersionUntilItsCommandEnds(t *testing.T) {
	t.Parallel()
	for name, killed := range map[string]bool{"the command exits": false, "run is killed first": true} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, "--keep", "1")
			p := k.agent()
			p.await(t, `"switched"`, 1)
			first := filepath.Base(k.folders()[0])
			job := spawn(t, k.dir, "job", "run", "out/p0", "--", "sh", "-c",
				`echo begun; until [ -e go ] || [ ! -e hosts ]; do sleep 0.05; done; cat "$METE_PATH/db" > read; exit 7`)
			if job.await(t, "begun", 1); killed {
				check(t, job.cmd.Process.Signal(syscall.SIGKILL))
			}
			for n, db := range []string{"B", "C"} {
				k.publish(db)
				p.await(t, `"switched"`, n+2)
			}
			spawn(t, k.dir, "named", "run", "out/p0", "--release", first, "--", "sh", "-c", `grep -q A "$METE_PATH/db"`).exits(t, 0)
			k.shell("touch go")
			until(func() bool { return len(k.folders()) == 1 || p.gone() })
			if k.expect("read", "A"); !killed {
				job.exits(t, 7)
			}
			for _, args := range [][]string{{"out/p0", "--release", first}, {"out/p0", "--release", "../current"}, {"data"}} {
				spawn(t, k.dir, "lacking", append(append([]string{"run"}, args...), "--", "sh", "-c", "exit 0")...).exits(t, 1)
			}
		})
	}
}

func TestRunPassesOnSignals(t *testing.T) {
	k := newKeeper(t)
	k.agent().await(t, `"switched"`, 1)
	job := spawn(t, k.dir, "job", "run", "out/p0", "--", "sh", "-c", `trap 'echo warned' USR1; trap 'exit 9' TERM; echo begun; while [ -e hosts ]; do sleep 0.05; done`)
	job.await(t, "begun", 1)
	check(t, job.cmd.Process.Signal(syscall.SIGUSR1))
	job.await(t, "warned", 1)
	check(t, job.cmd.Process.Signal(syscall.SIGTERM))
	job.exits(t, 9)
}
