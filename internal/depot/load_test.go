package depot

import (
	"testing"

	"mete/internal/disk/memfs"
	"mete/internal/protocol"
	"mete/internal/store"
)

// The gap in a file that was cut short is filled with zeros, which may be the very bytes that were lost.
// Were the core to keep them, it would say Complete for ever to a store that lacks the piece.
func TestAPieceThatTheStoreHasGivenUpIsNotLoaded(t *testing.T) {
	disk := memfs.New()
	j, s, recovered := open(t, disk)
	d := New(s, recovered, &protocol.Config{Job: j})
	zeros := make([]byte, 4)
	if err := d.WritePiece(store.Piece{Root: j.Root(0, zeros), Settled: true}, zeros); err != nil {
		t.Fatal(err)
	}
	d.Store.Drop(0)
	if e, err := d.Load(0, make([]byte, 4)); err != nil || e.Data != nil {
		t.Errorf("loaded %+v (%v)", e, err)
	}
}

// A kill between a write and its record leaves that. If the core took the piece as held, it would wait for ever.
func TestBytesWithNoRecordDoNotLoad(t *testing.T) {
	j, s, recovered := open(t, memfs.New())
	d := New(s, recovered, &protocol.Config{Job: j})
	if err := s.WriteRemnant(0, 0, []byte("good")); err != nil {
		t.Fatal(err)
	}
	if e, err := d.Load(0, make([]byte, 4)); err != nil || e.Data != nil {
		t.Errorf("loaded %q (%v)", e.Data, err)
	}
}
