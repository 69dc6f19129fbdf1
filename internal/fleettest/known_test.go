package fleettest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

// The second release is to change both files, but its upload has paused after the first.
func TestAPausedUploadIsNotTakenForARelease(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("b", Chunks(1, "monday"))
		for _, day := range []string{"monday", "tuesday"} {
			f.Vault.Put("a", []byte(day))
			f.Peers.Get()
			f.Peers.AwaitExit(0)
		}
		a, err := os.ReadFile(filepath.Join(f.Peers[0].Out, "a"))
		f.Must(err)
		var broken error
		if bytes.Equal(a, []byte("tuesday")) {
			broken = errors.New("the copy has half of it")
		}
		knownbug.Expect(f.T, "paused-upload-is-copied", broken)
	})
}
