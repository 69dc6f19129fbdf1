package depot

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
	"mete/internal/store/memfs"
)

func TestAPieceThatFailedItsCheckIsNotCalledSaved(t *testing.T) {
	j, err := job.New(job.Spec{Peers: 1, Files: []dataset.File{{Size: 4}}, ChunkSize: 4, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	if err != nil {
		t.Fatal(err)
	}
	s, _, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
	if err != nil {
		t.Fatal(err)
	}
	piece := store.Piece{Root: j.Root(0, []byte("good"))}
	if err := s.WritePiece(piece, []byte("rot!")); err != nil {
		t.Fatal(err)
	}
	d := New(s, &store.Recovered{Pieces: []store.Piece{piece}}, &protocol.Config{Job: j})

	d.Settle(0)
	d.Load(0, make([]byte, 4))
	if saved, err := d.Sync(); err != nil || len(saved) > 0 {
		t.Errorf("before the core has heard of the rot, Sync gives %v, %v", saved, err)
	}

	d.Drop(0)
	piece.Settled = true
	if err := d.WritePiece(piece, []byte("good")); err != nil {
		t.Fatal(err)
	}
	if saved, err := d.Sync(); err != nil || !slices.Equal(saved, []int{0}) {
		t.Errorf("once it is repaired, Sync gives %v, %v", saved, err)
	}
}
