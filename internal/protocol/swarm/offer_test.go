package swarm

import (
	"maps"
	"slices"
	"testing"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// This peer holds every other piece, so no two of them share a run.
func TestTheOffersOfMillionsOfPiecesFitALinksQueue(t *testing.T) {
	const pieces, queue = 4_400_000, 4 << 20 // the mesh cuts a link off beyond that
	s := &Swarm{out: new(step.Out), offered: bitset.New(pieces)}
	s.pulls.fresh, s.pulls.imported = bitset.New(pieces), bitset.New(pieces)
	for i := 0; i < pieces; i += 2 {
		s.offered.Add(i)
	}
	s.onWiden(&link{have: bitset.New(pieces)})
	var frames []byte
	for _, effect := range s.out.Effects {
		frames = wire.AppendFrame(frames, effect.(step.Send).Message)
	}
	if len(frames) > queue {
		t.Errorf("a new neighbour is sent %d bytes of offers at once", len(frames))
	}
}

func TestALongListOfOffersWaitsForRoomAndArrivesWhole(t *testing.T) {
	const pieces = 1_000_003
	for name, begin := range map[string]func(*Swarm, *link){"to a neighbour": (*Swarm).onWiden, "to an importer": (*Swarm).startExporting} {
		t.Run(name, func(t *testing.T) {
			l, told := &link{have: bitset.New(pieces)}, bitset.New(pieces)
			s := &Swarm{out: new(step.Out), offered: bitset.New(pieces)}
			s.pulls.fresh, s.pulls.imported, s.byID = bitset.New(pieces), bitset.New(pieces), map[step.LinkID]*link{l.id: l}
			for i := 0; i < pieces; i += 2 {
				s.offered.Add(i)
				s.pulls.fresh.Add(i)
			}
			sent := func() (frames []byte) {
				for _, effect := range s.out.Effects {
					have := effect.(step.Send).Message.(*wire.Have)
					frames = wire.AppendFrame(frames, have)
					for _, r := range have.Runs {
						told.AddRange(r.From, r.To)
					}
				}
				s.out.Reset()
				return frames
			}
			s.relay.routed = bitset.New(pieces)
			begin(s, l)
			s.tell(l)
			s.offered.Remove(pieces - 1) // before its turn
			for part := sent(); len(part) > 0; part = sent() {
				if len(part) > 256<<10 {
					t.Fatalf("%d bytes are sent at once", len(part))
				}
				s.Step(step.Clogged{Link: l.id})
				if s.listOn(l); len(sent()) > 0 {
					t.Fatal("a link with no room is sent more")
				}
				s.listOn(l)
			}
			if !slices.Equal(told, s.offered) {
				t.Errorf("it was told of %d pieces, where %d are offered", told.Count(0, pieces), s.offered.Count(0, pieces))
			}
		})
	}
}

// The importer would otherwise take the piece for one that others export, and its region would lack it until the end.
func TestAPlainOfferThatWasQueuedFirstDoesNotTakeBackAFreshOne(t *testing.T) {
	l := &link{have: bitset.New(8), offers: offers{plain: []int{5, 3}, fresh: []int{7, 3}}}
	s := &Swarm{out: new(step.Out), offered: bitset.New(8)}
	s.offered.AddRange(0, 8)
	s.tell(l)
	fresh := map[int]bool{}
	for _, effect := range s.out.Effects {
		have := effect.(step.Send).Message.(*wire.Have)
		for _, r := range have.Runs {
			fresh[r.From] = have.Fresh
		}
	}
	if want := map[int]bool{3: true, 5: false, 7: true}; !maps.Equal(fresh, want) {
		t.Errorf("the offers that stand are %v, not %v", fresh, want)
	}
}
