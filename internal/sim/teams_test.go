package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// inTeams is a night of 26 peers, at a risk that gives five teams of five and leaves one over.
func inTeams(t *testing.T, name string) Config {
	c := named(t, name, 1, job.Quorum, 26)
	c.Declaration.Risk = 0.02
	if stage, err := c.Stage(); err != nil || stage.Job.QuorumTable().Team() != 5 {
		t.Fatalf("there are no teams of five: %v", err)
	}
	return c
}

// mostBatches has a night keep count of the most batches that one peer signs.
func mostBatches(c *Config) *int {
	most := new(int)
	c.Hold = func(_ time.Duration, _, _ int, m wire.Message) time.Duration {
		if batch, ok := m.(*wire.Claims); ok {
			*most = max(*most, batch.Seq+1)
		}
		return 0
	}
	return most
}

// The vault is so slow that a wave takes many patiences. Neither that, nor being left over, makes anyone a suspect.
func TestOnAQuietNightOnlyTeamsReadAndSignOnceAWave(t *testing.T) {
	t.Parallel()
	c := inTeams(t, "quiet")
	c.Patience, c.VaultRate = 2*time.Second, c.VaultRate/40
	batches := mostBatches(&c)
	r := run(t, c)
	if waves := r.Job.Orders().Lanes.Wave(r.Job.Layout.Pieces()-1) + 1; *batches > waves+1 { // a straggler may read a last piece itself
		t.Errorf("some peer signed %d batches, in %d waves", *batches, waves)
	}
	within(t, "copies read", r.sum(func(o Outcome) int64 { return o.Reads }, r.Job.Layout.Chunks()), 5.06)
}

// What a member had read of a wave, and not yet signed, is signed after the restart. No tail has to read.
func TestAFleetThatIsKilledInMidWaveGoesOn(t *testing.T) {
	t.Parallel()
	c := inTeams(t, "quiet")
	c.VaultRate /= 20
	c.Faults = []Fault{{Kind: Kill, At: 8 * time.Second, For: time.Second, Peers: first(c.Peers)}}
	r := run(t, c)
	within(t, "copies read", r.sum(func(o Outcome) int64 { return o.Reads }, r.Job.Layout.Chunks()), 5.3)
}
