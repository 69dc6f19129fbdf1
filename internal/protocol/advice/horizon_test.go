package advice_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/advice"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// A throttled night is a famine in which the first f peers are silent, and the vault takes a few reads at each tick.
type throttled struct {
	famine
	faulty, room int
	restless     bool // every survey is soon out of date
	read         []int
}

func (*throttled) Starving() (bool, time.Duration) { return false, 0 }
func (n *throttled) HasRoom() bool                 { return n.room > 0 }
func (n *throttled) Reading(i int) bool            { return n.refused.Has(i) }
func (n *throttled) Claimed(i int) bool            { return n.refused.Has(i) }
func (*throttled) Export(int)                      {}
func (n *throttled) Claim(i int)                   { n.refused.Add(i) }

func (n *throttled) SilentFor(peer int) time.Duration {
	if peer < n.faulty {
		return time.Hour
	}
	return 0
}

func (n *throttled) Read(i int) bool {
	n.room, n.read = n.room-1, append(n.read, i)
	n.refused.Add(i)
	return true
}

// playThrottled returns a function that plays ticks, in each of which the vault takes so many reads, and says what work they took.
func playThrottled(peers, pieces, perTick int) (*throttled, func(ticks int) int64) {
	faulty := peers * 3 / 8
	p := coretest.NewStage(coretest.Config(job.Quorum, peers, faulty, pieces)).NewPeer(peers - 1)
	p.Start()
	night := &throttled{famine: famine{pieces: pieces, refused: bitset.New(pieces)}, faulty: faulty}
	a, now := advice.New(advice.Config{View: &p.State.View, Account: night, Swarm: night, Gossip: night, Patience: time.Second}), time.Minute
	return night, func(ticks int) int64 {
		before := p.State.Work()
		for range ticks {
			now, night.room = now+step.TickEvery, perTick
			a.SetTime(now, false)
			if night.restless {
				a.Lapse()
			}
			a.Tick()
		}
		return p.State.Work() - before
	}
}

func TestAPeerThatWaitsForTheVaultLooksOnlyALittleAhead(t *testing.T) {
	const peers, pieces = 64, 20_000
	all, playAll := playThrottled(peers, pieces, pieces)
	whole := playAll(19) // one survey
	slow, playSlowly := playThrottled(peers, pieces, 2)
	slow.restless = true
	playSlowly(50)
	began := len(slow.read)
	if work := playSlowly(200); work > whole || len(slow.read)-began != 2*200 {
		t.Errorf("ten surveys took %d units of work, and one of all pieces takes %d; it began %d reads", work, whole, len(slow.read)-began)
	}
	slow.restless = false
	if playSlowly(pieces / 2); !slices.Equal(slow.read, all.read) {
		t.Errorf("it read %d pieces, and not the %d that fall to it in their order", len(slow.read), len(all.read))
	}
}

// BenchmarkASurveyOfHalcyon is two seconds of a night with 800 peers, 40,000 pieces, no hash, and 300 peers silent.
func BenchmarkASurveyOfHalcyon(b *testing.B) {
	night, play := playThrottled(800, 40_000, 1)
	night.restless = true
	play(100)
	for b.Loop() {
		play(20)
	}
}
