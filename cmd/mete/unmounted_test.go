package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/vault"
)

// As when its disk is unmounted.
func TestAnAgentWhoseWholeFolderIsAwayWaitsForIt(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.Header.Get("Range") != "" })
	here, away := filepath.Join(s.dir, "out/p0"), filepath.Join(s.dir, "away")
	check(t, os.Rename(here, away))
	if agent.await(t, `"failed"`, 1); !bytes.Contains(agent.output(), []byte("is away")) {
		t.Fatalf("it does not wait:\n%s", agent.output())
	}
	check(t, os.Rename(away, here))
	agent.await(t, `"switched"`, 2)
}

func TestAReleaseIsNotWrittenWhereAnAgentsFolderIsAway(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	here, away := filepath.Join(s.dir, "out/p0"), filepath.Join(s.dir, "away")
	check(t, os.Rename(here, away))
	agent.await(t, `"failed"`, 1)
	s.publish("b", []byte("b"))
	if agent.await(t, `"event":"(failed|switched)"`, 3); s.holds("p0/current/b", []byte("b")) {
		t.Fatal("it was fetched into a new folder")
	}
	check(t, os.RemoveAll(here))
	check(t, os.Rename(away, here))
	agent.await(t, `"switched"`, 2)
	s.mustHold("current/b", []byte("b"))
}

// As when its disk comes back as another device.
func TestAnAgentTakesUpItsFolderThoughThatComesBackAsAnother(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	here, away := filepath.Join(s.dir, "out/p0"), filepath.Join(s.dir, "away")
	check(t, os.Rename(here, away))
	agent.await(t, `"failed".*is away`, 1)
	check(t, exec.Command("cp", "-a", away, away+"2").Run())
	check(t, os.Rename(away+"2", here))
	agent.await(t, `"switched"`, 2)
	second := s.beside("agent")
	second.await(t, "in use by another mete process", 1)
	second.exits(t, 1)
}

func TestAnAgentWhoseFolderGoesAwayInMidSyncWaitsForIt(t *testing.T) {
	k := newKeeper(t)
	v := k.vault(vault.Config{})
	v.holdAfter(0)
	k.url = v.url("p0")
	agent := k.agent()
	until(func() bool { return v.holding() || agent.gone() })
	here, away := filepath.Join(k.dir, "out/p0"), filepath.Join(k.dir, "away")
	check(t, os.Rename(here, away))
	agent.await(t, `"failed"`, 1)
	check(t, os.RemoveAll(here))
	check(t, os.Rename(away, here))
	v.resume()
	agent.await(t, `"switched"`, 1)
	k.expect("out/p0/current/db", "A")
}

// The operator copies the folder to a new disk, and turns the link that leads to it.
func TestAnAgentFollowsItsFolderToAnotherPlace(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", randomBytes("a", 5*chunkSize))
	billed := s.meter()
	s.shell("mkdir old && ln -s old out")
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	s.shell("cp -a old new")
	s.turn("out", "new")
	s.publish("b", []byte("b"))
	if !until(func() bool {
		return s.holds("p0/current/b", []byte("b")) || !s.holds("p0/current/a", randomBytes("a", 5*chunkSize))
	}) {
		t.Fatalf("it took no release:\n%s", agent.output())
	}
	if s.mustHold("current/b", []byte("b")); billed.Load() != 6 {
		t.Errorf("%d chunks were read", billed.Load())
	}
	second := s.beside("agent")
	second.await(t, "in use by another mete process", 1)
}

// Whoever may write to the folder can do this, so that link is not followed until a restart.
func TestAnAgentWhoseVersionsLeadElsewhereSaysSoAndKeepsItsLink(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.shell("mkdir -p old out/p0 && ln -s ../../old out/p0/versions")
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	s.shell("cp -a old new")
	s.turn("out/p0/versions", "../../new")
	s.publish("b", []byte("b"))
	agent.await(t, `"event":"(failed|switched)"`, 3)
	s.mustHold("current/a", []byte("a"))
	agent.await(t, "no longer leads to", 1)
	agent.kill()
	s.startAgent("--trust-mtime").await(t, `"switched"`, 1)
	s.mustHold("current/b", []byte("b"))
}

// turn gives a link another target, in one step.
func (s *site) turn(link, target string) {
	link = filepath.Join(s.dir, link)
	check(s, os.Symlink(target, link+".new"))
	check(s, os.Rename(link+".new", link))
}

func TestAnAgentWaitsForADiskThatHoldsOnlyItsVersions(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "-Urm", "sh", "-c", `nsenter -V && mount --bind "$0" "$0"`, t.TempDir()).Run() != nil {
		t.Skip("needs unshare, nsenter, and the right to mount in a namespace")
	}
	for point, prepare := range map[string]string{
		"out/p0/versions": "mkdir -p disk out/p0/versions",
		"big":             "mkdir -p disk/v big out/p0 && ln -s ../../big/v out/p0/versions",
	} {
		t.Run(point, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			billed := s.meter()
			s.shell(prepare)
			mount := "mount --bind " + filepath.Join(s.dir, "disk") + " " + filepath.Join(s.dir, point)
			agent := spawnProgram(t, "unshare", s.dir, "p0",
				slices.Concat([]string{"-Urm", "sh", "-c", mount + ` && exec mete "$@"`, "sh", "agent", s.url, "--trust-mtime"}, quickly, peerArgs("p0"))...)
			t.Cleanup(agent.kill)
			agent.await(t, `"switched"`, 1)
			inside := fmt.Sprintf("nsenter -t %d -U -m --preserve-credentials ", agent.cmd.Process.Pid)
			s.shell(inside + "umount -l " + filepath.Join(s.dir, point))
			if agent.await(t, `"failed"`, 1); !bytes.Contains(agent.output(), []byte("is away")) {
				t.Fatalf("it does not wait:\n%s", agent.output())
			}
			s.shell(inside + mount)
			agent.await(t, `"switched"`, 2)
			if beneath, _ := os.ReadDir(filepath.Join(s.dir, point)); len(beneath) > 0 || billed.Load() != 1 {
				t.Errorf("%d chunks were read, and %v lies beneath the mount point", billed.Load(), beneath)
			}
		})
	}
}

