package sim

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
	"mete/internal/wire"
)

// Each of these nights defeats a simpler rule than the backstop has. journal/adversary.md
// says what each costs, and for which the simpler rule was planted and seen to pass the limit.

// alone is a named night with no fast path.
func alone(t *testing.T, name string, rule job.Rule, peers int) Config {
	t.Helper()
	if t.Parallel(); testsize.Race {
		t.Skip("it would take long, and a night has one goroutine")
	}
	return None.In(func(seed uint64) Config { return named(t, name, seed, rule, peers) })(1)
}

func within(t *testing.T, what string, got, most float64) {
	t.Helper()
	if t.Logf("%s: %.2f", what, got); got > most {
		t.Errorf("that is more than %g", most)
	}
}

func (r *Result) copiesAbroad() float64 {
	return r.sum(func(o Outcome) int64 { return o.FarBytes }, r.Job.Layout.Bytes())
}

func (r *Result) shares(peer int) float64 { return float64(r.Peers[peer].Reads) / r.Job.Share() }

// A poll about a window of pieces would be pinned by those that nobody has.
func TestPiecesThatNobodyHasHideNoOthers(t *testing.T) { run(t, alone(t, "dead", job.Crash, 40)) }

// A fixed number of reports would be used up by the liars.
func TestFalseReportsRunOut(t *testing.T) {
	c := alone(t, "dissent", job.Seal, 40)
	c.WrongHash = true
	run(t, c)
}

// With one rank for each circle it would take several times as long.
func TestTheQuorumsGateOpensInFewCircles(t *testing.T) {
	within(t, "floors", run(t, alone(t, "dead", job.Quorum, 48)).OverFloor(), 8)
}

// With a limit for each host, they could stretch every circle further.
func TestSilentHostsDoNotStretchTheCircles(t *testing.T) {
	within(t, "floors", run(t, alone(t, "silent", job.Seal, 48)).OverFloor(), 12)
}

// A peer that read only when polls brought little would wait for them.
func TestDrippingHostsDoNotPutOffTheReading(t *testing.T) {
	c := alone(t, "trickle", job.Seal, 16)
	c.PieceChunks = 2
	within(t, "floors", run(t, c).OverFloor(), 6)
}

// lastToCome has one honest peer start late, and find most of the others paused. It returns that peer and the rest.
func lastToCome(c *Config, paused int) (late int, awake []int) {
	peers := honest(c)
	c.Faults = []Fault{
		{Kind: Kill, For: 2 * time.Minute, Peers: peers[:1]},
		{Kind: Pause, At: 110 * time.Second, For: 5 * time.Minute, Peers: peers[1 : 1+paused]},
	}
	return peers[0], peers[1+paused:]
}

// Were any vouch to pay a debt, the liars' would open the latecomer's gate.
func TestJunkVotesOpenNoGate(t *testing.T) {
	testsize.OnlyFull(t)
	c := alone(t, "junk-votes", job.Quorum, 48)
	c.Declaration.Risk, c.LinkRate = 1e-2, 10*c.LinkRate
	late, _ := lastToCome(&c, len(c.Liars))
	junk := run(t, c).shares(late)
	c.Attacks = []string{"silent"}
	within(t, "times the reads that silent liars cause", junk/run(t, c).shares(late), 1.3)
}

// Were forgeries dropped once found out, they would go missing one by one, and each open the gate.
// One honest peer tells the latecomer the true roots, but its pieces are held up.
func TestForgeriesThatAreFoundOutOpenNoGate(t *testing.T) {
	testsize.OnlyFull(t)
	c := alone(t, "smuggle", job.Checksum, 24)
	c.LinkRate *= 10
	late, awake := lastToCome(&c, len(honest(&c))-2)
	c.Hold = func(now time.Duration, from, to int, m wire.Message) time.Duration {
		if _, piece := m.(*wire.Piece); piece && to == late && slices.Contains(awake, from) {
			return max(7*time.Minute-now, 0)
		}
		return 0
	}
	within(t, "shares", run(t, c).shares(late), 0.3)
}

// Hosts that sent all their roots, or a stall that closed the swarm, would send most bytes abroad.
func TestAnOutageOfTheVaultCostsFewBytes(t *testing.T) {
	testsize.Costly(t)
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := named(t, "quiet", seed, job.Crash, 24)
		c.Faults = []Fault{{Kind: Outage, At: time.Second, For: []time.Duration{4, 21}[seed] * time.Minute}}
		within(t, "copies abroad", run(t, c).copiesAbroad(), 14)
	})
}

// Served like neighbours, they would take the uplinks.
func TestGreedyVisitorsGetLittleWhileTheSwarmHasWork(t *testing.T) {
	t.Parallel()
	silent, greedy := run(t, named(t, "silent", 1, job.Seal, 24)), run(t, named(t, "hog", 1, job.Seal, 24))
	within(t, "times as long", greedy.OverFloor()/silent.OverFloor(), 1.8)
}

// Were roots a gain, the seal's table would set a best that no later period matches.
func TestASoundNightMakesNoVisit(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := named(t, "quiet", seed, rules[seed], 24)
		c.LinkRate /= 5 // twenty periods
		within(t, "visits", run(t, c).sum(func(o Outcome) int64 { return int64(o.Visits) }, 1), 0)
	})
}
