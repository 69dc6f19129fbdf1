package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol/step"
)

// forge has some members run the honest core behind a vault that forges a few chunks, alike for all of them.
func forge(c *Config, liars []int) {
	chunks := c.Files[0].Size / int64(c.ChunkSize)
	c.Liars = slices.Sorted(slices.Values(liars))
	c.Stale = Stale{Peers: c.Liars, Until: 1000 * time.Hour, OneIn: chunks/8 + 1}
}

// DrawExactReads leads from a seed to a night under --exact-reads, on which liars and misled peers together keep within the
// declaration. The Config names the seed that replays the night.
//
// In a third of these nights the risk is so high that quorums are smaller than the liars, as in a large fleet.
// Those on which the faulty hold a quorum by their places are passed over, as that is what the risk allows.
func DrawExactReads(seed uint64, fleet int) Config {
	for range 1000 {
		d := dice{rand.New(stream(seed, "exact reads"))}
		peers, risky := fleet, d.oneIn(3)
		if peers == 0 {
			peers = oneOf(d, 6+d.IntN(8), 13+d.IntN(8))
		}
		c := oneOf(d, Draw, DrawMisled, DrawMisled)(seed, peers)
		if c.Declaration.ExactReads = true; risky {
			c.Declaration.Risk = oneOf(d, 0.03, 0.3)
		}
		if len(c.Liars) > 0 && !d.oneIn(4) {
			c.Attacks = []string{oneOf(d, "collude", "forge-all", "flip-bit", "one-at-a-time", "equivocate", "accuse", "bury", "aim")}
		}
		stage, err := c.Stage()
		must(err)
		j, faulty := stage.Job, slices.Concat(c.Liars, c.Misled)
		if c.Seed == seed && c.Rule != job.Direct && len(faulty) > 1 && ledger.NeedsQuorums(j) && !adversary.HoldsAQuorum(j, faulty) {
			return c
		}
		seed = d.Uint64() >> 16
	}
	return Draw(seed, fleet) // the fleet is too small for two liars
}

// checkStrikes holds a peer to the rule that only a liar, or a member that has misread, is ever struck.
func (p *process) checkStrikes(e step.Event) {
	if _, tick := e.(step.Tick); !tick || !p.w.Job.Declaration.ExactReads {
		return
	}
	for peer := range p.w.Job.Peers {
		if h := p.w.hosts[peer]; p.view.Ledger.Struck(peer) {
			if p.host.Struck = true; !h.Liar && len(h.misreads) == 0 {
				p.w.broke(ErrFramed, p.host.id, "has struck peer %d", peer)
			}
		}
	}
}
