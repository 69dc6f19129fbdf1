package main

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/status"
)

// These tests are about what others do to an agent's folder, or in it, while the agent runs.

func TestAnAgentWhoseLinkIsPointedElsewhereIsNotShownAsDone(t *testing.T) {
	k := newKeeper(t)
	p := k.agent()
	p.await(t, `"switched"`, 1)
	k.publish("B")
	p.await(t, `"switched"`, 2)
	older, latest := k.folders()[0], k.folders()[1]

	k.turn("out/p0/current", older)
	k.shows(k.names, status.Failed, "does not lead to")
	k.expect("out/p0/current/db", "A") // it may be a rollback, which is not undone
	k.turn("out/p0/current", latest)
	k.shows(k.names, status.Done, "")

	k.turn("out/p0/current", k.dir)
	k.shows(k.names, status.Failed, "does not lead to")
	check(t, os.Remove(filepath.Join(k.dir, "out/p0/current")))
	k.shows(k.names, status.Done, "")
	k.expect("out/p0/current/db", "B")
}
