package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mete/internal/event"
)

// In these tests a host is a loopback address, and its disk is the folder of that name.
const threeHosts = "127.0.0.[1-3]"

// fakeSSH passes its command through a shell with a bare environment, as ssh does. A test may put a script for it in HOST.sh.
const fakeSSH = `host=$1; shift
echo "Welcome to $host"; printf 'no newline'
[ ! -e "$host.sh" ] || . "./$host.sh"
mkdir -p "$host/tmp" && cd "$host" && exec env -i PATH="$PATH" GORACE="$GORACE" GOMAXPROCS=2 TMPDIR="$PWD/tmp" sh -c "exec $*"
`

func (f oneFile) write(name, text string) {
	check(f, os.WriteFile(filepath.Join(f.dir, name), []byte(text), 0o600))
}

func (f oneFile) stage(flags ...string) *process {
	f.write("fake ssh", fakeSSH)
	if !slices.Contains(flags, "--hosts") {
		flags = append([]string{"--hosts", threeHosts}, flags...)
	}
	return f.start("stage", append([]string{"stage", f.vault.url("all"), "--out", "copy", "--launcher", "sh 'fake ssh'", "--patience", "1h"}, flags...)...)
}

func (f oneFile) isOn(hosts ...int) {
	f.Helper()
	for _, host := range hosts {
		f.isAt(fmt.Sprintf("127.0.0.%d/copy", host))
	}
}

// processes returns the command lines of all that run in the test's folder.
func (f oneFile) processes() (commands []string) {
	dir, _ := filepath.EvalSymlinks(f.dir)
	links, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range links {
		if cwd, _ := os.Readlink(link); strings.HasPrefix(cwd+"/", dir+"/") {
			command, _ := os.ReadFile(filepath.Join(filepath.Dir(link), "cmdline"))
			commands = append(commands, string(command))
		}
	}
	return commands
}

func (f oneFile) leavesNothing() {
	f.Helper()
	if !until(func() bool { return len(f.processes()) == 0 }) {
		f.Fatalf("still running: %q", f.processes())
	}
	if left, _ := filepath.Glob(filepath.Join(f.dir, "*/tmp/mete-*")); len(left) > 0 {
		f.Fatalf("left behind: %q", left)
	}
}

func hostEvents(p *process, kind event.Kind) map[string][]event.Event {
	events := map[string][]event.Event{}
	for line := range bytes.Lines(p.output()) {
		var e struct {
			event.Event
			Host string
		}
		if json.Unmarshal(line, &e) == nil && e.Event.Event == kind {
			events[e.Host] = append(events[e.Host], e.Event)
		}
	}
	return events
}

func TestStageSendsFilesAndKeepsTextAsText(t *testing.T) {
	f := serveOneFile(t)
	const out = `-a b;$(touch hacked)'"*`
	f.write("fake ssh", fakeSSH)
	f.write("secret", "all:"+password)
	spawn(t, f.dir, "seal", "seal", f.vault.url("publisher"), "--out", "pin", "--chunk-size", "1000", "--peers", "3").exits(t, 0)
	f.vault.takeBill()
	p := f.start("stage", "stage", f.vault.URL+f.vault.path, "--out="+out, "--hosts", "127.0.0.[1-2],127.0.0.3=west/b", "--launcher", "sh 'fake ssh'",
		"--credentials", "secret", "--seal", "pin", "--patience", "1h")
	p.exits(t, 0)
	for _, host := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
		if f.isAt(filepath.Join(host, out)); len(hostEvents(p, event.Done)[host]) != 1 || hostEvents(p, event.Start)[host][0].Rule != "seal" {
			t.Errorf("%s was not done once, under the seal:\n%s", host, p.output())
		}
	}
	if read, _, _ := f.vault.takeBill(); read > 300 {
		t.Errorf("the hosts read %d chunks, and there are 200", read)
	}
	f.leavesNothing()
}

func TestStageLeavesNoProcessAndResumes(t *testing.T) {
	t.Parallel()
	for signal, status := range map[syscall.Signal]int{syscall.SIGINT: 1, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			f := serveOneFile(t)
			f.stopsAndResumes(signal, status, f.stage)
		})
	}
}

func (f oneFile) stopsAndResumes(signal syscall.Signal, status int, stage func(...string) *process) {
	f.vault.holdAfter(9)
	p := stage()
	p.await(f, `"event":"saved"`, 1)
	p.await(f, `"event":"progress","held_bytes":[1-9].*"host":`, 1)
	for _, command := range f.processes() {
		if strings.Contains(command, password) && !strings.Contains(command, "\x00stage\x00") {
			f.Errorf("the password is on the command line %q", command)
		}
	}
	p.signal(signal)
	p.exits(f, status)
	f.leavesNothing()

	f.vault.drain(f)
	f.vault.resume()
	earlier := hostEvents(p, event.Saved)
	again := stage()
	again.exits(f, 0)
	f.isOn(1, 2, 3)
	for host, events := range earlier {
		var saved int64
		for _, e := range events {
			for _, r := range e.Ranges {
				saved += (r[1] - r[0]) * chunkSize
			}
		}
		if reused := hostEvents(again, event.Done)[host][0].ReusedBytes; reused < saved {
			f.Errorf("%s saved %d bytes, and reused %d", host, saved, reused)
		}
	}
	f.vault.takeBill()
	stage().exits(f, 0)
	if read, _, _ := f.vault.takeBill(); read > 0 {
		f.Errorf("with every copy done, the hosts read %d chunks", read)
	}
	f.leavesNothing()
}

