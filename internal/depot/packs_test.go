package depot

import (
	"maps"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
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
