package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// The hint says that all but the first piece are zeros, and is wrong about one of them.
func TestHolesTakeNoRoomAndHideNoBytes(t *testing.T) {
	const pieceSize, pieces, wrong, replaced = 250_000, 80, 7, 9
	j := newJob("1", dataset.File{Size: pieces * pieceSize})
	var err error
	j.layout, err = dataset.NewLayout(j.layout.Files, 10_000, pieceSize/10_000)
	must(t, err)
	old := bytes.Clone(j.data(replaced))
	for piece := 1; piece < pieces; piece++ {
		if piece != wrong {
			clear(j.data(piece))
		}
	}
	out := filepath.Join(t.TempDir(), "out")
	options := store.Options{FS: disk.OS, Out: out, Job: j.id, Layout: j.layout,
		Policy: store.Policy{Holes: map[string][]disk.Span{"": {{From: pieceSize, To: pieces * pieceSize}}}}}
	s, _, err := store.Open(options)
	must(t, err)
	defer s.Close()
	expectRoom := func(when, name string, least, most int64) {
		t.Helper()
		info, err := os.Stat(name)
		must(t, err)
		if room := info.Sys().(*syscall.Stat_t).Blocks * 512; room < least || room > most {
			t.Errorf("%s the file takes %d bytes, want %d to %d", when, room, least, most)
		}
	}
	must(t, s.MakeRoom(0))
	expectRoom("before any write", state.StagePath(out), pieceSize, 2*pieceSize)

	must(t, s.WritePiece(store.Piece{Index: replaced}, old))
	for piece := range pieces {
		must(t, s.WritePiece(j.piece(piece), j.data(piece)))
	}
	_, err = s.Sync()
	must(t, err)
	if got, err := os.ReadFile(state.StagePath(out)); !bytes.Equal(got, j.contents[0]) {
		t.Errorf("the file is wrong (%v)", err)
	}
	expectRoom("in the end", state.StagePath(out), 0, 2*pieceSize+8*disk.Block)

	// A file that has another name is copied before it is written to.
	must(t, s.Close())
	must(t, os.Link(state.StagePath(out), out+".other"))
	s, _, err = store.Open(options)
	must(t, err)
	defer s.Close()
	must(t, s.WritePiece(j.piece(0), j.data(0)))
	if got, err := os.ReadFile(state.StagePath(out)); !bytes.Equal(got, j.contents[0]) {
		t.Errorf("the copy is wrong (%v)", err)
	}
	expectRoom("in a copy", state.StagePath(out), 0, pieces*pieceSize/4)
}
