package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// list has the roots of some version of the data, as a finished peer would endorse and serve them.
func (r *rig) list(data func(piece int) []byte) *ledger.RootList {
	roots := make([]dataset.Hash, r.pieces.count)
	for i := range roots {
		roots[i] = r.job.Root(i, data(i))
	}
	return ledger.NewRootList(roots)
}

// endorse plays a neighbour that has the farewells of peers 1 to endorsers, and no claim at all.
func (r *rig) endorse(l LinkID, endorsers int, data func(piece int) []byte) func() {
	list := r.list(data)
	return func() {
		r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Finished: true, Endorsed: true, Ages: make([]byte, r.job.Peers)})
		for _, m := range r.heard(l) {
			switch m := m.(type) {
			case *wire.WantFarewells:
				for peer := range endorsers {
					r.say(l, r.as(1+peer).SignFarewell(list.Contents()))
				}
			case *wire.WantRoots:
				r.say(l, list.Page(m.Page))
			case *wire.Want:
				for _, i := range m.Pieces {
					r.give(l, i, data(i))
				}
			}
		}
	}
}

// Six of these sixteen may lie.
func newLatecomer(t *testing.T) *rig {
	r := newRig(t, job.Quorum, 16, 5*ledger.RootsPerPage+7, nil)
	r.slowVault = true
	return r
}

func TestALatecomerFinishesOnFarewellsAlone(t *testing.T) {
	r := newLatecomer(t)
	l := r.join(1)
	r.offerAll(l)
	r.run(5*time.Second, r.endorse(l, 7, r.piece))
	if !r.completed || len(r.reads) > 0 {
		t.Fatalf("completed: %t, with %d pieces read", r.completed, len(r.reads))
	}

	next := r.join(2)
	r.say(next, &wire.WantFarewells{})
	r.say(next, &wire.WantRoots{Page: 5})
	farewells, pages, truth := 0, 0, r.list(r.piece)
	for _, m := range r.heard(next) {
		switch m := m.(type) {
		case *wire.Farewell:
			farewells++
		case *wire.Roots:
			if slices.Equal(m.Roots, truth.Page(5).Roots) && slices.Equal(m.Proof, truth.Page(5).Proof) {
				pages++
			}
		}
	}
	if farewells != 7 || pages != 1 {
		t.Errorf("it hands on %d farewells and %d true pages", farewells, pages)
	}
}

func TestLiarsAloneEndorseNothing(t *testing.T) {
	for name, prepare := range map[string]func(r *rig, l LinkID){
		"all at large": func(*rig, LinkID) {},
		"one convicted": func(r *rig, l LinkID) {
			r.relay(l, 6, wire.Claim{Root: dataset.Hash{1}})
			r.relay(l, 6, wire.Claim{Root: dataset.Hash{2}})
		},
		"an honest farewell altered": func(r *rig, l LinkID) {
			farewell := r.as(7).SignFarewell(r.list(r.piece).Contents())
			farewell.Contents = r.list(r.forgery).Contents()
			other := r.join(2)
			r.say(other, &wire.Offer{IDs: []wire.NoteID{ledger.NoteAbout(ledger.FarewellNote, 7)}})
			r.say(other, farewell)
		},
	} {
		r := newLatecomer(t)
		l := r.join(1)
		prepare(r, l)
		r.offerAll(l)
		if r.run(5*time.Second, r.endorse(l, 6, r.forgery)); r.pieces.sureCount > 0 || len(r.notes.farewellLog) != 6 {
			t.Errorf("%s: it believes %d forged roots, and has %d farewells", name, r.pieces.sureCount, len(r.notes.farewellLog))
		}
	}
}

func TestAPageMustBeOfTheEndorsedList(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, m *wire.Roots){
		"forged":    func(r *rig, m *wire.Roots) { m.Roots = r.list(r.forgery).Page(m.Page).Roots },
		"misplaced": func(_ *rig, m *wire.Roots) { m.Page++ },
		"too far":   func(_ *rig, m *wire.Roots) { m.Page = 6 },
	} {
		r := newLatecomer(t)
		l, truth := r.join(1), r.list(r.piece)
		r.say(l, &wire.Pulse{Endorsed: true})
		r.run(TickEvery, nil)
		for peer := range 7 {
			r.say(l, r.as(1+peer).SignFarewell(truth.Contents()))
		}
		r.run(TickEvery, nil)
		r.say(l, truth.Page(0))
		page := truth.Page(1)
		spoil(r, page)
		if r.say(l, page); r.pieces.sureCount != ledger.RootsPerPage || r.open[l] {
			t.Errorf("%s: it believes %d roots; the link is open: %t", name, r.pieces.sureCount, r.open[l])
		}
	}
}

