package sim

import (
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// teamNight has three teams of seven, and two peers that are left over. Reading takes several patiences.
func teamNight(t *testing.T, seed uint64) (Config, *job.Job) {
	c := Quiet(seed, job.Quorum, 23, 920)
	c.Declaration.Risk, c.VaultRate, c.Patience = 1e-3, 6, 8*time.Second
	stage, err := c.Stage()
	if err != nil || stage.Job.QuorumTable().Team() != 7 {
		t.Fatalf("want teams of seven: %v", err)
	}
	return c, stage.Job
}

func TestOnAQuietNightEachPeerReadsItsTeamsPart(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c, j := teamNight(t, seed)
		orders, pieces := j.ReaderOrders(), j.Layout.Pieces()
		for peer, p := range run(t, c).Peers {
			if part := ((pieces+2)/3-orders.Spared(peer, pieces))*j.PieceChunks + verify.SampleSize(j); p.Reads > int64(part) {
				t.Errorf("peer %d read %d chunks, where its part is %d", peer, p.Reads, part)
			}
		}
	})
}

// The liars are all of a team but one, and that one is paused.
func TestATeamThatIsOneShortSettlesNothing(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c, j := teamNight(t, seed)
		c.Attacks = []string{"forge-all"}
		for rank, peer := range j.ReaderOrders().Readers(0) {
			if rank == 6 {
				c.Faults = []Fault{{Kind: Pause, For: time.Minute, Peers: []int{peer}}}
				break
			}
			c.Liars = append(c.Liars, peer)
		}
		run(t, c)
	})
}

// drawnWithTeams is the first drawn night from some seed on that has liars, and has teams once its risk is raised.
// It passes over the nights in which the liars hold a quorum, as that risk allows.
func drawnWithTeams(t *testing.T, seed uint64) Config {
	for ; ; seed++ {
		c := Draw(seed, 0)
		if c.Declaration.Risk = 0.01; c.Rule != job.Quorum || len(c.Liars) == 0 {
			continue
		}
		stage, err := c.Stage()
		if err != nil {
			t.Fatal(err)
		}
		if stage.Job.QuorumTable().Team() > 0 && !adversary.HoldsAQuorum(stage.Job, c.Liars) {
			return c
		}
	}
}

func TestDrawnNightsWithTeams(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) { run(t, drawnWithTeams(t, 1000*seed)) })
}
