package nightly

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

// A standby makes the files that it shares read-only. That is mete's chmod, and not the operator's.
func TestAModeWidensAfterAStandby(t *testing.T) {
	t.Parallel()
	for _, closedByOperator := range []bool{false, true} {
		t.Run(fmt.Sprint("closed by the operator=", closedByOperator), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p := f.Peers[0]
				readers := func(name string) fs.FileMode {
					info, err := os.Stat(filepath.Join(p.Out, "current", name))
					f.Must(err)
					return info.Mode() & 0o444
				}
				publish := func(night string, mode fs.FileMode) {
					f.Vault.Put("excluded", []byte(night))
					f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "embargoed"), mode))
					f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "open"), 0o644))
					sealData(f)
				}
				f.Vault.Put("embargoed", Chunks(5, "a"))
				f.Vault.Put("open", Chunks(5, "b"))
				publish("monday", 0o600)
				p.Agent("--seal", filepath.Join(f.Dir, DataName+".seal"), "--exclude", "excluded").Await(`"event":"switched"`)
				want := readers("open")
				if closedByOperator {
					want = 0o400
					f.Must(os.Chmod(filepath.Join(p.Out, "current", "embargoed"), want))
				}
				publish("tuesday", 0o600)
				p.AwaitCount(`"event":"switched"`, 2)
				publish("friday", 0o644)
				p.AwaitCount(`"event":"switched"`, 3)
				if got := readers("embargoed"); got != want {
					f.Errorf("the read bits are %o, want %o", got, want)
				}
			})
		})
	}
}
