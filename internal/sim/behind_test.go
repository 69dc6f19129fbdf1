package sim

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/job"
)

// Every second chunk is stale, as when a seal is published before its upload. What is read until a peer knows that is bought in vain.
func TestAVaultThatIsBehindItsSealIsFoundOutInAFewReads(t *testing.T) {
	t.Parallel()
	const chunks, chunkSize = 401, 401 * 32 // so the table is one chunk, and is not stale
	for _, peers := range []int{1, 2} {
		t.Run(fmt.Sprint(peers, " peers"), func(t *testing.T) {
			c := Quiet(1, job.Seal, peers, chunks)
			c.Files, c.ChunkSize, c.PieceChunks, c.LinkRate = []File{{Size: chunks * chunkSize}}, chunkSize, 1, 1e8
			c.Liars, c.Stale = first(peers), Stale{Peers: first(peers), Until: time.Hour, OneIn: 2}
			c.Faults = []Fault{{Kind: Kill, At: 3 * time.Second, For: Forever, Peers: first(peers)}} // time for 60 reads
			for peer, o := range run(t, c).Peers {
				if o.Fail == nil {
					t.Errorf("peer %d has read %d chunks, and has not found that out", peer, o.Reads)
				}
			}
		})
	}
}
