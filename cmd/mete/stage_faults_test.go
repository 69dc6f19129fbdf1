package main

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"mete/internal/cli"
	"mete/internal/vault"
)

func TestStageWaitsOutAnUploadThatComesInMidRun(t *testing.T)     { stageThroughAnUpload(t, "READY") }
func TestStageWaitsForAFolderThatIsReplacedInMidRun(t *testing.T) { stageThroughAnUpload(t, "") }

func stageThroughAnUpload(t *testing.T, removed string) {
	f := serveOneFile(t)
	tree := filepath.Join(f.dir, "vault")
	replaceFile(t, tree, "READY", []byte("monday"))
	f.vault = startVault(t, tree, vault.Config{}, nil)
	t.Cleanup(f.vault.stop)
	f.vault.holdAfter(0)
	p := f.stage("--marker", "READY")
	p.await(t, `"event":"start"`, 3)
	check(t, os.Remove(filepath.Join(tree, "READY")))
	f.data = randomBytes("tuesday", 201*chunkSize)
	replaceFile(t, tree, "data", f.data)
	check(t, os.RemoveAll(filepath.Join(tree, removed)))
	f.vault.resume()
	p.await(t, "waiting for the upload to end", 3)
	replaceFile(t, tree, "data", f.data)
	replaceFile(t, tree, "READY", []byte("tuesday"))
	p.exits(t, 0)
	f.isAt("127.0.0.2/copy/data")
}

func TestStageAmongLiarsEndsOnceTheRestAreStranded(t *testing.T) {
	t.Parallel()
	t.Run("with no overdraft", func(t *testing.T) { stageUntilStranded(t) })
	t.Run("with a spent one", func(t *testing.T) { stageUntilStranded(t, "--overdraft", "1", "--overdraft-after", "1s") })
}

func stageUntilStranded(t *testing.T, flags ...string) {
	f := serveOneFile(t)
	for _, host := range []string{"2", "3", "4"} {
		f.write("127.0.0."+host+".sh", `mkdir -p "$host/.copy.mete/precious"`)
	}
	p := f.stage(append(flags, "--hosts", "127.0.0.[1-4]", "--faults", "byzantine", "--patience", "1s")...)
	p.exits(t, 1)
	p.await(t, `127.0.0.1: .*--overdraft`, 1)
}

func TestAHolderFreesItsPortAndOutlastsSignals(t *testing.T) {
	f := serveOneFile(t)
	f.write("fake ssh", fakeSSH)
	f.write("127.0.0.1.sh", "printf $$ >pid")
	_, port, _ := net.SplitHostPort(freeAddress())
	p := spawn(t, f.dir, "holder", "stage", f.vault.url("all"), "--out", "copy", "--hosts", "127.0.0.1", "--launcher", "sh 'fake ssh'", "--port", port, "--",
		"sh", "-c", "echo at work; until [ -e end ]; do sleep 0.05; done")
	t.Cleanup(p.kill)
	p.await(t, "at work", 1)
	if listener, err := net.Listen("tcp", ":"+port); err != nil {
		t.Errorf("the holder keeps its port: %v", err)
	} else {
		listener.Close()
	}
	text, _ := os.ReadFile(filepath.Join(f.dir, "pid"))
	pid, err := strconv.Atoi(string(text))
	check(t, err)
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGABRT} {
		check(t, syscall.Kill(pid, signal))
	}
	f.write("end", "")
	p.exits(t, 0)
}

