package depot

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

// The core drops a damaged piece before it stores another. A mend from another copy on the disk does not.
func TestARecoveredPieceThatIsMendedInPlaceIsCalledSaved(t *testing.T) {
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Size: 8}}), ChunkSize: 4, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	if err != nil {
		t.Fatal(err)
	}
	fs, data := memfs.New(), []byte("abcd")
	for run := range 2 {
		st, recovered, err := OpenStoreOn(fs, "/out", j, Policy{})
		if err != nil {
			t.Fatal(err)
		}
		d := New(st, recovered, &protocol.Config{Job: j})
		if err := d.WritePiece(store.Piece{Root: j.Root(0, data), Settled: true}, data); err != nil {
			t.Fatal(err)
		}
		if saved, err := d.Sync(); err != nil || !slices.Equal(saved, []int{0}) || d.Unchecked() != 0 {
			t.Errorf("run %d calls %v saved, with %d bytes unchecked: %v", run, saved, d.Unchecked(), err)
		}
		st.Close()
	}
}
