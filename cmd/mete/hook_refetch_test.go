package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]string{"moved away": "", "deleted": "; rm -r trash"} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, "--hook", `(cat; until [ -e resume ]; do sleep 0.05; done) < "$1/db" > "$1/index"`)
			p := k.agent()
			until(func() bool { return k.read("out/p0/current/index") == "A" || p.gone() })
			k.shell("mv out/p0/versions/0001-* trash" + remove)
			p.await(t, "will be fetched again(?s:.*)msg=switched", 1)
			check(t, os.WriteFile(filepath.Join(k.dir, "resume"), nil, 0o600))
			p.await(t, "the hook succeeded", 1)
			k.expect("out/p0/current/index", "A")
		})
	}
}

func TestAHookThatMovesItsVersionAwayAndWorksOnRunsOnce(t *testing.T) {
	k := newKeeper(t, "--hook", `cat "$1/db" >> runs; rm -rf live; mv "$1" live; until [ -e resume ]; do sleep 0.05; done`)
	p := k.agent()
	p.await(t, "will be fetched again(?s:.*)msg=switched", 1)
	check(t, os.WriteFile(filepath.Join(k.dir, "resume"), nil, 0o600))
	p.await(t, "the hook succeeded", 1)
	k.expectNoFurtherRun("A")
}
