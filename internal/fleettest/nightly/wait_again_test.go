package nightly

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/mesh"
	"mete/internal/state"
)

func TestWaitCanBeRepeated(t *testing.T) {
	inEachWaitFleet(t, func(f *waitFleet) {
		for range 12 {
			f.succeeds(f.wait("150s"), f.nodes)
		}
	})
}

func TestWaitEndsSoonAfterTheLastSwitch(t *testing.T) {
	runReleases(t, 2, nil, func(r releaser) {
		began := time.Now()
		if r.awaitFleet(); time.Since(began) > time.Second {
			r.Errorf("a wait for a fleet that is current takes %v", time.Since(began))
		}
	})
}

func TestWaitCoversAllDatasetsAtOnce(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		config := twoDatasets(f)
		f.Start("p0", []string{"agent", "--config", config}).AwaitCount("switched", 2)
		f.Start("operator", []string{"status", "--config", config, "--wait", "3s"}).AwaitExit(0) // each takes two seconds
	})
}

func TestWaitsThatMayBeALiarsCostFewListings(t *testing.T) {
	Run(t, 3, func(all *Fleet) {
		f := &waitFleet{Fleet: all, operator: append([]string{"--fleet", filepath.Join(all.Dir, "fleet.json")}, all.Followers(1)[0].Proof()[:2]...)}
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Peers.Agent("--faults", "byzantine", "--beta", "0.34", "--settle", "0s")
		f.Peers.AwaitCurrent()
		for range 20 {
			f.wait("2500ms").Wait()
		}
		if listings := f.Peers[0].Count("nothing has changed"); listings > 10 {
			f.Errorf("20 waits in under a minute cost an agent %d listings", listings)
		}
		f.succeeds(f.wait("150s"), f.Peers)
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

// A copy of the folder needs the address, to learn that this run has not ended.
func TestAnAgentSavesItsAddressAsSoonAsItHasIntroducedItself(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		nodes, flags := f.Joiners(2), []string{"--faults", "crash", "--members", "1", "--settle", "0s"}
		f.Vault.Put("a", Chunks(10, "monday"))
		nodes[0].Agent(flags...)
		nodes[0].AwaitCurrent()
		nodes[1].Agent(flags...)
		time.Sleep(3 * time.Second)
		if roll, err := state.Gob[mesh.SavedRoll]("note-roll").Read(filepath.Join(nodes[1].Out, "versions")); len(roll.Addresses) == 0 {
			f.Errorf("the roll has no address: %v", err)
		}
	})
}