// startWith starts an agent in a mount namespace of its own, after a script, and returns it once it has switched or failed.
func (s *webServer) startWith(t *testing.T, script string) *process {
	if exec.Command("unshare", "-Urm", "sh", "-c", `nsenter -V && mount --bind "$0" "$0"`, t.TempDir()).Run() != nil {
		t.Skip("needs unshare, nsenter, and the right to mount in a namespace")
	}
	agent := spawnProgram(t, "unshare", s.dir, "p0",
		slices.Concat([]string{"-Urm", "sh", "-c", script + ` && STATE_DIRECTORY= XDG_STATE_HOME=$PWD/state exec mete "$@"`, "sh", "agent", s.url, "--trust-mtime"}, quickly, peerArgs("p0"))...)
	t.Cleanup(agent.kill)
	agent.await(t, `"switched"|"failed"|"postponed"`, 1)
	return agent
}

func TestAnAgentThatStartsWhileTheDiskOfItsVersionsIsAwayWaitsForIt(t *testing.T) {
	t.Parallel()
	for point, prepare := range map[string]string{
		"out/p0/versions": "mkdir -p disk out/p0/versions",
		"big":             "mkdir -p disk/v big out/p0 && ln -s ../../big/v out/p0/versions",
	} {
		t.Run(point, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			billed := s.meter()
			s.shell(prepare)
			mount := "mount --bind " + filepath.Join(s.dir, "disk") + " " + filepath.Join(s.dir, point)
			s.startWith(t, mount).kill()
			s.startWith(t, "true").kill() // which must not make it forget
			agent := s.startWith(t, "true")
			if !bytes.Contains(agent.output(), []byte("is away")) {
				t.Fatalf("it does not wait:\n%s", agent.output())
			}
			s.shell(fmt.Sprintf("nsenter -t %d -U -m --preserve-credentials %s", agent.cmd.Process.Pid, mount))
			agent.await(t, `"switched"`, 1)
			if beneath, _ := os.ReadDir(filepath.Join(s.dir, point)); len(beneath) > 0 || billed.Load() != 1 {
				t.Errorf("%d chunks were read, and %v lies beneath the mount point", billed.Load(), beneath)
			}
		})
	}
}

func TestAnAgentDoesNotWaitForADiskThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"its link is removed":          {"rm out/p0/current"},
		"another disk is in its place": {"mkdir new && mount --bind new out/p0/versions"},
		"versions leads elsewhere":     {"mkdir new && rmdir out/p0/versions && ln -s ../../new out/p0/versions"},
		"the data has left it":         {"cp -a disk/. out/p0/versions", "rm -r out/p0/versions"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			for _, step := range append([]string{"mkdir -p disk out/p0/versions && mount --bind disk out/p0/versions"}, steps...) {
				agent := s.startWith(t, step)
				if agent.kill(); !bytes.Contains(agent.output(), []byte(`"switched"`)) {
					t.Fatalf("after %q:\n%s", step, agent.output())
				}
			}
		})
	}
}

func TestAnAgentThatStartsWhileItsDiskIsAwayBuysNothing(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	billed := s.meter()
	s.shell("mkdir -p disk out")
	mount := "mount --bind " + filepath.Join(s.dir, "disk") + " " + filepath.Join(s.dir, "out")
	s.startWith(t, mount).kill()
	s.startWith(t, "true").kill() // which must not make it forget
	agent := s.startWith(t, "true")
	if beneath, _ := os.ReadDir(filepath.Join(s.dir, "out")); len(beneath) > 0 {
		t.Fatalf("%v lies beneath the mount point", beneath)
	}
	s.shell(fmt.Sprintf("nsenter -t %d -U -m --preserve-credentials %s", agent.cmd.Process.Pid, mount))
	if agent.await(t, `"switched"`, 1); billed.Load() != 1 {
		t.Errorf("%d chunks were read", billed.Load())
	}

	agent.kill()
	agent = s.startWith(t, "true")
	s.shell("rm state/mete/disk-*") // as the message advises for a disk that is gone for good
	agent.await(t, `"switched"`, 1)
}

func TestAnAgentWaitsForItsDiskHoweverItsFolderIsNamed(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]string{
		"by a link that now dangles": "true",
		"by another link":            "mkdir other && cd other && ln -s ../fleet.json ../keys ../state . && ln -s ../mnt/x out",
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			s.shell("mkdir -p disk/x mnt && ln -s mnt/x out")
			s.startWith(t, "mount --bind disk mnt").kill()
			if agent := s.startWith(t, again); !bytes.Contains(agent.output(), []byte("is away")) {
				t.Errorf("it does not wait:\n%s", agent.output())
			}
		})
	}
}
