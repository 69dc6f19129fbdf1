package job

import (
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestTheAdviceForACoarseSealFitsTheSelection(t *testing.T) {
	refusal := func(pieceChunks int) error {
		const chunks, leftOut = 1000, 4
		table := int64((chunks+pieceChunks-1)/pieceChunks+leftOut) * int64(len(dataset.Hash{}))
		j, err := New(Spec{Peers: 10, Rule: Seal, ChunkSize: 10, PieceChunks: pieceChunks, TableGaps: dataset.Gaps{}.Add(0, leftOut), SealPages: make([]dataset.Hash, 1),
			Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 10 * chunks, Version: "1"}, {Name: "seal", Size: table, Version: "1", Seal: true}})})
		if err != nil {
			t.Fatal(err)
		}
		return j.CheckSealPieces()
	}
	if err := refusal(1000); err == nil || !strings.Contains(err.Error(), "--piece-size 1010,") {
		t.Errorf("the refusal is %v", err)
	}
	if err := refusal(101); err != nil {
		t.Errorf("the advice does not help: %v", err)
	}
}

// No --peers gives pieces of under 2 KiB.
func TestTheAdviceForACoarseSealFitsTinyChunks(t *testing.T) {
	refusal := func(pieceSize int) error {
		table := int64((2048+pieceSize-1)/pieceSize) * int64(len(dataset.Hash{}))
		j, err := New(Spec{Peers: 4, Rule: Seal, ChunkSize: 2, PieceChunks: pieceSize / 2, SealPages: make([]dataset.Hash, 1),
			Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 2048, Version: "1"}, {Name: "seal", Size: table, Version: "1", Seal: true}})})
		if err != nil {
			t.Fatal(err)
		}
		return j.CheckSealPieces()
	}
	if err := refusal(2048); err == nil || !strings.Contains(err.Error(), "--piece-size 520)") || refusal(520) != nil {
		t.Errorf("the refusal is %v, and after its advice %v", err, refusal(520))
	}
}
