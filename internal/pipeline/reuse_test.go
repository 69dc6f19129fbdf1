package pipeline

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/bitset"
	"mete/internal/depot"
	"mete/internal/store"
)

// Under the crash rule another version's piece can have the same root.
func TestAPieceIsNotMendedFromACopyOfWhichOnlyTheRootIsKnown(t *testing.T) {
	t.Parallel()
	j, other := twoPieces(t), filepath.Join(t.TempDir(), "other")
	must(t, os.WriteFile(other, []byte("samesame"), 0o644))
	for _, sameVersion := range []bool{false, true} {
		cfg := Config{Out: filepath.Join(t.TempDir(), "out"), Legacy: depot.Legacy{Copies: []string{other}}}
		if sameVersion {
			files := bitset.New(1)
			files.Add(0)
			cfg.Alike = map[string]bitset.Set{other: files}
		}
		r := newRig(t, j, cfg, nil)
		if _, mended := r.disk.mendLocally(store.Piece{Root: j.Root(0, []byte("same")), Settled: true}); mended != sameVersion {
			t.Errorf("the other copy is known to be of this version: %t; the piece is mended from it: %t", sameVersion, mended)
		}
	}
}
