package depot

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

// badDrafter guesses wrongly at the first and third chunks of each piece.
type badDrafter struct {
	Earlier
	layout *dataset.Layout
}

func (badDrafter) MayDraft(int) bool { return true }

func (b badDrafter) Draft(piece int, buf []byte, _ func() []byte) []dataset.Extent {
	copy(buf, "????????????????????????????????????????")
	chunks := slices.Collect(b.layout.ChunksOf(piece))
	return []dataset.Extent{chunks[0], chunks[2]}
}

func TestAKillKeepsTheGapsOfADraftAndNoneOfItsGuesses(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 4, Rule: job.Crash, Files: dataset.ListOf([]dataset.File{{Size: 80, Version: "1"}})})
	must(err)
	j.SealPages = make([]dataset.Hash, 1)
	dir := t.TempDir()
	// restart returns a depot on a copy of the last one's folder, as a kill would leave that.
	restart := func(e Earlier) *Depot {
		from := dir
		dir = t.TempDir()
		must(os.CopyFS(dir, os.DirFS(from)))
		st, recovered, err := store.Open(store.Options{Out: filepath.Join(dir, "out"), Job: j.ID, Layout: j.Layout})
		must(err)
		t.Cleanup(func() { st.Close() })
		d := New(st, recovered, &protocol.Config{Job: j})
		d.FindIn(e)
		return d
	}
	begin := func(d *Depot, wantGaps ...int) *Reading {
		t.Helper()
		r := &Reading{Piece: 1}
		must(d.Prepare(r))
		d.BeginIn(r, make([]byte, 40))
		var gaps []int
		for gap := range d.Gaps(r) {
			gaps = append(gaps, gap.At, gap.At+gap.Size)
		}
		if !slices.Equal(gaps, wantGaps) {
			t.Fatalf("the gaps are %v, want %v", gaps, wantGaps)
		}
		return r
	}
	d := restart(badDrafter{layout: j.Layout})
	r := begin(d, 10, 20, 30, 40)
	if ranks := d.Guesses(1); len(ranks) != 1 || len(ranks[0]) != 2 || ranks[0][0].At != 0 || ranks[0][1].At != 20 {
		t.Errorf("if the seal refused the piece, it would read %v again", ranks)
	}
	r.Arrived(30 + copy(r.Data[30:], "the fourth"))
	d.LogParts() // and no sync

	d = restart(badDrafter{layout: j.Layout})
	r = begin(d, 10, 20)
	r.Arrived(10 + copy(r.Data[10:], "the second"))
	for range 2 { // the second leaves nothing in the unsynced log
		_, err = d.Sync()
		must(err)
	}

	r = begin(restart(nil), 0, 10, 20, 30)
	if string(r.Data[10:20]) != "the second" || string(r.Data[30:]) != "the fourth" {
		t.Errorf("the piece begins as %q", r.Data)
	}

	// Data that looks like the part of a drafted piece is kept as it is, by the unsynced log and by a sync.
	j.SealPages = nil
	data := append(appendRun([]byte(runsMark), 30, []byte("forged")), "0123456789"...)
	for _, keep := range []func(*Depot){(*Depot).LogParts, func(d *Depot) { d.Sync() }} {
		dir = t.TempDir()
		d = restart(nil)
		r = begin(d, 0, 40)
		for _, arrived := range []int{10, 30} {
			r.Arrived(copy(r.Data, data[:arrived]))
			keep(d)
		}
		if r = begin(restart(nil), 30, 40); string(r.Data[:30]) != string(data[:30]) {
			t.Errorf("the piece begins as %q", r.Data)
		}
	}
}
