package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/state"
)

// These hold one peer to the promise that what it has saved is never read again, whatever comes between two runs.

func forGetAndAgent(t *testing.T, test func(s *shop, command string)) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		t.Run(command, func(t *testing.T) { test(newShop(t), command) })
	}
}

// slip starts a command that can read nothing, and stops it once it is at work.
func (s *shop) slip(command string, flags ...string) {
	s.allow(0)
	s.begin(command, flags...).await(s, `"event":"start"`, 1)
	s.stop()
}

func (s *shop) shell(script string) {
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = s.dir
	if said, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", script, err, said)
	}
}

func TestASealThatGoesStaleCostsNothingSaved(t *testing.T) {
	forGetAndAgent(t, func(s *shop, command string) {
		s.seal()
		s.half(command).await(s, `"rule":"seal"`, 1)
		s.stop()
		s.set("notes", []byte("one, two\n"))
		s.finish(command, "--skip-unfit-seal") // without which a stale seal stops a tree
	})
}

func TestWhatWasSavedUnderABlamedSealIsNotBlended(t *testing.T) {
	s := newShop(t)
	s.etags["big"] = s.etag("big")
	s.seal()
	s.half("get")
	s.stop()
	s.set("big", text("other", bigChunks))
	s.forgetSaved()
	s.allow(-1)
	s.begin("get").exits(t, 1)
	s.with(func() { delete(s.files, ".mete.seal") })
	s.finish("get")
}

func TestAWrongCommandThatIsStoppedCostsNothingSaved(t *testing.T) {
	forGetAndAgent(t, func(s *shop, command string) {
		const right = "--faults=byzantine"
		s.half(command, right)
		s.stop()
		s.slip(command) // a flag is left out
		tree := s.url
		s.url += "notes"
		s.slip(command, right)
		s.url = tree
		s.shell("echo '" + strings.Repeat("0", 64) + "  big' >sums")
		s.slip(command, right, "--checksums=sums")
		s.finish(command, right)
	})
}

// Each new size of the other file moves the edges of the pieces.
func TestTwoNewVersionsInOneSyncCostNothingSaved(t *testing.T) {
	forGetAndAgent(t, func(s *shop, command string) {
		s.half(command)
		s.stop()
		s.set("notes", text("second", 2000))
		s.slip(command)
		s.set("notes", text("third", 1200))
		s.finish(command)
	})
}

func TestARecordThatCannotBeReadIsKeptForTheNextRun(t *testing.T) {
	s := newShop(t)
	s.finish("get")
	s.set("notes", []byte("two\n"))
	s.shell("cd out/.p0.mete; mv journal ../journal; mkdir journal") // which even root fails to read
	s.begin("get").exits(t, 1)
	s.shell("cd out/.p0.mete; rmdir journal; mv ../journal journal")
	s.finish("get")
}

func TestACopyThatWasAwayIsKnownWhenItComesBack(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*shop){
		"a run is refused": func(s *shop) {
			s.shell("ln -s ../away out/p0")
			s.begin("get").exits(s, 1)
		},
		"a run is stopped":         func(s *shop) { s.slip("get") },
		"another job is stopped":   func(s *shop) { s.slip("get", "--seed=2") },
		"an empty folder is there": func(s *shop) { s.shell("mkdir out/p0"); s.slip("get") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t)
			s.finish("get")
			s.shell("mv out/p0 away")
			meanwhile(s)
			s.shell("rm -rf out/p0; mv away out/p0")
			s.finish("get")
		})
	}
}

func TestAFileThatIsPutBackIsKnownByItsBytes(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"the same job", "a new job"} {
		t.Run(then, func(t *testing.T) {
			s := newShop(t)
			s.finish("get")
			s.shell("mv out/p0/big away")
			s.allow(bigChunks / 10)                                 // so that a repair is under way
			s.begin("get").await(t, `"ranges":\[\[[1-3]?\d?\d,`, 1) // below bigChunks
			s.stop()
			s.with(func() { s.again = 0 })
			s.shell("cp away out/p0/big")
			s.run("verify", "out/p0")
			if then == "a new job" {
				s.set("notes", []byte("two\n"))
			}
			s.finish("get")
		})
	}
}

