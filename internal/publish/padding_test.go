package publish

import (
	"testing"

	"mete/internal/disk/memfs"
	"mete/internal/repo"
	"mete/internal/repo/storage"
)

func TestSixteenMovesInARowDifferInLength(t *testing.T) {
	t.Parallel()
	store, err := storage.NewFolder(memfs.New(), "/srv/repo")
	must(t, err)
	c, seen := newCast(t, store, false), map[int]bool{}
	for move := range 16 {
		must(t, c.commands[[]string{"point old", "point base"}[move%2]](t.Context(), at(store)))
		pointer, _, err := store.Read(t.Context(), repo.PointerName)
		if must(t, err); seen[len(pointer)] {
			t.Fatalf("move %d repeats the length %d", move, len(pointer))
		}
		seen[len(pointer)] = true
	}
}
