package depot

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

func TestAKeptFileOfAPackCountsOnlyIfItStillHasItsRoot(t *testing.T) {
	t.Parallel()
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 4, Rule: job.Crash, Packed: true, Declaration: job.Declaration{Risk: 0.5},
		Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 4, Version: "1"}, {Name: "b", Size: 4, Version: "1"}})})
	if err != nil || !j.Layout.Piece(0).Pack {
		t.Fatalf("the files are in no pack (%v)", err)
	}
	var roots []dataset.Hash
	for e := range j.Layout.Extents(0) {
		roots = append(roots, j.ExtentRoot(e, []byte("good")))
	}
	kept := Remnants{0: {{members: string(EncodeMembers(j, roots))}}}
	if intact := maps.Collect(kept.Intact(j, 0, []byte("rot!good"))); !maps.Equal(intact, map[int]int{4: 8}) {
		t.Errorf("with rot in the first file, these ranges pass for intact: %v", intact)
	}
}

func TestAPackFailsByAnyOfItsFiles(t *testing.T) {
	t.Parallel()
	good := dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte("good"))))
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 4, Rule: job.Crash, Packed: true, Declaration: job.Declaration{Risk: 0.5},
		Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 4, Checksum: good}, {Name: "b", Size: 4, Checksum: good}})})
	if err != nil || !j.Layout.Piece(0).Pack {
		t.Fatalf("the files are in no pack (%v)", err)
	}
	for pack, file := range map[string]int{"goodgood": 0, "bad!good": 0, "goodbad!": 1, "bad!bad!": 0} {
		s, recovered, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
		if err != nil {
			t.Fatal(err)
		}
		d := New(s, recovered, &protocol.Config{Job: j})
		if err := d.WritePiece(store.Piece{Root: j.Root(0, []byte(pack))}, []byte(pack)); err != nil {
			t.Fatal(err)
		}
		got := d.HashPack(step.Hash{}, make([]byte, len(pack)), func(int, bool) {})
		if got.Failed || got.File != file || (got.Sum == good.Sum()) != (pack == "goodgood") {
			t.Errorf("the verdict on %s is %+v", pack, got)
		}
	}
}
