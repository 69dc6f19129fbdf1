package advice_test

import (
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/advice"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/swarm"
	"mete/internal/wire"
)

// A famine is a swarm that has brought nothing for an hour, gossip with no news, and an account that refuses every read.
type famine struct {
	advice.Swarm
	advice.Gossip
	pieces  int
	refused bitset.Set
}

func (*famine) Starving() (bool, time.Duration)         { return true, time.Hour }
func (*famine) SilentFor(int) time.Duration             { return 0 }
func (*famine) Heard(int) bool                          { return true }
func (*famine) AnyGone() bool                           { return false }
func (*famine) Gone(int) bool                           { return false }
func (*famine) SecondsLeft() float64                    { return 1e9 }
func (*famine) Echo() time.Duration                     { return 0 }
func (*famine) OneSite() bool                           { return true }
func (*famine) Hasten(d time.Duration) time.Duration    { return d }
func (*famine) Wary(d time.Duration) time.Duration      { return d }
func (f *famine) Seen() bitset.Set                      { return bitset.New(f.pieces) }
func (*famine) Offered(int) (bySome, byAll bool)        { return false, false }
func (*famine) Greeting() swarm.Greeting                { return swarm.SomeAtWork }
func (*famine) Drained() bool                           { return true }
func (*famine) Links() int                              { return 0 }
func (*famine) Claimed(int) bool                        { return false }
func (*famine) BatchWaits() (least, wait time.Duration) { return 0, 0 }
func (*famine) Behind() bool                            { return false }
func (*famine) HoldsBack(int) bool                      { return false }
func (*famine) Catching() bool                          { return false }
func (f *famine) Read(i int) bool                       { f.refused.Add(i); return false }
func (*famine) Overdraw(int) bool                       { return false }
func (*famine) Overdraft() bool                         { return false }
func (*famine) Ranks(int) int                           { return 1 }
func (*famine) Reading(int) bool                        { return false }
func (*famine) Reads() []int                            { return nil }
func (*famine) HasRoom() bool                           { return true }
func (*famine) Credit() int64                           { return 0 }
func (*famine) Spent() int64                            { return 0 }

// One liar has signed junk for every piece, and the starved peer looks down each order until it comes to that liar.
func TestAStarvedAdvisorWorksInSlicesAndComesToEveryPiece(t *testing.T) {
	const peers, pieces, slice, liar = 64, wire.MaxClaims, 1000, 63
	p := coretest.NewStage(coretest.Config(job.Checksum, peers, 24, pieces)).NewPeer(0)
	p.Config.Slice = slice
	p.Start()
	var junk []wire.Claim
	for i := range pieces {
		junk = append(junk, wire.Claim{Piece: i, Root: p.Root(i, coretest.Forged)})
	}
	p.Note(liar, p.Notary(liar).SignClaims(0, junk))
	f := &famine{pieces: pieces, refused: bitset.New(pieces)}
	a := advice.New(advice.Config{View: &p.State.View, Account: f, Swarm: f, Gossip: f, Patience: time.Second})
	for now := time.Duration(0); now < time.Minute; now += step.TickEvery {
		before := p.State.Work()
		a.SetTime(now, false)
		a.Tick()
		for i := 0; i < pieces && now < time.Second; i++ {
			a.Changed(i) // as after a conviction
		}
		if work := p.State.Work() - before; work > 6*slice {
			t.Fatalf("at %v it looked at %d readers and votes, in slices of %d", now, work, slice)
		}
	}
	if pullable, tried := a.Pullable().Count(0, pieces), f.refused.Count(0, pieces); pullable < pieces || tried < pieces {
		t.Errorf("of %d pieces, it would pull %d, and has tried to read %d", pieces, pullable, tried)
	}
}
