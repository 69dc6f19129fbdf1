package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/status"
)

func TestPrepareRunsBeforeTheSwitchAndCanRejectAVersion(t *testing.T) {
	k := newKeeper(t, "--hard-links", "--hook", `cat "$1/db" >> hooked`, "--prepare", `cat "$1/db" >> runs
		[ -z "$METE_PREVIOUS" ] || cmp "$METE_PREVIOUS/db" out/p0/current/db || exit
		sort "$METE_CHANGED" | xargs > changed
		if grep -q X "$1/db" && [ ! -e mended ]; then printf 'checking\nvolume 7 is short\n\n'; exit 5; fi
		if grep -q Y "$1/db"; then chmod u+w "$1/same"; printf z > "$1/same"; fi`)
	k.shell("cd data && printf s > same && printf t > touched && printf r > removed && printf m > mode && ln -s db link")
	p := k.agent()
	p.await(t, "the hook succeeded", 1)
	k.expect("changed", "db link mode removed same touched\n")
	restart := func(script string) {
		p.signal(syscall.SIGTERM)
		p.exits(t, 0)
		k.shell(script)
		p = k.agent()
	}

	restart("cd data && printf X > db && touch -d 2001-01-01 touched && rm removed && chmod +x mode && ln -sfn same link && mkdir new && touch new/f")
	p.await(t, `"rejected"`, 1)
	k.expect("changed", "db link mode new/f removed\n")
	k.shows(k.names, status.Rejected, "volume 7 is short")
	wait := spawn(t, k.dir, "wait", "status", "--fleet", "fleet.json", "--key", "keys/p0.key", "--wait", "1h", "--refresh", "50ms")
	wait.exits(t, 1)
	wait.await(t, "cannot get to this version.*volume 7 is short", 1)
	k.expect("out/p0/current/db", "A")
	spawn(t, k.dir, "run", "run", "out/p0", "--release", filepath.Base(k.folders()[1]), "--", "true").exits(t, 1)

	restart("touch mended")
	p.await(t, "the hook succeeded", 1)
	k.shows(k.names, status.Done, "")

	restart("")
	p.await(t, `"switched"`, 1)
	k.publish("Y")
	p.await(t, `"rejected".*has changed`, 1)
	k.expect("out/p0/current/same", "s")
	k.publish("B")
	p.await(t, "the hook succeeded", 1)
	k.shows(k.names, status.Done, "")
	k.expect("out/p0/current/same", "s")
	k.expect("runs", "AXXYB")
	k.expect("hooked", "AXB")
}

func TestAPrepareThatWasCutShortEndsBeforeItRunsAgain(t *testing.T) {
	k := newKeeper(t, "--prepare", `printf '(' >> runs; trap 'echo stopping; printf ")" >> runs; exit 1' TERM
		if mkdir first; then echo begun; while [ -e hosts ]; do sleep 0.05; done; fi 2>&1; printf ')' >> runs`)
	p := k.agent()
	p.await(t, "begun\n", 1)
	p.kill()
	k.agent().await(t, `"switched"`, 1)
	k.expect("runs", "()()")
}

func TestPrepareRunsAgainWithoutWhatAFailedRunHasWritten(t *testing.T) {
	for name, c := range map[string]struct{ ending, logged string }{
		"rejected": {"exit 1", `"rejected"`},
		"killed":   {"echo begun; sleep 600", "begun\n"},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, "--delete-foreign=false", "--local", "own/kept", "--prepare", `[ -e mended ]; failing=$?; cd "$1"; grep -q B db || exit 0
				mkdir index own/new && printf + >> own/kept || exit
				[ $failing = 0 ] || { `+c.ending+`; }`)
			p := k.agent()
			p.await(t, `"switched"`, 1)
			k.shell("cd out/p0/current && mkdir own && printf k > own/kept")
			k.publish("B")
			p.await(t, c.logged, 1)
			p.kill()
			k.shell("touch mended; cd out/p0/versions/0002-* && printf n > notes && printf m > index/notes")
			k.agent().await(t, `"switched"`, 1)
			k.expect("out/p0/current/own/kept", "k+")
			k.shell("cd out/p0/versions/0002-*.set-aside-1 && grep -q n notes && grep -q m index/notes && test -d own/new")
		})
	}
}

func TestAHookRunsAgainWithoutWhatAFailedRunHasWritten(t *testing.T) {
	k := newKeeper(t, "--hook", `[ -e "$1/index" ] || { printf cut > "$1/index"; [ -e mended ] && printf whole > "$1/index"; }`)
	p := k.agent()
	p.await(t, "the hook failed", 1)
	p.kill()
	k.shell("touch mended")
	k.agent().await(t, "the hook succeeded", 1)
	var broken error
	if index, err := os.ReadFile(filepath.Join(k.dir, "out/p0/current/index")); err != nil {
		t.Fatal(err)
	} else if string(index) != "whole" {
		broken = errors.New("the hook has taken its cut file for finished")
	}
	knownbug.Expect(t, "rerun-hook-meets-cut-files", broken)
}

func TestAServerThatTheHookLeavesCanPrintAfterTheAgentHasExited(t *testing.T) {
	k := newKeeper(t, "--hook", `(while [ -e hosts ] && [ ! -e go ]; do sleep 0.05; done; echo still serving) &`)
	p := k.agent()
	p.await(t, "the hook succeeded", 1)
	p.signal(syscall.SIGTERM)
	p.exits(t, 0)
	k.shell("touch go")
	if !until(func() bool { return bytes.Contains(p.output(), []byte("still serving")) }) {
		t.Fatalf("the log lacks the server's line:\n%s", p.output())
	}
}

func TestAFailedHookShowsInTheStatus(t *testing.T) {
	k := newKeeper(t, "--hook", `grep -q B "$1/db"`)
	k.agent().await(t, "the hook failed", 1)
	k.shows(k.names, status.Failed, "the hook failed")
	k.publish("B")
	k.shows(k.names, status.Done, "")
}
