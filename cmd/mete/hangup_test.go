package main

import (
	"os/signal"
	"syscall"
	"testing"
)

func TestAGetThatIsDoneSucceedsThoughItsTerminalHangsUp(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("under nohup, mete ignores that signal too")
	}
	f := serveOneFile(t)
	initFleet(t, f.dir, 1)
	p := f.start("p0", "get", f.vault.url("p0"), "--out", "copy", "--fleet", "fleet.json", "--key", "keys/p0.key", "--linger", "1h")
	p.await(t, saysDone, 1)
	p.signal(syscall.SIGHUP)
	p.exits(t, 0)
}
