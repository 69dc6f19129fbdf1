package depot

import (
	"slices"
	"testing"

	"mete/internal/disk"
	"mete/internal/protocol/step"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

// open returns a job of one piece, in four chunks of a byte, and its store on this disk.
func open(t *testing.T, disk disk.FS) (*job.Job, *store.Store, *store.Recovered) {
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Size: 4}}), ChunkSize: 1, PieceChunks: 4, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	if err != nil {
		t.Fatal(err)
	}
	s, recovered, err := store.Open(store.Options{FS: disk, Out: "/out", Job: j.ID, Layout: j.Layout})
	if err != nil {
		t.Fatal(err)
	}
	return j, s, recovered
}

func TestWhatArrivedOfAnAbandonedReadSurvives(t *testing.T) {
	disk := memfs.New()
	j, s, recovered := open(t, disk)
	d := New(s, recovered, &protocol.Config{Job: j})
	r := d.Begin(0)
	r.Arrived(copy(r.Data, "go"))
	d.Abandon(r)
	if _, err := d.Sync(); err != nil {
		t.Fatal(err)
	}
	if err := d.Close(); err != nil {
		t.Fatal(err)
	}

	j, s, recovered = open(t, disk)
	d = New(s, recovered, &protocol.Config{Job: j})
	r = d.Begin(0)
	if from, _ := d.Missing(r); string(r.Data[:from]) != "go" {
		t.Errorf("the next run must read from byte %d, after %q", from, r.Data[:from])
	}
}

func TestAPieceThatFailedItsCheckIsNotCalledSaved(t *testing.T) {
	j, s, _ := open(t, memfs.New())
	piece := store.Piece{Root: j.Root(0, []byte("good"))}
	if err := s.WritePiece(piece, []byte("rot!")); err != nil {
		t.Fatal(err)
	}
	d := New(s, &store.Recovered{Pieces: []store.Piece{piece}}, &protocol.Config{Job: j})

	d.Settle(step.Settle{})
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
