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
			Files: []dataset.File{{Name: "a", Size: 10 * chunks, Version: "1"}, {Name: "seal", Size: table, Version: "1", Seal: true}}})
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