func TestStageFindsASharedFolderFromWhereItWasStarted(t *testing.T) {
	f := serveOneFile(t)
	f.write("fake ssh", fakeSSH)
	f.start("stage", "stage", "./vault/", "--out", "tree", "--hosts", "127.0.0.1", "--launcher", "sh 'fake ssh'", "--trust-mtime").exits(t, 0)
	f.isAt("127.0.0.1/tree/data")

	f.start("inside", "stage", "./vault/", "--out", "../vault/tree", "--hosts", "127.0.0.1", "--launcher", "sh 'fake ssh'").exits(t, 2)
	if entries, _ := os.ReadDir(filepath.Join(f.dir, "vault")); len(entries) != 1 {
		t.Errorf("an output inside the source left it with %v", entries)
	}
}

func TestStageGivesItsCommandsStatusAndPassesOnASignal(t *testing.T) {
	f := serveOneFile(t)
	f.write("fake ssh", fakeSSH)
	p := spawn(t, f.dir, "stage", "stage", f.vault.url("all"), "--out", "copy", "--hosts", threeHosts, "--launcher", "sh 'fake ssh'", "--",
		"sh", "-c", `trap 'exit 7' TERM; echo "$0" */copy; while sleep 0.05; do :; done`, "$(it has)")
	p.await(t, `\$\(it has\)( 127.0.0.[1-3]/copy){3}`, 1)
	p.signal(syscall.SIGTERM)
	p.exits(t, 7)
	f.leavesNothing()
}

// The hosts hold their copies no longer than stage lives, so neither the command nor its children may go on reading them.
func TestAStagedCommandDoesNotOutliveStage(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			f := serveOneFile(t)
			f.write("fake ssh", fakeSSH)
			p := spawn(t, f.dir, "stage", "stage", f.vault.url("all"), "--out", "copy", "--hosts", threeHosts, "--launcher", "sh 'fake ssh'", "--",
				"sh", "-c", `trap '' TERM; (setsid sleep 600 &); sleep 600 & echo at work; exec sleep 600`)
			p.await(t, "at work", 1)
			p.signal(signal)
			f.leavesNothing()
		})
	}
}

// Here the command ends at the first signal, and that must not pass for its own return.
func TestWhatAStagedCommandHasDetachedDoesNotOutliveAKill(t *testing.T) {
	t.Parallel()
	for name, ending := range map[string]string{"of stage": "exec sleep 600", "of the command": "kill -9 $$"} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			f.write("fake ssh", fakeSSH)
			p := spawn(t, f.dir, "stage", "stage", f.vault.url("all"), "--out", "copy", "--hosts", threeHosts, "--launcher", "sh 'fake ssh'", "--",
				"sh", "-c", "setsid sleep 600 & echo at work; "+ending)
			if p.await(t, "at work", 1); name == "of stage" {
				p.signal(syscall.SIGKILL)
			}
			f.leavesNothing()
		})
	}
}

func TestStageNamesTheHostsThatFail(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.4.sh", "echo 'No route to host' >&2; exit 255")
	f.write("127.0.0.5.sh", `mkdir -p "$host/copy/precious"`)
	f.write("127.0.0.6.sh", `mkdir -p "$host/.copy.mete/precious"`)
	p := f.stage("--hosts", "127.0.0.[1-6]", "--patience", "1s")
	p.exits(t, 1)
	p.await(t, `not done on 3 of 6 hosts.*\n  127.0.0.4: No route to host.*\n  127.0.0.5: .*is a folder.*\n  127.0.0.6: .*move it away`, 1)
	f.isOn(1, 2, 3)
	f.leavesNothing()
}

func TestStageNamesFrozenAndDeadHostsAtItsTimeout(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.1.sh", "trap '' TERM; exec sleep 1000")
	f.write("127.0.0.2.sh", "exit 255")
	p := f.stage("--hosts", "127.0.0.[1-2]", "--timeout", "1s")
	p.exits(t, 3)
	p.await(t, `not done on 2 of 2 hosts.*\n  127.0.0.1.*: it does not answer`, 1)
	f.leavesNothing()
}

func TestStageServesAHostThatThawsAfterTheRestAreDone(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.3.sh", "until [ -e thaw ]; do sleep 0.1; done")
	p := f.stage("--patience", "0s")
	p.await(t, `"event":"done"`, 2)
	f.write("thaw", "")
	p.exits(t, 0)
	f.isOn(1, 2, 3)
}

