package fleettest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Only the standby's record knows that the new member has had the data, and so may be sent deltas against it.
func TestTheReleaseAfterANewMemberStillTravelsAsDeltas(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		data := Chunks(3000, "monday")
		f.Vault.Put("f", data)
		f.Peers.Agent("--faults", "byzantine", "--every", "2s", "--settle", "0s", "--upload-limit", "200kB")
		f.Peers.AwaitCurrent()
		monday := f.Vault.Sum()
		f.Mete("fleet", "rekey", "p2", "--dir", f.Dir)
		seal := filepath.Join(f.Dir, DataName, ".mete.seal")
		f.Mete("seal", f.Vault.URL("publisher"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
		f.Peers.Await(`(?s)"rule":"seal".*"switched"`)
		f.Must(os.Remove(seal))
		f.Vault.Put("f", append([]byte("a new first line\n"), data...))
		f.Mete("seal", f.Vault.URL("publisher"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
		f.Peers.AwaitCurrent(monday)
		if p := f.Peers[0]; p.Count(`"copied_bytes"`) == 0 {
			f.Errorf("nothing was copied from the last release:\n%s", p.Output())
		}
	})
}
