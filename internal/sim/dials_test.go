package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// At first the liars give so much that the honest neighbours are passed over. They stop before all is there.
// By then no dial connects, not even a visit's, so the links that there are must do.
func TestPeersKeepTheirNeighboursUntilTheyCanDialOthers(t *testing.T) {
	t.Parallel()
	const peers, liars = 20, 7
	c := Quiet(1, job.Checksum, peers, 0)
	c.Files[0].Size, c.ChunkSize, c.PieceChunks, c.Brief = 400_000, 100, 1, true
	c.LinkRate, c.VaultRate, c.Limit = 30_000, 200, 3*time.Minute
	c.Liars, c.Attacks = first(liars), []string{"usury"}
	c.Faults = []Fault{
		{Kind: Outage, At: 3 * time.Second, For: time.Minute},
		{Kind: NoDials, At: 3 * time.Second, For: Forever, Peers: first(peers)[liars:]},
	}
	run(t, c)
}
