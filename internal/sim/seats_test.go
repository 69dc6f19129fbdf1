package sim

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol"
	"mete/internal/protocol/advice"
	"mete/internal/protocol/step"
	"mete/internal/testsize"
)

// These fast paths are only for nights with no roster.
const (
	restless FastPath = "restless" // leaves its seat and takes another again and again, and proposes every read
	thrifty  FastPath = "thrifty"  // is the shipped one, but spends no credit, so only the halving rule reads
)

type seatHopper struct {
	absent
	protocol.Core
	ticks int
}

func (h *seatHopper) Step(e step.Event) {
	if _, tick := e.(step.Tick); tick {
		h.ticks++
		h.Seating.Moved(nil, h.ticks%7 > 0)
		h.Account.Read(h.Rand.IntN(h.View.Pieces()))
	}
}

type noCredit struct{ advice.Account }

func (noCredit) Read(int) bool { return false }

func init() {
	fastPaths[restless] = func(c protocol.Core) protocol.FastPath { return &seatHopper{Core: c} }
	fastPaths[thrifty] = func(c protocol.Core) protocol.FastPath {
		c.Account = noCredit{c.Account}
		return protocol.NewFastPath(c)
	}
}

func seated(seed uint64, rule job.Rule, seats, more int) Config {
	c := WithSeats(Quiet(seed, rule, seats, 600))
	c.Followers, c.PieceChunks = more, 1
	return c
}

// playSeated returns the result of a night that must keep every promise, and how many copies it read.
func playSeated(t *testing.T, c Config) (r *Result, copies float64) {
	t.Helper()
	if r = Run(c); r.Err != nil {
		t.Fatalf("%v\n%v", r.Err, c)
	}
	for _, o := range r.Peers {
		copies += float64(o.Reads) / float64(max(r.Job.Layout.Chunks(), 1))
	}
	return r, copies
}

func TestRandomNightsWithSeats(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config { return DrawSeats(seed, 0, 8) }
	Sweep(t.Context(), 0, testsize.Pick[uint64](25, 500), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

func TestAsManyNodesReadAsThereAreSeatsAndEachZoneHasItsPart(t *testing.T) {
	testsize.Costly(t)
	t.Parallel()
	const nights = 8
	for seed := range uint64(nights) {
		c := seated(seed+1, job.Crash, 12, 24)
		c.Regions, c.Leave = 4, true
		for id := range c.nodes() {
			if id%4 > 0 { // the first region's nodes take most seats
				c.Faults = append(c.Faults, Fault{Kind: Kill, For: 700 * time.Millisecond, Peers: []int{id}})
			}
		}
		r, copies := playSeated(t, c)
		readers := map[place.Place]int{}
		for id, o := range r.Peers {
			if float64(o.Reads) > r.Job.Share()/4 {
				readers[o.Place]++
			}
			if o.Left == 0 || o.Left > r.Time+2*time.Second {
				t.Errorf("seed %d: node %d leaves at %v, and the last was done at %v", c.Seed, id, o.Left, r.Time)
			}
		}
		for id := range 4 {
			if readers[r.Peers[id].Place] < 2 || copies > 1.25 {
				t.Errorf("seed %d: the zones have %v readers, which read %.2f copies", c.Seed, readers, copies)
				break
			}
		}
	}
}

func TestFollowersTakeTheSeatsOfMembersThatDie(t *testing.T) {
	t.Parallel()
	c := seated(2, job.Seal, 8, 8)
	c.VaultRate = 5
	c.Faults = []Fault{{Kind: Kill, For: 3 * time.Second, Peers: first(16)[8:]}, {Kind: PowerLoss, At: 6 * time.Second, For: Forever, Peers: first(8)}}
	if r, copies := playSeated(t, c); r.Time > 40*time.Second || copies > 1.25 {
		t.Errorf("it took %v and %.2f copies", r.Time, copies)
	}
}

func TestTheHalvingRuleAloneFinishesAJob(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Seal} {
		c := seated(3, rule, 8, 0)
		c.FastPath, c.Faults = thrifty, []Fault{{Kind: Kill, For: Forever, Peers: first(3)}}
		playSeated(t, c)
	}
}

func TestNoMovesOrRestartsTakeALoneNodePastItsBound(t *testing.T) {
	t.Parallel()
	c := seated(4, job.Crash, 32, 0)
	c.FastPath, c.Limit, c.Faults = restless, time.Minute, []Fault{{Kind: Kill, For: Forever, Peers: first(32)[1:]}}
	for n := range 8 {
		c.Faults = append(c.Faults, Fault{Kind: Kill, At: time.Duration(n+1) * time.Minute, For: time.Second, Peers: first(1)})
	}
	r := Run(c)
	if shares := float64(r.Peers[0].Reads) / r.Job.Share(); !errors.Is(r.Err, ErrStuck) || shares < 2 || shares > 2.4 || !strings.Contains(r.Peers[0].Waiting, "--members 32 needs 20 nodes") {
		t.Errorf("it read %.2f shares, and says %q: %v", shares, r.Peers[0].Waiting, r.Err)
	}
}

func TestMembersWaitForOneThatIsPausedButNotForOneThatHasGone(t *testing.T) {
	t.Parallel()
	c := seated(5, job.Crash, 8, 0)
	c.Leave, c.VaultRate = true, 10
	c.Faults = []Fault{{Kind: Pause, At: 4 * time.Second, For: 15 * time.Minute, Peers: []int{0}}, {Kind: Kill, At: 4 * time.Second, For: Forever, Peers: []int{7}},
		{Kind: Kill, At: 4 * time.Second, For: time.Second, Peers: []int{1}}}
	r, _ := playSeated(t, c)
	if slices.ContainsFunc(r.Peers[:7], func(o Outcome) bool { return o.Done == 0 || o.Left == 0 }) {
		t.Errorf("not all finished and left: %+v", r.Peers)
	}
}
