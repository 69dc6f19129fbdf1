package fleettest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

// The publisher seals last night's copy with the URL of tonight's data, which has the same names and sizes.
func TestASealOfAStaleCopyTiesNoBytesToTheVaultsVersion(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		old, next, p := Chunks(30, "old"), Chunks(30, "new"), f.Peers[0]
		get := func(flags ...string) {
			p.Get(flags...).Await(DoneEvent)
			p.AwaitExit(0)
		}
		f.Vault.Put("a", old)
		get()
		f.Vault.Put("a", next)
		stale, seal := filepath.Dir(f.WriteFile("copy/a", old)), filepath.Join(f.Dir, "seal")
		f.Mete("seal", f.Vault.URL("publisher"), "--from", stale, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		get("--seal", seal)
		get()
		got, err := os.ReadFile(filepath.Join(p.Out, "a"))
		f.Must(err)
		var broken error
		if bytes.Equal(got, old) {
			broken = errors.New("a run with no seal is done with bytes that the vault never served under this ETag")
		} else if !bytes.Equal(got, next) {
			f.Error("the copy is neither version")
		}
		knownbug.Expect(f.T, "stale-copys-seal-ties-old-bytes", broken)
	})
}
