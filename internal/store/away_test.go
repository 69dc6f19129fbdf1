package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
)

func TestAPinnedFolderIsMadeAgainOnlyIfTheOneAboveIsThere(t *testing.T) {
	t.Parallel()
	top := filepath.Join(t.TempDir(), "ref")
	at := site{t, disk.OS, filepath.Join(top, "versions/1")}
	must(t, os.Mkdir(top, 0o755))
	pin, err := state.Pin(filepath.Dir(at.out))
	must(t, err)
	defer pin.Release()
	at.finish(tree("1"))

	must(t, os.Rename(top, top+".away"))
	_, _, err = at.tryOpen(tree("1"))
	refused(t, err, "unmounted")
	_, err = os.Lstat(top)
	equal(t, "still away", disk.Missing(err), true)
}

// It would be made open to all, with no lock in it, and perhaps on the wrong disk.
func TestAStateFolderThatGoesInMidSyncIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		j := tree("1")
		s, _ := at.open(j)
		must(t, at.fs.Move(at.state(""), at.out+".away"))
		equal(t, "the write failed", s.WritePiece(j.piece(0), j.data(0)) != nil, true)
		_, err := at.fs.Stat(at.state(""))
		equal(t, "still away", disk.Missing(err), true)
	})
}
