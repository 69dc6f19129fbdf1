package protocol_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// These are neighbours that cost a peer time or bytes, and send nothing false.

// wanted returns the pieces that have been asked for on a link since the last call.
func wanted(l *line) (pieces []int) {
	for _, m := range heard[*wire.Want](l) {
		pieces = append(pieces, m.Pieces...)
	}
	return pieces
}

func TestANeighbourThatNeverAnswersDoesNotHideAnExportForLong(t *testing.T) {
	r := newRig(t, job.Seal, fuzzPieces)
	r.vaultDown = true
	page, _ := r.Job.Pages()
	withholder, exporter := r.connect(1, true, false), r.connect(5, false, false)
	for _, l := range []*line{withholder, exporter} {
		r.say(l, &wire.Have{Fresh: true, Runs: []wire.Run{{From: page, To: page + 1}}})
	}
	if len(wanted(withholder)) != 1 || len(wanted(exporter)) != 0 {
		t.Fatal("the near neighbour is not the only one asked at first")
	}
	if r.wait(time.Second); !slices.Contains(wanted(exporter), page) || len(wanted(withholder)) > 0 {
		t.Error("a second later the peer still counts on the withholder")
	}
}

func TestANeighbourIsNotServedWhatItOffersItself(t *testing.T) {
	r := newRig(t, job.Seal, fuzzPieces)
	r.mustFinish()
	l := r.connect(1, false, false)
	r.say(l, &wire.Have{Runs: []wire.Run{{From: 0, To: 1}}})
	r.say(l, &wire.Want{Pieces: []int{0, 1}})
	r.wait(time.Second)
	if pieces := heard[*wire.Piece](l); len(pieces) != 1 || pieces[0].Index != 1 {
		t.Errorf("it is served %d pieces", len(pieces))
	}
}

func TestANeighbourWhoseRecipesKeepFailingIsAskedForLess(t *testing.T) {
	for _, failures := range []int{0, 2} {
		r := newRig(t, job.Seal, 100)
		r.vaultDown = true
		l, served := r.connect(1, false, false), 0
		r.offerAll(l)
		for pieces := wanted(l); len(pieces) > 0; pieces = wanted(l) {
			for _, i := range pieces {
				e := step.Receive(r.Job, l.Link, &wire.Piece{Index: i, Check: wire.CheckOf(r.root(i)), Data: r.Piece(i)})
				e.Wasted, served = failures*len(r.Piece(i)), served+1
				r.step(e)
			}
		}
		if (served < 10) != (failures > 0) {
			t.Errorf("with %d failed recipes to a piece, it is asked for %d pieces in a row", failures, served)
		}
	}
}

// A hoarder is a fast path that takes every link, and closes none.
type hoarder struct{ protocol.FastPath }

func (hoarder) SetTime(time.Duration)  {}
func (hoarder) Step(step.Event)        {}
func (hoarder) Changed(verify.Changes) {}

// Behind a flooded downlink a caller's hanging up may not be heard for hours. Its dead links once left none of that downlink to the calls between partners.
func TestNoFastPathKeepsManyLinksWithOneNode(t *testing.T) {
	r := newRig(t, job.Seal, fuzzPieces)
	r.cfg.FastPath = func(c protocol.Core) protocol.FastPath {
		r.view = c.View
		return hoarder{}
	}
	r.peer = protocol.New(r.cfg)
	other, last := r.connect(2, false, false), new(line)
	for range 100 {
		last = r.connect(1, false, false)
	}
	if len(r.lines) > 5 || !other.open || !last.open {
		t.Errorf("%d links are open; another node's is: %t, and the newest: %t", len(r.lines), other.open, last.open)
	}
}
