package sim

import (
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/testsize"
)

// The vault is so slow that the members need four fifths of a floor for their reads, so any pause in those shows.
func TestHostileFollowersDoNotHoldUpTrustedMembers(t *testing.T) {
	t.Parallel()
	for _, tactic := range []adversary.Tactic{adversary.Stall, adversary.Forge} {
		t.Run(string(tactic), func(t *testing.T) {
			t.Parallel()
			testsize.OnlyFull(t)
			c := crowd(1, job.Quorum, 27, 45)
			c.Declaration.Liars, c.Places, c.Regions, c.Zones = 0, nil, 3, 3
			c.VaultRate = float64(c.Files[0].Size) / float64(c.ChunkSize) / 27 / (0.8 * crowdFloor.Seconds())
			c.Rogues, c.Tactics = first(c.nodes())[c.nodes()-18:], []adversary.Tactic{tactic}
			r := nobodyStranded(t, c)
			if t.Logf("%.2f floors, %.2f copies read", r.SlowestFloors(), r.Copies()); r.SlowestFloors() > 1.5 || r.Copies() > 1.02 {
				t.Error("that is more than it should take")
			}
		})
	}
}

// The honest members are gone, and the liars give a latecomer a forgery. Only the finished followers, which are away at first, can prove the true piece.
func TestAFollowerWithAForgedPieceAsksItsJoinAddresses(t *testing.T) {
	t.Parallel()
	const late = 12
	for seed, attack := range []string{"aim", "forge-all", "aim", "forge-all"} {
		c := Quiet(uint64(seed+1), job.Checksum, 7, 140)
		c.Followers, c.Join, c.Limit = 6, true, 5*time.Minute
		c.Liars, c.Attacks, c.Stays = []int{5, 6}, []string{attack}, first(c.nodes())
		c.Faults = []Fault{{Kind: Kill, At: 2 * time.Minute, For: Forever, Peers: first(5)}, {Kind: Kill, For: 3 * time.Minute, Peers: []int{late}},
			{Kind: Kill, At: 2 * time.Minute, For: 90 * time.Second, Peers: first(late)[c.Peers:]}}
		if r := nobodyStranded(t, c); r.Peers[late].Done == 0 {
			t.Errorf("seed %d: the late follower never finished", c.Seed)
		}
	}
}
