package plan

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/seal"
)

func TestNoDefaultSealIsRefused(t *testing.T) {
	const sealedFor = 1000 // the default of 'mete seal'
	for _, chunkSize := range []int{1000, dataset.DefaultChunkSize, 1 << 20} {
		for size := int64(1); size <= 1<<40; size *= 2 {
			for _, peers := range []int{1, 3, 40, 800, 10_000} {
				q := Question{Files: []dataset.File{{Size: size}}, ChunkSize: chunkSize, Peers: peers, SealPiece: seal.PieceChunks(size, sealedFor, chunkSize)}
				j, err := q.job(job.Seal)
				if err == nil {
					err = j.CheckSealPieces()
				}
				if err != nil {
					t.Errorf("%d bytes in chunks of %d, for %d peers: %v", size, chunkSize, peers, err)
				}
			}
		}
	}
}
