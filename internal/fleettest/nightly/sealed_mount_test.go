package nightly

import (
	"fmt"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/facts"
	. "mete/internal/fleettest"
	"mete/internal/source/folder"
	"mete/internal/state"
)

// A later sync with no seal goes by these facts, which must not outlast the mount.
func TestASealedSyncRecordsTheMountOfItsSource(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("db", Chunks(60, "db"))
		p, path, seal := f.Peers[0], filepath.Join(f.Dir, DataName)+"/", filepath.Join(f.Dir, "data.seal")
		f.Mete("seal", path, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "1")
		p.Start("get", path, "--seal", seal).AwaitExit(0)
		root, err := folder.NewRoot(path, true)
		f.Must(err)
		mounts := map[uint64]bool{}
		_, err = facts.Scan(state.At(disk.OS, p.Out), func(some []facts.Fact) { mounts[some[0].Why.Mount] = true })
		if f.Must(err); len(mounts) != 1 || !mounts[root.Mount().ID] {
			f.Errorf("the facts name the mounts %v, and the source is in %d", mounts, root.Mount().ID)
		}
	})
}
