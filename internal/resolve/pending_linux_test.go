package resolve

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/state"
)

func TestAReadOfASealIsCountedOnAFullDisk(t *testing.T) {
	t.Parallel()
	const variable = "RESOLVE_TEST_FULL_DISK"
	full := os.Getenv(variable)
	if full == "" {
		const fill = `mount -t tmpfs -o size=64k none "$0" && head -c 64k /dev/zero >"$0/filler" && exec "$@"`
		full = t.TempDir()
		if said, err := exec.Command("unshare", "-Urm", "sh", "-c", fill, full, "true").CombinedOutput(); err != nil {
			t.Skipf("cannot mount in a namespace: %v: %s", err, said)
		}
		cmd := exec.Command("unshare", "-Urm", "sh", "-c", fill, full, os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), variable+"="+full)
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	out := filepath.Join(full, "out")
	if err := os.Mkdir(state.Dir(out), 0o700); err != nil {
		t.Fatal(err)
	}
	pending := pendingOf(out).forData(dataset.Hash{1})
	for run := range int64(2) {
		p := payment{sealReader: sealReader{out: out, pending: pending}, part: trailerPart}
		if err := p.charge(1); err != nil || pending.count() != run+1 {
			t.Errorf("after %d reads the disk counts %d (%v)", run+1, pending.count(), err)
		}
	}
}
