package nightly

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
	"mete/internal/state"
)

func TestAShortFileOfAnUnfinishedCopyCostsNoOtherOfItsPack(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		for n := range packedFiles {
			f.Vault.Put(smallName(n), Chunks(1, smallName(n))[:500])
		}
		f.Must(os.MkdirAll(p.Out, 0o755))
		resume := f.Vault.HoldAfter(1)
		p.Get().Await(`"event":"job"`)
		obstacle := filepath.Join(p.Out, "mine")
		f.Must(os.WriteFile(obstacle, nil, 0o644))
		resume()
		p.AwaitExit(1)
		f.Vault.TakeBill()
		f.Must(errors.Join(os.Remove(obstacle), os.Truncate(filepath.Join(state.StagePath(p.Out), smallName(150)), 1)))
		p.Get()
		p.AwaitDone()
		if read := f.Vault.TakeBill().ByFile; len(read) != 1 {
			f.Errorf("it read %v", read)
		}
	})
}
