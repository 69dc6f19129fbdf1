package pipeline

import (
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/faketime"
	"mete/internal/job"
)

func TestASlowReadThatHasRoomOutlastsOneThatHasNone(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 1 << 16}, {Name: "b", Size: 1 << 20}}),
			ChunkSize: 1 << 14, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
		must(t, err)
		r := newRig(t, j, Config{}, nil)
		r.fs.SetLimit(r.fs.Used() + 1<<17)
		hasRoom := func(file int) bool {
			piece, _ := j.Layout.FilePieces(file)
			return r.vault.prepare([]*pieceRead{{Reading: &depot.Reading{Piece: piece}, request: newRequest(r.ctx, piece)}})
		}
		if r.vault.load.add(1); !hasRoom(0) || hasRoom(1) { // the first stays out
			t.Fatal("only the first file should fit")
		}
		if time.Sleep(10 * time.Second); r.ctx.Err() != nil {
			t.Error("the run has ended while a read that is paid for was on its way")
		}
		if time.Sleep(slowestLastRead); r.ctx.Err() == nil {
			t.Error("a stalled read hides the full disk")
		}
	})
}
