package pipeline

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

func TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable(t *testing.T) {
	t.Parallel()
	j := twoPieces(t)
	r := newRig(t, j, Config{}, nil)
	for piece := range 2 {
		must(t, r.vault.charge(r.ctx, 1))
		past, err := store.ReadPast(r.fs, "/out")
		if must(t, err); past.Reads <= int64(piece) || len(past.Pieces) < piece {
			t.Fatalf("read %d leaves with %d reads and %d pieces on the disk", piece+1, past.Reads, len(past.Pieces))
		}
		must(t, r.depot.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, []byte("good")), Settled: true}, []byte("good")))
	}
}

func TestADamagedPieceIsMendedFromAnotherCopyOnce(t *testing.T) {
	t.Parallel()
	j, other := twoPieces(t), filepath.Join(t.TempDir(), "other")
	j.Rule = job.Direct // whose roots prove the bytes
	must(t, os.WriteFile(other, []byte("goodmore"), 0o644))
	r, root := newRig(t, j, Config{Legacy: depot.Legacy{Copies: []string{other}}}, nil), j.Root(0, []byte("good"))
	var loaded string
	var told step.Event
	r.onStep = func(e step.Event) {
		if l, ok := e.(step.Loaded); ok {
			loaded = string(l.Data)
		} else {
			told = e
		}
	}
	for _, want := range []string{"good", ""} {
		must(t, r.depot.WritePiece(store.Piece{Root: root, Settled: true}, []byte("rot!")))
		if r.disk.load(step.Load{Truth: root}); loaded != want {
			t.Errorf("the core got %q, not %q", loaded, want)
		} else if told != (step.Unreadable{}) {
			t.Error("the core was not told of the damage, and so would not publish the repair")
		}
	}
}

func TestASecondReadSkipsOnlyASpotCheckThatWasReadTwice(t *testing.T) {
	t.Parallel()
	j := twoPieces(t)
	r := newRig(t, j, Config{ReadTwice: true}, nil)
	r.depot.NoteReadTwice(0)
	for piece, want := range []int{0, 1} {
		r.depot.KeepChunk(int64(piece), []byte("good"))
		read := &pieceRead{Reading: r.depot.Begin(piece)}
		if got := r.vault.secondReads(read, slices.Collect(j.Layout.Extents(piece)), []byte("good")); len(got) != want {
			t.Errorf("piece %d needs %d second reads, not %d", piece, len(got), want)
		}
	}
}
