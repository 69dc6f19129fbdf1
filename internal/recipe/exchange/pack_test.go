package exchange

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

// A peer that is done has given up its bases, but a late one still has the unchanged files.
func TestADeltaOfAPackLeavesOutItsUnchangedFilesThoughTheBasesHaveGone(t *testing.T) {
	const size = 1000
	j, err := job.New(job.Spec{Peers: 3, ChunkSize: size, PieceChunks: 4, Rule: job.Crash, Packed: true, Declaration: job.Declaration{Risk: 1e-9},
		Files: dataset.ListOf([]dataset.File{{Name: "changed", Size: size}, {Name: "same", Size: size}})})
	if err != nil || !j.Layout.Piece(0).Pack {
		t.Fatalf("the files are in no pack (%v)", err)
	}
	pack := noise(1, 2*size)
	x := New(Config{Job: j, Folder: t.TempDir(), Room: ample,
		Root:     func(int) dataset.Hash { return j.Root(0, pack) },
		Previous: func(file int) (int64, bool) { return size, file == 1 },
		ReadPiece: func(_, offset int, buf []byte) error {
			copy(buf, pack[offset:])
			return nil
		}})
	defer x.Close()
	x.Retire()
	delta, _, err := x.encodePack(&encoder{piece: make([]byte, len(pack))}, 0)
	if err != nil || !slices.Equal(delta, append([]byte{packDelta, asTheyAre}, pack[:size]...)) {
		t.Errorf("the delta has %d bytes, and is not the changed file alone (%v)", len(delta), err)
	}
}
