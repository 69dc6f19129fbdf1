package sim

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// withStaleNodes puts the first so many nodes behind a cache that is stale for good.
func withStaleNodes(c Config, nodes int) Config {
	c.Misled, c.Stale = first(nodes), Stale{Peers: first(nodes), Until: time.Hour, OneIn: 1}
	return c
}

// withHeadStart has the stale nodes, which are the first, run alone for long enough to blame the seal, if they are several or have an overdraft. The other nodes, and the faults, come after that.
func withHeadStart(c Config) Config {
	const headStart = 2 * time.Minute
	c.MisledAlone = true
	for n := range c.Faults {
		c.Faults[n].At += headStart
	}
	c.Faults = append(c.Faults, Fault{Kind: Kill, For: headStart, Peers: first(c.nodes())[len(c.Misled):]})
	return c
}

// noneFails is allDone, but that a stale node may not fail either.
func noneFails(r *Result) error {
	for _, o := range r.Peers {
		if o.Fail != nil {
			return o.Fail
		}
	}
	return allDone(r)
}

func TestAPeerBehindAStaleCacheFinishesUnderASeal(t *testing.T) {
	t.Parallel()
	c := withStaleNodes(Quiet(1, job.Seal, 4, 60), 1)
	for _, c := range []Config{c, WithSeats(c)} {
		if err := noneFails(Run(c)); err != nil {
			t.Errorf("seats %v: %v", c.Seats, err)
		}
	}
}

func TestAStalePeerOutwaitsAFleetThatItHasYetToMeet(t *testing.T) {
	t.Parallel()
	if err := noneFails(Run(withHeadStart(withStaleNodes(Quiet(1, job.Seal, 4, 60), 1)))); err != nil {
		t.Error(err)
	}
}

func TestDrawnNightsWithStalePeersUnderASeal(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config { return DrawStaleUnderSeal(seed, func(n uint64) Config { return Draw(n, 0) }) }
	Sweep(t.Context(), 1, testsize.Pick[uint64](20, 100), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

func TestAPeerBehindAStaleCacheFinishesUnderASealAndAHash(t *testing.T) {
	t.Parallel()
	for _, oneIn := range []int64{1, 5} {
		c := Quiet(1, job.Seal, 4, 60)
		c.Files[0].Checksum = true
		c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: oneIn}
		if err := allDone(Run(c)); err != nil {
			t.Error(err)
		}
	}
}

func TestAWrongSealBesideAHashIsBlamedWithOrWithoutAFleet(t *testing.T) {
	t.Parallel()
	for _, down := range [][]int{nil, {3}, {1, 2, 3}} {
		c := Quiet(1, job.Seal, 4, 60)
		c.Files[0].Checksum, c.WrongHash, c.Brief = true, true, true
		if len(down) > 1 { // so that its own share is wrong. Alone, it waits unless it is told not to
			c.Misled, c.Stale, c.Overdraft = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}, 1
		}
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: down}}
		if r := Run(c); r.Peers[0].Fail == nil {
			t.Errorf("with %v down, it is not: %v", down, r.Err)
		}
	}
}

func TestALoneMemberUnderAWrongSealSaysWhyItStays(t *testing.T) {
	t.Parallel()
	for overdraft, want := range []string{"To have it fail without them, restart it with --overdraft 1", "this peer has failed, and stays for"} {
		c := Quiet(1, job.Seal, 4, 60)
		c.Files[0].Checksum, c.WrongHash, c.Leave = true, true, true
		c.Misled, c.Stale, c.Overdraft = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}, int64(overdraft)
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: []int{1, 2, 3}}, {Kind: Outage, At: 2 * time.Minute, For: time.Second, Peers: first(1)}} // which keeps the night going
		if o := Run(c).Peers[0]; (o.Fail != nil) != (overdraft > 0) || o.Done != 0 || !strings.Contains(o.Waiting, want) {
			t.Errorf("with an overdraft of %d, it is done at %v, fails with %v, and says: %s", overdraft, o.Done, o.Fail, o.Waiting)
		}
	}
}

func TestOneNodeThatBlamesASoundSealFailsNoOther(t *testing.T) {
	t.Parallel()
	for _, stall := range []Fault{{Kind: Outage, Peers: first(4)}, {Kind: Pause, Peers: []int{1, 2, 3}}} {
		for _, seats := range []bool{false, true} {
			c := withStaleNodes(followed(job.Seal, 4, 1, true), 1)
			if seats { // one node alone takes no seat, and so blames nothing
				c = withStaleNodes(WithSeats(followed(job.Seal, 6, 0, true)), 2)
				if stall.Peers = first(6); stall.Kind == Pause {
					stall.Peers = []int{2, 3, 4}
				}
			}
			c.VaultRate, c.Brief = 2, true
			stall.At, stall.For = 8*time.Second, 3*time.Minute
			c.Faults = []Fault{stall}
			if err := noneFails(Run(withStaleNodes(c, 1))); err != nil {
				t.Errorf("%s, seats %v: %v", stall.Kind, seats, err)
			}
			if !seats { // or the one member would wait for its fleet
				c.Overdraft = 1
			}
			r := Run(withHeadStart(c))
			for id, o := range r.Peers {
				if stale := id < len(c.Misled); (o.Fail != nil) != stale || (o.Done == 0) != stale {
					t.Errorf("%s, seats %v: node %d is done after %v, and fails with %v (%v)", stall.Kind, seats, id, o.Done, o.Fail, r.Err)
				}
			}
		}
	}
}

func TestHoldersWaitForVacantSeatsBesideAFailedNode(t *testing.T) {
	t.Parallel()
	c := withStaleNodes(WithSeats(Quiet(1, job.Seal, 8, 800)), 2)
	c.VaultRate, c.Brief, c.PieceChunks = 5, true, 2
	c.Faults = []Fault{{Kind: Kill, At: 10 * time.Second, For: 10 * time.Minute, Peers: []int{3, 4, 5, 6, 7}}}
	if r := Run(withHeadStart(c)); r.Err != nil || r.Peers[0].Fail == nil || r.Peers[2].Done == 0 {
		t.Errorf("%v; the stale node fails with %v", r.Err, r.Peers[0].Fail)
	}
}

func TestAFollowerOutwaitsARestartOfAllButAStaleMember(t *testing.T) {
	t.Parallel()
	c := followed(job.Seal, 4, 1, true)
	c.VaultRate, c.Brief = 2, true
	c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: time.Hour, OneIn: 1}
	c.Faults = []Fault{{Kind: Stop, At: 8 * time.Second, For: 3 * time.Minute, Peers: []int{1, 2, 3}}}
	if err := noneFails(Run(c)); err != nil {
		t.Error(err)
	}
}
