package nightly

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

func TestAChmodOutlastsItsFileThoughGetHasNotRunSince(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		get := func() { p.Get().AwaitExit(0) }
		closeToOthers := func(name string) { f.Must(os.Chmod(filepath.Join(p.Out, name), 0o400)) }
		reopened := func(name string) error {
			info, err := os.Stat(filepath.Join(p.Out, name))
			if f.Must(err); info.Mode() != 0o400 {
				return fmt.Errorf("%s has come back with mode %v", name, info.Mode())
			}
			return nil
		}
		f.Vault.Put("seen", []byte("1"))
		f.Vault.Put("unseen", []byte("2"))
		get()
		closeToOthers("seen")
		get()
		closeToOthers("unseen")
		f.Must(os.Remove(filepath.Join(p.Out, "seen")))
		f.Must(os.Remove(filepath.Join(p.Out, "unseen")))
		get()
		f.Must(reopened("seen"))
		knownbug.Expect(f, "unseen-chmod-dies-with-file", reopened("unseen"))
	})
}
