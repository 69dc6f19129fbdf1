package job_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
)

func TestArrivingPiecesHaveTheirRootsAndMakeUpTheDigest(t *testing.T) {
	for _, size := range []int{150_001, 550_001} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		j, err := job.New(job.Spec{Peers: 2, ChunkSize: 10_000, PieceChunks: 20, Rule: job.Crash,
			Declaration: job.Declaration{Beta: 0.3, Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{{Size: int64(size), Version: "1"}})})
		if err != nil {
			t.Fatal(err)
		}
		var parts []digest.Part
		for piece := range slices.Chunk(data, j.Layout.PieceSize()) {
			root, part := j.HashArriving(len(parts), piece)
			if root != j.Root(len(parts), piece) || part == nil {
				t.Fatalf("piece %d of %d bytes has another root, or no part", len(parts), size)
			}
			parts = append(parts, part)
		}
		whole := digest.NewHash()
		whole.Write(data)
		if sum := digest.Join(int64(size), slices.Values(parts)); !bytes.Equal(sum[:], whole.Sum(nil)) {
			t.Errorf("the parts of %d bytes give another digest", size)
		}
	}
}
