package depot

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/state"
	"mete/internal/store"
)

func TestWhatWasJottedOutlastsAKillBeforeAnySync(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 4, Rule: job.Crash, Files: dataset.ListOf([]dataset.File{{Size: 240, Version: "1"}})})
	must(err)
	// open returns a depot on a copy of a folder, as a kill would leave that.
	open := func(from string) (*Depot, string) {
		dir := t.TempDir()
		must(os.CopyFS(dir, os.DirFS(from)))
		st, recovered, err := store.Open(store.Options{Out: filepath.Join(dir, "out"), Job: j.ID, Layout: j.Layout})
		must(err)
		t.Cleanup(func() { st.Close() })
		return New(st, recovered, &protocol.Config{Job: j}), dir
	}
	d, dir := open(t.TempDir())
	data := []byte("the forty bytes that each piece here has")
	damaged := d.Begin(0) // a first read, which the second corrects
	damaged.Arrived(10)
	d.LogParts()
	d.End(damaged)
	d.LogPiece(0, j.Root(0, data))
	must(d.WritePiece(store.Piece{Index: 0, Root: j.Root(0, data), Settled: true}, data))
	d.LogPiece(1, j.Root(1, data)) // and never written
	going, calledOff := d.Begin(2), d.Begin(3)
	copy(going.Data, data)
	copy(calledOff.Data, data)
	for _, arrived := range []int{10, 30} {
		going.Arrived(arrived)
		d.LogParts()
	}
	calledOff.Arrived(20)
	d.LogPart(calledOff)
	d.LogChunk(16, data[:10])

	want := func(kept ...int) {
		t.Helper()
		d, dir = open(dir)
		for piece, n := range kept {
			r := d.Begin(piece)
			if from, _ := d.Missing(r); from != n || !bytes.Equal(r.Data[:n], data[:n]) {
				t.Errorf("of piece %d it kept %q, not %d bytes", piece, r.Data[:from], n)
			}
			d.End(r)
		}
	}
	want(40, 0, 30, 20, 10, 0)
	want(40, 0, 30, 20, 10, 0)
	_, err = d.Sync()
	must(err)
	killed := dir
	_, dir = open(killed)
	must(os.Remove(state.Unsynced.In(state.Dir(filepath.Join(dir, "out"))))) // as a power cut may
	if d, _ = open(dir); !bytes.Equal(d.Chunk(16), data[:10]) {
		t.Error("a spot check that a run had recovered did not outlast that run's sync")
	}
	d, dir = open(killed)
	d.Forget(0, 6)
	_, err = d.Sync()
	must(err)
	want(0, 0, 0, 0, 0, 0)
}
