package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
)

// brief is a night that twelve peers' links and vault could finish in a few milliseconds.
func brief(rule job.Rule) Config {
	c := Quiet(1, rule, 12, 1200)
	c.LinkRate, c.VaultRate, c.Brief = 100e6, 1e6, true
	c.Near, c.Jitter, c.VaultLag, c.DiskLag = 100*time.Microsecond, 10*time.Microsecond, 200*time.Microsecond, 100*time.Microsecond
	return c
}

// sinceLastStart is the seconds until the last peer was done.
func sinceLastStart(r *Result) float64 {
	var started, done time.Duration
	for _, o := range r.Peers {
		started, done = max(started, o.Started), max(done, o.Done)
	}
	return (done - started).Seconds()
}

// The quorum rule is left out, as its claims are signed in rationed batches.
func TestASmallJobWaitsForNoTick(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Seal, job.Checksum} {
		within(t, string(rule)+": ticks", sinceLastStart(run(t, brief(rule)))/step.TickEvery.Seconds(), 0.5)
	}
}

func TestAMemberWhosePortRefusesIsSoonReplaced(t *testing.T) {
	t.Parallel()
	for rule, most := range map[job.Rule]float64{job.Crash: 0.7, job.Seal: 1.3} {
		for name, at := range map[string]time.Duration{"absent": 0, "killed": 100 * time.Millisecond} {
			c := brief(rule)
			c.Peers = 30 // so that most hear of it only from a neighbour
			c.Faults = []Fault{{Kind: Kill, At: at, For: Forever, Peers: []int{3, 17}}}
			within(t, string(rule)+", "+name+": seconds", sinceLastStart(run(t, c)), most)
		}
	}
}

func TestAFleetThatStartsOverASecondReadsEachPieceOnce(t *testing.T) {
	t.Parallel()
	c := brief(job.Crash)
	for peer := 1; peer < c.Peers; peer++ {
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: time.Duration(peer) * 90 * time.Millisecond, Peers: []int{peer}})
	}
	r := run(t, c)
	within(t, "copies read", r.Copies(), 1)
	within(t, "shares", r.WorstShares(), run(t, brief(job.Crash)).WorstShares())
}

func TestALongPatienceIsWaitedOutThoughAPortRefuses(t *testing.T) {
	t.Parallel()
	c := brief(job.Crash)
	c.Patience, c.Faults = 25*time.Second, []Fault{{Kind: Kill, For: 8 * time.Second, Peers: []int{3}}}
	within(t, "shares", run(t, c).WorstShares(), run(t, brief(job.Crash)).WorstShares())
}

// Each slow member would need four times as long for its share as the others do for the whole.
func TestSlowMembersDoNotHoldUpFastOnes(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Crash, 10, 8000)
	c.ChunkSize, c.Files[0].Size = 1000, 8_000_000
	c.Brief, c.LinkRate, c.Downlinks = true, 400_000, map[int]float64{}
	c.Uplinks, c.VaultRates = c.Downlinks, map[int]float64{}
	for peer := range 2 {
		c.Downlinks[peer], c.VaultRates[peer] = c.LinkRate/4, 10
	}
	r := run(t, c)
	for _, o := range r.Peers[2:] {
		within(t, "a fast peer's floors", o.Done.Seconds()*c.LinkRate/float64(c.Files[0].Size), 1.15)
	}
	within(t, "copies read", r.Copies(), 1.02)
}