func TestStageGivesUpAHostWhereItCannotStart(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.1.sh", `[ "$1" != mete ] || exit 127
		mkdir -p bin; echo 'cat >/dev/null; echo "echo no libc >&2; exit 1"' >bin/gzip; chmod +x bin/gzip; PATH=$PWD/bin:$PATH`)
	p := f.stage("--hosts", "127.0.0.1")
	p.exits(t, 1)
	f.leavesNothing()
	p.await(t, "cannot start there: no libc", 1)
}

func TestTheDefaultLauncherBecomesNoMaster(t *testing.T) {
	if _, err := exec.LookPath("ssh"); err != nil {
		t.Skip("needs ssh")
	}
	stage, _, err := cli.Root().Find([]string{"stage"})
	check(t, err)
	config := filepath.Join(t.TempDir(), "config")
	check(t, os.WriteFile(config, []byte("ControlMaster auto\n"), 0o600))
	words := append(strings.Fields(stage.Flag("launcher").DefValue), "-F", config, "-G", "127.0.0.1") // -G only prints the settings
	if settings, err := exec.Command(words[0], words[1:]...).Output(); !strings.Contains(string(settings), "controlmaster false") {
		t.Errorf("ssh would use these settings (%v):\n%s", err, settings)
	}
}

func TestStageWaitsForTheManifestOfAReleaseThatComesInMidRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flag   string
		chunks int
		digest bool
	}{
		"a seal and a new size":              {"--seal", 201, false},
		"a seal and the old size":            {"--seal", 200, false},
		"checksums that the vault belies":    {"--checksums", 201, true},
		"checksums that only the data fails": {"--checksums", 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			f.vault = startVault(t, filepath.Join(f.dir, "vault/data"), vault.Config{Digest: c.digest}, nil)
			t.Cleanup(f.vault.stop)
			publish := func() {
				if f.write("new", fmt.Sprintf("%x  data\n", sha256.Sum256(f.data))); c.flag == "--seal" {
					check(t, os.Remove(filepath.Join(f.dir, "new")))
					spawn(t, f.dir, "seal", "seal", "--from", "vault/data", "--out", "new", "--chunk-size", "1000", "--peers", "3").exits(t, 0)
				}
				check(t, os.Rename(filepath.Join(f.dir, "new"), filepath.Join(f.dir, "manifest")))
			}
			publish()
			manifests := startVault(t, filepath.Join(f.dir, "manifest"), vault.Config{}, nil)
			t.Cleanup(manifests.stop)
			f.vault.holdAfter(0)
			p := f.stage(c.flag, manifests.url("all"))
			p.await(t, `"event":"start"`, 3)
			f.data = randomBytes("tuesday", c.chunks*chunkSize)
			replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
			f.vault.resume()
			p.await(t, "waiting for the upload to end", 1)
			publish()
			p.exits(t, 0)
			f.isOn(1, 2, 3)
		})
	}
}

func TestALateHostThatLacksTheSourceFails(t *testing.T) {
	f := serveOneFile(t)
	replaceFile(t, filepath.Join(f.dir, "127.0.0.1"), "mount/data", f.data)
	f.write("127.0.0.2.sh", "! mkdir refused || exit 255; until [ -e 127.0.0.1/copy ]; do sleep 0.1; done")
	f.write("fake ssh", fakeSSH)
	p := f.start("stage", "stage", "/proc/self/cwd/mount/", "--out", "copy", "--hosts", "127.0.0.[1-2]", "--launcher", "sh 'fake ssh'")
	p.exits(t, 1)
	p.await(t, `1 of 2 hosts.*\n  127.0.0.2: .*not found`, 1)
}

func TestAHostThatIsLostBeforeItHoldsItsCopyIsLaunchedAgain(t *testing.T) {
	f := serveOneFile(t)
	f.write("fake ssh", fakeSSH)
	f.write("127.0.0.2.sh", `if mkdir cut; then sh "$0" "$host" "$@" | while read -r line; do
		case $line in *'"Hold":"taken"'*) kill 0 ;; esac; printf '%s\n' "$line"; done; fi`)
	f.write("127.0.0.3.sh", "! mkdir first && ! mkdir second || exit 255") // it has no launch to spare
	p := spawn(t, f.dir, "stage", "stage", f.vault.url("all"), "--out", "copy", "--hosts", threeHosts, "--launcher", "sh 'fake ssh'", "--", "echo", "at work")
	t.Cleanup(p.kill)
	p.exits(t, 0)
	p.await(t, "(?s)trying it again.*at work", 1)
}

func TestStageGoesOnOnceTheSealedDataIsBack(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(oneFile){
		"it was away": func(f oneFile) { check(f, os.Remove(filepath.Join(f.dir, "vault/data"))) },
		"it was wrong": func(f oneFile) {
			replaceFile(f, filepath.Join(f.dir, "vault"), "data", randomBytes("wrong", len(f.data)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			spawn(t, f.dir, "seal", "seal", "--from", "vault/data", "--out", "pin", "--chunk-size", "1000", "--peers", "3").exits(t, 0)
			seals := startVault(t, filepath.Join(f.dir, "pin"), vault.Config{}, nil)
			t.Cleanup(seals.stop)
			f.vault.holdAfter(0)
			p := f.stage("--seal", seals.url("all"), "--hosts", "127.0.0.1")
			p.await(t, `"event":"start"`, 1)
			spoil(f)
			f.vault.resume()
			p.await(t, "waiting for the upload to end", 1)
			replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
			p.exits(t, 0)
			f.isOn(1)
		})
	}
}

func TestALateHostWaitsWithTheRestForAFolderThatIsBeingReplaced(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.2.sh", "! mkdir refused || exit 255; until [ -e gone ]; do sleep 0.1; done")
	f.write("fake ssh", fakeSSH)
	p := f.start("stage", "stage", "./vault/", "--out", "copy", "--hosts", "127.0.0.[1-2]", "--launcher", "sh 'fake ssh'")
	p.await(t, saysDone, 1)
	check(t, os.Rename(filepath.Join(f.dir, "vault"), filepath.Join(f.dir, "gone")))
	p.await(t, "waiting for the upload to end", 2)
	check(t, os.Rename(filepath.Join(f.dir, "gone"), filepath.Join(f.dir, "vault")))
	p.exits(t, 0)
	f.isAt("127.0.0.2/copy/data")
}
