package nightly

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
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

// With hard links, damage to the version in use is damage to its standby too.
func TestAnAgentNeverSwitchesToADamagedStandby(t *testing.T) {
	t.Parallel()
	for _, removed := range []string{"link", "version"} {
		t.Run(removed, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p := f.Peers[0]
				f.Vault.Put("f", Chunks(5, "a"))
				f.Vault.Put("excluded", []byte("monday"))
				sealData(f)
				p.Agent("--seal", filepath.Join(f.Dir, DataName+".seal"), "--exclude", "excluded", "--hard-links").Await(`"event":"switched"`)
				f.Vault.Put("excluded", []byte("tuesday"))
				sealData(f)
				p.AwaitCount(`"event":"switched"`, 2)
				link := filepath.Join(p.Out, "current")
				file := filepath.Join(link, "f")
				version, err := filepath.EvalSymlinks(link)
				f.Must(err)
				was, err := os.Stat(file)
				f.Must(err)
				f.Must(errors.Join(os.Chmod(file, 0o600), os.Truncate(file, 1), os.Chmod(file, was.Mode()), os.Chtimes(file, was.ModTime(), was.ModTime())))
				f.Must(os.RemoveAll(map[string]string{"link": link, "version": version}[removed]))
				p.AwaitCount(`"event":"switched"`, 3)
				if data, err := os.ReadFile(file); !bytes.Equal(data, Chunks(5, "a")) {
					f.Errorf("it switched to a file of %d bytes (%v)", len(data), err)
				}
			})
		})
	}
}
