package swarm_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/protocol/swarm"
)

// A doubter suspects everybody, and has no use for links.
type doubter struct {
	swarm.Advice
	swarm.Tenant
	cutOff, stalled bool
}

func (doubter) Suspect(int) bool { return true }
func (d doubter) CutOff() bool   { return d.cutOff }
func (d doubter) Stalled() bool  { return d.stalled }
func (doubter) Down(step.LinkID) {}

func newSwarm(d doubter) (*swarm.Swarm, *coretest.Peer) {
	p := coretest.NewStage(coretest.Config(job.Crash, 4, 1, 1)).NewPeer(0).Start()
	s := swarm.New(swarm.Config{View: &p.State.View, Out: new(step.Out), Rand: rand.New(rand.NewPCG(1, 1)), Places: make([]place.Place, 4)})
	s.Join(d, d)
	return s, p
}

// That link may be the only way to the last pieces, or the last farewell.
func TestOnlyAPeerThatIsGettingOnDropsASuspectImporter(t *testing.T) {
	for name, c := range map[string]struct {
		advice     doubter
		done, keep bool
	}{
		"getting on": {},
		"stalled":    {advice: doubter{stalled: true}, keep: true},
		"cut off":    {advice: doubter{cutOff: true}, keep: true},
		"done":       {done: true, keep: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, p := newSwarm(c.advice)
			if c.done {
				for i := range p.State.Pieces() {
					p.Do(func() {
						p.State.Read(step.PieceRead{Piece: i, Root: p.Root(i, coretest.True), Data: p.Copy(i, coretest.True).Data()})
					})
				}
				p.Do(p.State.Published)
				p.Do(p.State.SayFarewell)
			}
			s.SetTime(time.Second, time.Second, false)
			s.Step(step.LinkUp{Link: 1, Peer: 1, Dialed: true})
			if kept := s.Keeps(1, 1); kept != c.keep {
				t.Errorf("the link is kept: %v", kept)
			}
		})
	}
}

// Where connecting takes most of a lease, the greeting, the request and the answer take as long again, each.
func TestACallThatWasSlowToConnectIsKeptLonger(t *testing.T) {
	for connecting, keep := range map[time.Duration]bool{100 * time.Millisecond: false, 7 * time.Second: true} {
		s, _ := newSwarm(doubter{})
		s.Call(1)
		s.SetTime(connecting, connecting, false)
		s.Step(step.LinkUp{Link: 1, Peer: 1, Dialed: true})
		s.SetTime(9*time.Second, 9*time.Second, false)
		if kept := s.Keeps(1); kept != keep {
			t.Errorf("a call that took %v to connect is kept after 9 s: %v", connecting, kept)
		}
	}
}
