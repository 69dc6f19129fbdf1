package nightly

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

func TestWaitCanBeRepeated(t *testing.T) {
	inEachWaitFleet(t, func(f *waitFleet) {
		for range 12 {
			f.succeeds(f.wait("150s"), f.nodes)
		}
	})
}

func TestWaitCountsANodeThatAwaitsItsDisk(t *testing.T) {
	notes := os.Getenv("STATE_DIRECTORY")
	if os.Getenv("TEST_ALONE") == "" { // other tests must not see that variable
		t.Parallel()
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "TEST_ALONE=1", "STATE_DIRECTORY="+t.TempDir())
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	Run(t, 0, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Joiners(4), flags: []string{"--faults", "crash", "--members", "3", "--settle", "0s"}}
		f.operator = f.nodes[0].Proof()
		f.Vault.Put("a", Chunks(10, "monday"))
		f.nodes.Agent(f.flags...)
		f.nodes.AwaitCurrent()
		p := f.last()
		p.Stop()
		f.Must(os.Rename(p.Out, p.Out+".away"))
		f.Must(os.WriteFile(filepath.Join(notes, fmt.Sprintf("disk-%.8x", sha256.Sum256([]byte(p.Out)))), []byte(p.Out), 0o600))
		p.Agent(f.flags...).Await("is away")
		f.wait("2m").AwaitExit(3)
	})
}
