package main

import (
	"syscall"
	"testing"
)

// These tests are about an agent that restarts after the operator has pointed its link at an older release.

// rollBack points the link at the first version, and stops the agent once it has seen that.
func (k *keeper) rollBack(p *process) {
	k.turn("out/p0/current", k.folders()[0])
	p.await(k.T, "does not lead to", 1)
	p.signal(syscall.SIGTERM)
	p.exits(k.T, 0)
}

func TestARollbackFromAReleaseThatChangedNoFileOutlastsARestart(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"a link": "ln -s db data/latest", "a mode": "chmod +x data/db", "an empty folder": "mkdir data/empty",
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t)
			p := k.agent()
			p.await(t, `"switched"`, 1)
			k.shell(change)
			p.await(t, `"switched"`, 2)
			k.rollBack(p)
			p = k.agent()
			p.await(t, "does not lead to", 1)
			k.shell("[ out/p0/current/. -ef out/p0/versions/0001-* ]")
			k.publish("B")
			p.await(t, `"switched"`, 1)
			k.expect("out/p0/current/db", "B")
		})
	}
}

func TestAHookThatWasCutShortRunsWhenTheLinkIsPointedBack(t *testing.T) {
	k := newKeeper(t, "--hook", `grep -q A "$1/db" || [ -e go ] || { echo hanging; sleep 600; }; `+indexing)
	p := k.agent()
	p.await(t, "the hook succeeded", 1)
	k.publish("B")
	p.await(t, "hanging", 1)
	k.rollBack(p)
	k.shell("touch go")
	p = k.agent()
	p.await(t, "does not lead to", 1)
	k.turn("out/p0/current", k.folders()[1])
	p.await(t, "the hook succeeded", 1)
	k.expectNoFurtherRun("AB")
}
