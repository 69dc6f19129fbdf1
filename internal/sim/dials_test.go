package sim

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
	"mete/internal/wire"
)

// At first the liars give so much that the honest neighbours are passed over. They stop before all is there.
// By then no dial connects, not even a visit's, so the links that there are must do.
func TestPeersKeepTheirNeighboursUntilTheyCanDialOthers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 5} { // on some, no peer passes over all its honest neighbours
		if keepNeighbours(t, seed); testsize.Race {
			break
		}
	}
}

func keepNeighbours(t *testing.T, seed uint64) {
	const peers, liars = 20, 7
	c := Quiet(seed, job.Checksum, peers, 0)
	c.Files[0].Size, c.ChunkSize, c.PieceChunks, c.Brief = 400_000, 100, 1, true
	c.LinkRate, c.VaultRate, c.Limit = 30_000, 200, 3*time.Minute
	c.Liars, c.Attacks = first(liars), []string{"usury"}
	c.Faults = []Fault{
		{Kind: Outage, At: 3 * time.Second, For: time.Minute},
		{Kind: NoDials, At: 3 * time.Second, For: Forever, Peers: first(peers)[liars:]},
	}
	run(t, c)
}

// A latecomer's whole region lies: its neighbours there offer everything, and drip. Its first dials have
// reached finished peers abroad, and no later one connects.
func TestOffersThatAreNotKeptDoNotHideNeighboursAbroad(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	const late = time.Minute
	for _, rule := range []job.Rule{job.Checksum, job.Seal, job.Quorum} {
		for name, lie := range map[string]func(*Config){
			"they say that they are thin": func(c *Config) { c.Attacks = []string{"lull"} },
			"they begin well": func(c *Config) {
				c.Hold = func(now time.Duration, from, to int, m wire.Message) time.Duration {
					if _, piece := m.(*wire.Piece); piece && to == 0 && from%3 == 0 && now > late+2*time.Second {
						return 2 * time.Second
					}
					return 0
				}
			},
		} {
			t.Run(string(rule)+", "+name, func(t *testing.T) {
				t.Parallel()
				c := Quiet(1, rule, 12, 0)
				c.Files[0].Size, c.ChunkSize, c.PieceChunks, c.Brief = 24_000_000, 16_000, 1, true
				c.Regions, c.LinkRate, c.VaultRate, c.Limit = 3, 2_000_000, 200, time.Minute
				c.Liars = []int{3, 6, 9}
				c.Faults = []Fault{
					{Kind: Kill, For: late, Peers: []int{0}},
					{Kind: NoDials, At: late + 2*time.Second, For: Forever, Peers: []int{0}},
				}
				lie(&c)
				run(t, c)
			})
		}
	}
}

// A latecomer cannot dial. One finished peer that has missed it gets through, and after that nobody does.
func TestAFinishedPeerStaysWithOneThatItHasFoundAtWork(t *testing.T) {
	t.Parallel()
	const peers, late, caller = 24, time.Minute, 1
	c := Quiet(1, job.Crash, peers, 0)
	c.Files[0].Size, c.ChunkSize, c.PieceChunks, c.Brief = 1_000_000, 1000, 1, true
	c.LinkRate, c.VaultRate, c.Limit = 40_000, 200, 2*time.Minute
	c.Faults = []Fault{
		{Kind: Kill, For: late, Peers: []int{0}},
		{Kind: NoDials, At: late - time.Second, For: Forever, Peers: slices.Delete(first(peers), caller, caller+1)},
		{Kind: NoDials, At: late + 6*time.Second, For: Forever, Peers: []int{caller}},
	}
	run(t, c)
}
