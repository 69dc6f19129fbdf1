package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/state"
	"mete/internal/vault"
)

// oneFile is a folder and a vault that serves 200 chunks.
type oneFile struct {
	*testing.T
	dir   string
	data  []byte
	vault *testVault
}

func serveOneFile(t *testing.T) oneFile {
	t.Parallel()
	f := oneFile{T: t, dir: t.TempDir(), data: randomBytes(t.Name(), 200*chunkSize)}
	replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
	f.vault = startVault(t, filepath.Join(f.dir, "vault", "data"), vault.Config{}, nil)
	t.Cleanup(f.vault.stop)
	return f
}

func (f oneFile) start(name string, args ...string) *process {
	p := spawn(f, f.dir, name, append(args, "--chunk-size", "1000", "--json")...)
	f.Cleanup(p.kill)
	return p
}

func (f oneFile) isAt(out string) {
	f.Helper()
	if got, err := os.ReadFile(filepath.Join(f.dir, out)); !bytes.Equal(got, f.data) {
		f.Fatalf("%s is no exact copy: %v", out, err)
	}
}

func (f oneFile) awaitUnlocked(out string) {
	f.Helper()
	if !until(func() bool { return !state.InUse(filepath.Join(f.dir, out)) }) {
		f.Fatalf("a process still works on %s", out)
	}
}

func TestADetachedGetClosesItsOutputAndServesALatePeer(t *testing.T) {
	f := serveOneFile(t)
	initFleet(t, f.dir, 2)
	args := func(name string) []string {
		return []string{"get", f.vault.url(name), "--fleet", "fleet.json", "--key", "keys/" + name + ".key", "--out", name, "--beta", "0.5", "--patience", "0s", "--timeout", "10m"}
	}
	first := exec.Command("mete", append(args("p0"), "--chunk-size", "1000", "--json", "--detach")...)
	first.Dir, first.Env, first.WaitDelay = f.dir, environment(t), hung
	if said, err := first.CombinedOutput(); err != nil || !bytes.Contains(said, []byte(`"event":"done"`)) {
		t.Fatalf("%v:\n%s", err, said)
	}
	if f.isAt("p0"); !state.InUse(filepath.Join(f.dir, "p0")) {
		t.Fatal("nothing serves on")
	}
	f.start("p1", args("p1")...).exits(t, 0)
	f.isAt("p1")
	f.awaitUnlocked("p0")
}

func TestADetachedGetThatIsNotDoneEndsAsAnyOther(t *testing.T) {
	f := serveOneFile(t)
	f.vault.holdAfter(0)
	get := []string{"get", f.vault.url("p0"), "--out", "copy", "--detach"}
	f.start("usage", append(get, "--beta", "2")...).exits(t, 2)
	f.start("late", append(get, "--timeout", "100ms")...).exits(t, 3)
	for signal, status := range map[syscall.Signal]int{syscall.SIGINT: 1, syscall.SIGKILL: -1} {
		p := f.start(signal.String(), get...)
		p.await(t, `"event":"start"`, 1)
		p.signal(signal)
		p.exits(t, status)
		f.awaitUnlocked("copy")
	}
}
