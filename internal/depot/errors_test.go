package depot

import (
	"crypto/sha256"
	"errors"
	"strings"
	"syscall"
	"testing"

	"mete/internal/disk/memfs"
	"mete/internal/protocol"
	"mete/internal/store"
)

// reopened returns a depot that has yet to open its file, on a disk where that fails until it is told otherwise.
func reopened(t *testing.T, disk *memfs.FS, earlier *store.Store) *Depot {
	if _, err := earlier.Sync(); errors.Join(err, earlier.Close()) != nil {
		t.Fatal(err)
	}
	j, s, recovered := open(t, disk)
	s.Reopen(0)
	disk.SetHook(func(op, name string) error {
		if op == "open" && strings.HasSuffix(name, "/data") {
			return syscall.EMFILE
		}
		return nil
	})
	return New(s, recovered, &protocol.Config{Job: j})
}

func TestAFileThatCannotBeOpenedHasNotLostItsPieces(t *testing.T) {
	disk := memfs.New()
	j, s, _ := open(t, disk)
	if err := s.WritePiece(store.Piece{Root: j.Root(0, []byte("good")), Settled: true}, []byte("good")); err != nil {
		t.Fatal(err)
	}
	d := reopened(t, disk, s)
	if e, err := d.Load(0, make([]byte, 4)); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the core would be told %+v, and drop the piece (%v)", e, err)
	}
	disk.SetHook(nil)
	if e, err := d.Load(0, make([]byte, 4)); string(e.Data) != "good" {
		t.Errorf("then it loads %q, %v", e.Data, err)
	}
}

func TestAFileThatCannotBeOpenedHasNotLostItsRemnants(t *testing.T) {
	disk := memfs.New()
	_, s, _ := open(t, disk)
	if err := s.WriteRemnant(0, 0, []byte("go")); err != nil {
		t.Fatal(err)
	}
	KeepRemnant(s, 0, 0, 2, sha256.Sum256([]byte("go")))
	d := reopened(t, disk, s)
	if _, err := d.salvage(0); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the vault would be asked for them (%v)", err)
	}
	disk.SetHook(nil)
	r := d.Begin(0)
	if err := d.Prepare(r); err != nil {
		t.Fatal(err)
	}
	if from, _ := d.Missing(r); from != 2 {
		t.Errorf("then the vault is asked from byte %d", from)
	}
}

func TestAFileThatCannotBeOpenedHasNotLostWhatWasJotted(t *testing.T) {
	disk := memfs.New()
	j, s, recovered := open(t, disk)
	New(s, recovered, &protocol.Config{Job: j}).LogPiece(0, j.Root(0, []byte("good")))
	if err := s.WriteRemnant(0, 0, []byte("good")); err != nil {
		t.Fatal(err)
	}
	d := reopened(t, disk, s)
	if err := d.Prepare(d.Begin(0)); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the vault would be asked for it (%v)", err)
	}
	disk.SetHook(nil)
	r := d.Begin(0)
	if err := d.Prepare(r); err != nil {
		t.Fatal(err)
	}
	if from, _ := d.Missing(r); from != 4 || string(r.Data) != "good" {
		t.Errorf("then it has %q, and the vault is asked from byte %d", r.Data, from)
	}
}