func TestAnAgentsVersionThatWasAwayIsKnownWhenItComesBack(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"the same job", "a new job", "it stays away"} {
		t.Run(then, func(t *testing.T) {
			s := newShop(t)
			s.finish("agent", "--keep=1")
			s.shell("readlink out/p0/current >was; mv out/p0/$(cat was) away")
			if then != "the same job" {
				s.set("notes", []byte("two\n"))
			}
			s.slip("agent", "--keep=1")
			if then == "it stays away" {
				s.forgetSaved()
			} else {
				s.shell("mv away out/p0/$(cat was)")
			}
			s.finish("agent", "--keep=1")
			if left, _ := filepath.Glob(s.out() + "/versions/*"); len(left) != 2 {
				t.Errorf("want one version and its state, got %v", left)
			}
		})
	}
}

func TestTheDirectRuleKeepsWhatThePeerReadUnderAnotherRule(t *testing.T) {
	s := newShop(t)
	s.finish("get")
	s.forgetSaved()
	before := s.bill()
	for _, night := range []string{"first", "second"} {
		if s.finish("get", "--rule=direct", "--seed="+night); s.bill() != before {
			t.Errorf("by the %s night it had read %d chunks of %d", night, s.bill()-before, bigChunks+1)
		}
	}
}

func TestAnotherHostsFileIsNotTakenForTheSameByItsTimeAndSize(t *testing.T) {
	s := newShop(t)
	const trust = "--trust-mtime"
	s.etags["big"] = fmt.Sprintf(`"65000000-%x"`, bigChunks*chunkSize) // as nginx makes them
	s.finish("get", trust)

	s.url = s.host() + "/ref/"
	refused := s.begin("get", trust)
	refused.exits(t, 1)
	refused.await(t, "--canonical", 1)
	s.finish("get", trust, "--canonical=/ref/") // it is a mirror

	s.url = s.host() + "/ref/"
	s.set("big", text("other", bigChunks))
	s.forgetSaved()
	s.begin("get", trust).exits(t, 1)
	s.finish("get", trust, "--canonical=/other/")
}

// A backup that never deletes has kept the stage of the first night beside the record of a later one.
func TestARestoredStageOfAnOlderSyncIsNotPublished(t *testing.T) {
	const backUp, restore = "cp -R out/.p0.mete/data stage", "cp -R stage/. out/.p0.mete/data; mv out was; cp -Rp was out"
	t.Parallel()
	for _, then := range []string{"the same job", "a new job", "an unfinished job"} {
		t.Run(then, func(t *testing.T) {
			s := newShop(t)
			s.half("get")
			s.shell(backUp + "; echo partial >stage/dropped; mkdir stage/folder")
			s.finished("get")
			if then != "the same job" {
				s.set("notes", text("second", 10))
			}
			if then == "an unfinished job" {
				s.slip("get")
				s.shell("rm stage/big; " + restore)
				s.allow(-1)
				s.begin("get").exits(t, 0) // and sets the stray aside, as it might be a user's
			} else {
				s.shell(restore)
			}
			if then != "an unfinished job" { // no record names the stray, so it might be a user's
				s.begin("get").exits(t, 0)
				s.shell(`test "$(ls -A out/p0.set-aside-1)" = dropped && rm -r out/p0.set-aside-1 && cp -R out/p0 first`)
			}
			if s.finish("get"); then != "an unfinished job" {
				s.shell("diff -r first out/p0") // the second run had nothing to put right
			}
			if _, err := os.Stat(filepath.Join(s.out(), "folder")); err == nil {
				t.Error("a stray folder was published")
			}
		})
	}
}

