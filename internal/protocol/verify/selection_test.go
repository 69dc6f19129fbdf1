package verify_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
)

// Two small files share a pack. The seal's table has three pages, and the middle one has only files that are not selected.
func TestAPackIsSureOnceThePagesWithItsOwnEntriesHaveCome(t *testing.T) {
	const page = 2 * sha256.Size
	pages := [][]byte{slices.Repeat([]byte{1}, page), slices.Repeat([]byte{2}, page), slices.Repeat([]byte{3}, page)}
	spec := job.Spec{Peers: 3, Rule: job.Seal, ChunkSize: page / 4, PieceChunks: 4, Packed: true, PackChunks: 4, TableGaps: dataset.Gaps{}.Add(1, 4),
		Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 1, Version: "1"}, {Name: "z", Size: 1, Version: "1"}, {Name: "seal", Size: 3 * page, Version: "1", Seal: true}})}
	for _, data := range pages {
		spec.SealPages = append(spec.SealPages, sha256.Sum256(data))
	}
	j, err := job.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	for _, order := range [][]int{{0, 2}, {2, 0, 1}, {1, 0, 2}} {
		s := verify.New(&ledger.Notary{Job: j, Self: step.Follower}, new(step.Out))
		for _, n := range order {
			s.Read(step.PieceRead{Piece: 1 + n, Root: spec.SealPages[n], Data: pages[n]})
		}
		if !j.Layout.Piece(0).Pack || !s.Sure(0) {
			t.Errorf("after pages %v the pack's root is not known", order)
		}
	}
}