func TestStageAmongLiarsCountsAnAbsentHostAsFaulty(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.4.sh", `mkdir -p "$host/.copy.mete/precious"`)
	p := f.stage("--hosts", "127.0.0.[1-4]", "--faults", "byzantine", "--patience", "0s")
	p.exits(t, 1)
	p.await(t, "not done on 1 of 4 hosts", 1)
	f.isOn(1, 2, 3)
}

func TestStageEndsOnOneVersionThoughAnotherComesMeanwhile(t *testing.T) {
	f := serveOneFile(t)
	f.vault.holdAfter(0)
	p := f.stage()
	p.await(t, `"event":"start"`, 3)
	f.data = randomBytes("tuesday", 201*chunkSize)
	replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
	f.vault.resume()
	p.exits(t, 0)
	f.isOn(1, 2, 3)
}

func TestStageSendsItselfToAHostWithAnotherVersion(t *testing.T) {
	f := serveOneFile(t)
	f.write("127.0.0.1.sh", `[ "$1" != mete ] || { echo 'mete-stage {"Build": "v0"}'; exec cat >orders; }`)
	f.stage("--hosts", "127.0.0.[1-2]").exits(t, 0)
	f.isOn(1, 2)
	if orders, _ := os.ReadFile(filepath.Join(f.dir, "orders")); len(orders) > 0 {
		t.Errorf("the other version was sent %q", orders)
	}
	f.leavesNothing()
}

func TestStageRefusesMistakesBeforeItLaunches(t *testing.T) {
	f := serveOneFile(t)
	for _, flags := range [][]string{{"--hosts", "-oProxyCommand=x"}, {"--hosts", "n[1-1001]"}, {"--beta", "2"}, {"--port", "65536"}, {"--launcher", " "}, {"--timeout", "-1s"}} {
		f.stage(flags...).exits(t, 2)
	}
	f.write("sums", "nonsense\n")
	p := f.stage("--checksums", "sums")
	p.exits(t, 1)
	p.await(t, "--checksums sums: ", 1)
	if launched, _ := filepath.Glob(filepath.Join(f.dir, "*/tmp")); len(launched) > 0 {
		t.Errorf("launched: %q", launched)
	}
}

// One host has no mete. A killed coordinator's peers are not its children, so only the end of their input can stop them.
func TestStageOverARealSSHD(t *testing.T) {
	f := serveOneFile(t)
	sshd, err := exec.LookPath("sshd")
	if err != nil {
		sshd, err = exec.LookPath("/usr/sbin/sshd")
	}
	if _, noClient := exec.LookPath("ssh"); err != nil || noClient != nil {
		t.Skip("needs sshd and ssh")
	}
	for _, key := range []string{"host-key", "user-key"} {
		check(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", filepath.Join(f.dir, key)).Run())
	}
	_, port, _ := net.SplitHostPort(freeAddress())
	installed, err := exec.LookPath("mete")
	check(t, err)
	f.write("login", fmt.Sprintf(`set -- $SSH_CONNECTION; mkdir -p %[1]s/$3/tmp; cd %[1]s/$3
		[ "$3 $SSH_ORIGINAL_COMMAND" != "127.0.0.1 mete stage-peer" ] || exit 127
		PATH=%s:$PATH TMPDIR=$PWD/tmp GOMAXPROCS=2 exec sh -c "$SSH_ORIGINAL_COMMAND"`, f.dir, filepath.Dir(installed)))
	options := []string{"-D", "-e", "-f", os.DevNull, "-p", port, "-h", filepath.Join(f.dir, "host-key"), "-oPidFile=none", "-oStrictModes=no", "-oLoginGraceTime=0",
		"-oListenAddress=127.0.0.1", "-oListenAddress=127.0.0.2", "-oListenAddress=127.0.0.3", "-oAuthenticationMethods=publickey",
		"-oAuthorizedKeysFile=" + filepath.Join(f.dir, "user-key.pub"), "-oForceCommand=sh " + filepath.Join(f.dir, "login")}
	if said, err := exec.Command(sshd, append(options, "-t")...).CombinedOutput(); err != nil {
		t.Skipf("sshd cannot run here: %s", said)
	}
	server := spawnProgram(t, sshd, t.TempDir(), "sshd", options...)
	t.Cleanup(server.kill)
	server.await(t, "Server listening", 3)
	ssh := []string{"ssh", "-F", os.DevNull, "-p", port, "-i", filepath.Join(f.dir, "user-key"), "-oIdentitiesOnly=yes", "-oIdentityAgent=none", "-oBatchMode=yes",
		"-oStrictHostKeyChecking=no", "-oUserKnownHostsFile=" + os.DevNull}
	if said, err := exec.Command("ssh", slices.Concat(ssh[1:], []string{"127.0.0.2", "true"})...).CombinedOutput(); err != nil {
		t.Skipf("this user may not log in: %s%s", said, server.output())
	}
	f.stopsAndResumes(syscall.SIGKILL, -1, func(...string) *process { return f.stage("--launcher", strings.Join(ssh, " ")) })
}
