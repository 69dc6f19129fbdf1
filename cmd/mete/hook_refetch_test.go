package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

func TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns(t *testing.T) {
	k := newKeeper(t, "--hook", `(cat; until [ -e resume ]; do sleep 0.05; done) < "$1/db" > "$1/index"`)
	p := k.agent()
	indexed := func() bool { return k.read("out/p0/current/index") == "A" || p.gone() }
	until(indexed)
	check(t, os.Rename(k.folders()[0], filepath.Join(k.dir, "trash")))
	p.await(t, "will be fetched again(?s:.*)msg=switched", 1)
	check(t, os.WriteFile(filepath.Join(k.dir, "resume"), nil, 0o600))
	p.await(t, "the hook succeeded", 1)
	var broken error
	if !indexed() {
		broken = errors.New("the hook counts as a success, and the version has no index")
	}
	knownbug.Expect(t, "refetch-in-hook-loses-index", broken)
}

func TestAHookThatMovesItsVersionAwayAndWorksOnRunsOnce(t *testing.T) {
	k := newKeeper(t, "--hook", `cat "$1/db" >> runs; rm -rf live; mv "$1" live; until [ -e resume ]; do sleep 0.05; done`)
	p := k.agent()
	p.await(t, "will be fetched again(?s:.*)msg=switched", 1)
	check(t, os.WriteFile(filepath.Join(k.dir, "resume"), nil, 0o600))
	p.await(t, "the hook succeeded", 1)
	k.expectNoFurtherRun("A")
}
