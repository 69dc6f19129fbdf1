package sim

import (
	"testing"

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
