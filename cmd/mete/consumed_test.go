package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestWhatAHookUnpacksOrTakesAwayIsNotBoughtAgain(t *testing.T) {
	t.Parallel()
	for name, hook := range map[string]string{
		"unpacks":           `mv "$1/a" "$1/unpacked"`,
		"unpacks and fails": `mv "$1/a" "$1/unpacked"; false`,
		"takes":             `rm "$1/a"`,
		"takes and fails":   `rm "$1/a"; false`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", randomBytes("a", 5*chunkSize))
			billed := s.meter()
			agent := s.startAgent("--trust-mtime", "--delete-foreign", "--hook", hook)
			agent.await(t, "the hook (succeeded|failed)", 1)
			// The link is put back by the same looks that would find the version emptied.
			check(t, os.Remove(filepath.Join(s.dir, "out/p0/current")))
			agent.await(t, `"switched"|"failed"`, 2)
			if bytes.Contains(agent.output(), []byte("will be fetched again")) || billed.Load() != 5 {
				t.Errorf("the version counted as removed:\n%s", agent.output())
			}
		})
	}
}

func TestASingleFileThatAHookConsumesIsNotBoughtAgain(t *testing.T) {
	t.Parallel()
	for name, hook := range map[string]string{"succeeds": `mv "$1" "$1.unpacked"`, "fails": `mv "$1" "$1.unpacked"; false`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			url, publish := serveDB(t)
			publish("A", "first")
			k := &keeper{site: newSite(t, 1), url: url, flags: []string{"--hook", hook}}
			agent := k.agent()
			agent.await(t, "the hook (succeeded|failed)", 1)
			// The link is put back by the same looks that would find the version gone.
			check(t, os.Remove(filepath.Join(k.dir, "out/p0/current")))
			if agent.await(t, `"switched"|"failed"`, 2); bytes.Contains(agent.output(), []byte("will be fetched again")) {
				t.Errorf("the version counted as removed:\n%s", agent.output())
			}
		})
	}
}

func TestTheScrubBuysNoFileThatAHookHasConsumed(t *testing.T) {
	t.Parallel()
	url, publish := serveDB(t)
	publish("A", "first")
	k := &keeper{site: newSite(t, 1), url: url, flags: []string{"--hook", `mv "$1" "$1.unpacked"`, "--scrub=1ms"}}
	agent := k.agent()
	agent.await(t, "the hook succeeded", 1)
	// By the time that the link is put back, the scrub has made many rounds.
	check(t, os.Remove(filepath.Join(k.dir, "out/p0/current")))
	if agent.await(t, `"switched"|"failed"`, 2); bytes.Contains(agent.output(), []byte("fetching the piece again")) {
		t.Errorf("the file counted as rotten:\n%s", agent.output())
	}
}

func TestTheScrubBuysNoFileThatAHookHasUnpackedInATree(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ scrub, hook string }{
		"it is renamed":         {"1ms", `mv "$1/a" "$1/unpacked"`},
		"there is no scrub":     {"0", `cat "$1/a" > "$1/unpacked" && rm "$1/a"`},
		"it may have one name":  {"1ms", `test "$(find "$1/a" -links 1)" && cat "$1/a" > "$1/unpacked" && rm "$1/a"`},
		"the hook waits for it": {"1ms", `mv "$1/a" "$1/unpacked"; until test -e "$1/a"; do sleep 0.01; done`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			billed := s.meter()
			agent := s.startAgent("--trust-mtime", "--scrub="+c.scrub, "--hook", c.hook)
			agent.await(t, "the hook succeeded", 1)
			agent.await(t, `"switched"`, 2)
			s.mustHold("current/a", []byte("a"))
			if s.mustHold("current/unpacked", []byte("a")); billed.Load() > 1 {
				t.Errorf("the file was bought again:\n%s", agent.output())
			}
		})
	}
}

func TestTheScrubRestoresATreeThatWasEmptiedWhileAHookRan(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	// To the agent, this is what a hook that only reads looks like when somebody empties the tree beside it.
	agent := s.startAgent("--trust-mtime", "--scrub=1ms", "--hook", `rm "$1/a"; until test -e "$1/a"; do sleep 0.01; done`)
	agent.await(t, "the hook succeeded", 1)
	s.mustHold("current/a", []byte("a"))
}

// To the agent, this is also what a hook that only reads looks like when somebody takes its data.
func TestWhatAFailingHookTakesIsRestoredAndTheHookIsNotRunAgain(t *testing.T) {
	t.Parallel()
	for name, hook := range map[string]string{
		"empties":                `rm "$1/a"; false`,
		"unpacks":                `mv "$1/a" "$1/unpacked"; false`,
		"outlasts the restoring": `rm "$1/a"; until test -e "$1/a"; do sleep 0.01; done; false`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			billed := s.meter()
			agent := s.startAgent("--trust-mtime", "--scrub=1ms", "--hook", hook)
			agent.await(t, `is not run again|(?s:the hook failed.*){2}`, 1)
			// By the time that the link is put back, the scrub has made many rounds.
			s.shell("rm out/p0/current")
			agent.await(t, `is put back`, 1)
			if runs := bytes.Count(agent.output(), []byte("the hook failed")); runs != 1 || billed.Load() > 2 {
				t.Fatalf("the hook ran %d times, and the file was bought %d times:\n%s", runs, billed.Load(), agent.output())
			}
			if !until(func() bool { return s.holds("p0/current/a", []byte("a")) }) {
				t.Fatalf("the file stays away:\n%s", agent.output())
			}
		})
	}
}

func TestAHookThatHasFailedRunsAgainOnceItsVersionIsRemoved(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime", "--hook", "test -e go")
	agent.await(t, "the hook failed", 1)
	s.shell("touch go && mv out/p0/versions/0001-* old")
	agent.await(t, "the hook succeeded", 1)
}
