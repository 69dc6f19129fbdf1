package fleettest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

func TestAGetJoinsItsFleetThoughAnExcludedFileHasLeftItsFolderEmpty(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		early, late := f.Peers[:3], f.Peers[3]
		f.Vault.Put("a", Chunks(200, "a"))
		f.Vault.Put("logs/upload.tmp", Chunks(1, "log"))
		early.Get("--exclude", "*.tmp")
		early.Await(DoneEvent)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "logs/upload.tmp")))
		late.Get("--exclude", "*.tmp")
		var broken error
		if !Until(func() bool { return late.Count(DoneEvent) > 0 }) {
			late.Await("mismatch")
			broken = errors.New("the late peer has a job of its own")
		}
		knownbug.Expect(f.T, "excluded-file-splits-gets", broken)
	})
}
