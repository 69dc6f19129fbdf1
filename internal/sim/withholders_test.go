package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// short is a night that twelve peers' links would finish in five seconds, and the vault much sooner.
func short(rule job.Rule) Config {
	const pieces, pieceSize, seconds = 600, 16_000, 5
	c := Quiet(1, rule, 12, 0)
	c.ChunkSize, c.PieceChunks, c.Files[0].Size, c.Brief = pieceSize, 1, pieces*pieceSize, true
	c.LinkRate, c.VaultRate = pieces*pieceSize/seconds, pieces/seconds
	c.Near, c.Jitter = 100*time.Microsecond, 200*time.Microsecond
	c.Patience += 20 * time.Millisecond // a node adds the time that it took to start
	return c
}

func TestAShortJobDoesNotWaitAPatienceForWithholders(t *testing.T) {
	t.Parallel()
	for _, attack := range []string{"withhold", "silent"} {
		c := short(job.Seal)
		c.Liars, c.Attacks = []int{2, 7}, []string{attack}
		c.Faults = []Fault{{Kind: Pause, At: 1500 * time.Millisecond, For: Forever, Peers: []int{4}}}
		within(t, attack+": patiences", run(t, c).Time.Seconds()/c.Patience.Seconds(), 1.1)
	}
}

// Pieces from other regions come later than the rest, which must not be taken for withholding.
func TestAShortQuietJobReadsEachPieceOnce(t *testing.T) {
	t.Parallel()
	c := short(job.Seal)
	c.Regions = 3
	r := run(t, c)
	within(t, "copies read", r.Copies(), 1.01)
	within(t, "copies between regions", r.zoneCopies(), 2.1)
}

// The member freezes before it has passed on its share. Its port refuses nothing, so only its silence shows.
func TestOnFastLinksASilentMemberCostsWellUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	const pieces, pieceSize = 200, 256_000
	c := short(job.Crash)
	c.Peers, c.ChunkSize, c.Files[0].Size = 6, pieceSize, pieces*pieceSize
	c.LinkRate, c.VaultRate = 2*pieces*pieceSize, pieces/2
	c.Faults = []Fault{{Kind: Pause, At: 300 * time.Millisecond, For: Forever, Peers: []int{4}}}
	within(t, "seconds", run(t, c).Time.Seconds(), 2)
}
