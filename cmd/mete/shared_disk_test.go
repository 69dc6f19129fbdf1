package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/state"
)

// mountFUSE returns an empty disk that is not local.
func mountFUSE(t *testing.T, flags ...string) string {
	disk := t.TempDir()
	if said, err := exec.Command("bindfs", append(flags, t.TempDir(), disk)...).CombinedOutput(); err != nil {
		t.Skipf("needs bindfs, and the right to mount: %v %s", err, said)
	}
	t.Cleanup(func() { exec.Command("fusermount", "-uz", disk).Run() })
	return disk
}

func TestAnAgentThatHasLostItsClaimFailsAndPrunesNothing(t *testing.T) {
	k := newKeeper(t)
	out, resume := filepath.Join(mountFUSE(t), "ref"), filepath.Join(k.dir, "resume")
	hook := fmt.Sprintf(`echo "$1" >> %q; until [ -e %q ]; do sleep 0.1; done`, filepath.Join(k.dir, "runs"), resume)
	p := spawn(t, k.dir, "agent", "agent", k.url, "--out", out, "--every", "50ms", "--settle", "0s", "--keep", "1", "--hook", hook)
	defer p.kill()
	until(func() bool { return k.read("runs") != "" || p.gone() })
	first := k.read("runs")
	k.publish("B")
	p.await(t, "switched", 2) // so the first version is due for pruning when its hook ends

	// Another machine takes over, and keeps renewing its claim.
	dir := state.Dir(filepath.Join(out, "versions"))
	claims, _ := filepath.Glob(filepath.Join(dir, "claim-*"))
	renew := func() { check(t, os.WriteFile(filepath.Join(dir, "claim-other"), []byte(rand.Text()), 0o600)) }
	renew()
	check(t, os.Remove(claims[0]))
	if !until(func() bool { renew(); return strings.Contains(string(p.output()), "in use by another") }) {
		t.Fatalf("it has not noticed:\n%s", p.output())
	}
	check(t, os.WriteFile(resume, nil, 0o600))
	if !until(func() bool { renew(); return strings.Count(string(p.output()), "the hook failed") >= 2 }) { // the turn at pruning comes between the two runs
		t.Fatalf("the hook has not failed twice:\n%s", p.output())
	}
	if _, err := os.Stat(strings.TrimSpace(first)); err != nil || k.read("runs") != first {
		t.Errorf("the first version: %v; the hook has run for %q", err, k.read("runs"))
	}
}