func TestANeighbourThatOnlyPromisesAnEndorsementIsPassedOver(t *testing.T) {
	r := newLatecomer(t)
	liar, honest := r.join(1), r.join(8)
	r.offerAll(honest)
	answer := r.endorse(honest, 7, r.piece)
	r.run(10*time.Second, func() {
		r.say(liar, &wire.Pulse{Clock: r.now.Microseconds(), Endorsed: true})
		answer()
	})
	if !r.completed {
		t.Errorf("it has %d roots", r.pieces.sureCount)
	}
}

// Others may be shown too few farewells, and need its claims after all.
func TestAnEndorsedPeerStillSignsInItsTurn(t *testing.T) {
	r := newLatecomer(t)
	l := r.join(1)
	r.offerAll(l)
	r.run(20*time.Second, r.endorse(l, 7, r.piece))
	for i := range r.pieces.count {
		if r.readerOf(i, 0) == 0 && r.ledger.ClaimBy(i, 0) == nil {
			t.Fatalf("no claim on piece %d, which it heads", i)
		}
	}
}

// An honest neighbour has the list all along.
func TestLiarsThatDripOrWithholdPagesHoldUpLittle(t *testing.T) {
	for _, drips := range []bool{true, false} {
		r := newLatecomer(t)
		truth, owed := r.list(r.piece), map[LinkID][]int{}
		var liars []LinkID
		for peer := range 6 {
			liars = append(liars, r.join(1+peer))
		}
		answer := r.endorse(r.join(8), 7, r.piece)
		for tick := range 70 {
			for _, l := range liars {
				r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Endorsed: true})
				for _, m := range r.heard(l) {
					switch m := m.(type) {
					case *wire.WantFarewells:
						for peer := range 7 {
							r.say(l, r.as(1+peer).SignFarewell(truth.Contents()))
						}
					case *wire.WantRoots:
						owed[l] = append(owed[l], m.Page)
					}
				}
				if drips && tick == 45 && len(owed[l]) > 0 {
					r.say(l, truth.Page(owed[l][0]))
				}
			}
			r.run(TickEvery, answer)
		}
		if !r.endorsed() {
			t.Errorf("drips: %t: it has %d roots of %d", drips, r.pieces.sureCount, r.pieces.count)
		}
	}
}

// A source sends no more farewells than it takes to be enough, and liars can sign another for this peer.
func TestFarewellsOfTheTwoFacedAreMadeUpForAtOnce(t *testing.T) {
	r := newLatecomer(t)
	liar, honest, contents := r.join(1), r.join(8), r.list(r.piece).Contents()
	for peer := 1; peer <= 6; peer++ {
		r.say(liar, &wire.Offer{IDs: []wire.NoteID{ledger.NoteAbout(ledger.FarewellNote, peer)}})
		r.say(liar, r.as(peer).SignFarewell(dataset.Hash{1}))
	}
	r.say(honest, &wire.Pulse{Endorsed: true})
	told := 0
	r.run(time.Second, func() {
		for _, m := range r.heard(honest) {
			if _, ok := m.(*wire.WantFarewells); ok {
				for end := min(told+7, 15); told < end; told++ {
					r.say(honest, r.as(1+told).SignFarewell(contents))
				}
			}
		}
	})
	if !r.endorsement.known {
		t.Errorf("it was sent %d farewells, and asks for no more", told)
	}
}

func TestAPageIsServedOnceOnALink(t *testing.T) {
	r := newLatecomer(t)
	r.run(time.Second, r.endorse(r.join(8), 7, r.piece))
	l := r.join(1)
	r.heard(l)
	for range 3 {
		r.say(l, &wire.WantRoots{Page: 2})
	}
	if sent := r.heard(l); len(sent) != 1 {
		t.Errorf("it sent %d messages", len(sent))
	}
}
