package seal

import (
	"slices"
	"testing"

	"mete/internal/dataset"
)

func TestASealOfManySmallFilesLeavesRoomForPacks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		small int
		large int64
		want  int
	}{{50_000, 0, 16}, {50_000, 1e9, 16}, {100, 0, 1}, {2000, 1e9, 3}, {50_000, 40e9, 64}} {
		files := append(slices.Repeat([]dataset.File{{Size: 4000}}, c.small), dataset.File{Size: c.large})
		if got := PieceChunksFor(files, 1000, dataset.DefaultChunkSize); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAnOldSealKeepsItsSmallPiecesWhenReused(t *testing.T) {
	t.Parallel()
	for format, want := range map[uint32]int{sha256Format: 1, Format: 16} {
		if got := (&Last{format: format, pieceSize: 10_000}).PieceChunks(16, 10_000); got != want {
			t.Errorf("after format %d a piece has %d chunks, want %d", format, got, want)
		}
	}
}