func TestFilesThatARestoredOutputHasTooManyAreNamed(t *testing.T) {
	s := newShop(t)
	s.set("dropped", []byte("old\n"))
	s.finish("get")
	s.shell("cp -Rp out/p0 backup")
	s.with(func() { delete(s.files, "dropped") })
	s.finish("get")
	s.shell("rm -rf out/p0; mv backup out/p0")
	p := s.begin("get")
	p.exits(t, 0)
	p.await(t, "no part of the dataset.*dropped", 1)
}

func TestTheCeilingOnReadsHoldsAcrossASealAndASeed(t *testing.T) {
	const ceiling = 100
	forGetAndAgent(t, func(s *shop, command string) {
		for _, change := range []string{"none", "seal", "seed", "both back"} {
			flags := []string{fmt.Sprint("--max-reads=", ceiling)}
			switch change {
			case "seal":
				s.with(func() { clear(s.saved) }) // sealing reads it all
				s.seal()
			case "seed":
				flags = append(flags, "--seed=requeued")
			case "both back":
				s.with(func() { delete(s.files, ".mete.seal") })
			}
			s.begin(command, flags...).await(s, "raise --max-reads", 1)
			if s.stop(); s.bill() > ceiling {
				s.Fatalf("after change %q, %d chunks had been read", change, s.bill())
			}
		}
	})
}

func TestTheWorkingFolderCanBeTheOutput(t *testing.T) {
	s := newShop(t)
	check(t, os.MkdirAll(s.out(), 0o755))
	get := func() *process {
		s.peers["p0"] = spawn(t, s.out(), "../get", "get", s.url, "--out=.", "--linger=0s", "--json",
			"--fleet=../../fleet.json", "--key=../../keys/p0.key", fmt.Sprint("--chunk-size=", chunkSize))
		t.Cleanup(s.peers["p0"].kill)
		return s.peers["p0"]
	}
	s.allow(bigChunks / 2)
	get().await(t, `"saved"`, 1)
	s.stop()
	s.set("notes", []byte("two\n"))
	get()
	s.finished("get")
}

func TestACopyThatIsMovedOrTouchedInMidSyncIsNotSetAside(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"moved", "touched"} {
		t.Run(how, func(t *testing.T) {
			s := newShop(t)
			s.finish("get")
			s.set("notes", []byte("two\n"))
			s.allow(0)
			s.begin("get").await(t, `"event":"start"`, 1)
			if how == "moved" {
				s.stop()
				s.shell("mv out was; cp -Rp was out")
				s.begin("get")
			} else {
				check(t, os.Chtimes(filepath.Join(s.out(), "notes"), time.Time{}, time.Unix(1e9, 0)))
			}
			s.finished("get")
		})
	}
}

func TestAnAgentThatHasLostItsStateSyncsIntoANewFolder(t *testing.T) {
	s := newShop(t)
	s.finish("agent")
	was, err := filepath.EvalSymlinks(filepath.Join(s.out(), "current"))
	check(t, err)
	check(t, os.RemoveAll(state.Dir(was)))
	s.forgetSaved()
	p := s.begin("agent")
	p.await(t, `"switched"|"failed"`, 1)
	if bytes.Contains(p.output(), []byte("--force")) {
		t.Fatalf("it advises a flag that it lacks:\n%s", p.output())
	}
	s.finished("agent")
}

// The seal's table stays the same, and so do the versions, as they are made of one time and one size.
func TestRenumberedFilesAreJudgedByTheSeal(t *testing.T) {
	s := newShop(t)
	number := func(from int) {
		s.with(func() {
			clear(s.files)
			for n := range 3 {
				name := fmt.Sprint("shard", from+n)
				s.files[name], s.etags[name] = text(fmt.Sprint(n, "th"), 8), `"alike"`
			}
		})
		s.seal()
	}
	number(0)
	s.finish("get")
	s.forgetSaved()
	number(1)
	before := s.bill()
	if s.finish("get"); s.bill() > before {
		t.Errorf("%d chunks were read again", s.bill()-before)
	}
}
