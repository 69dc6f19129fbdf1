package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// offered returns the pieces that were offered on a link, as fresh or not, since the last call to heard.
func (r *rig) offered(l LinkID, fresh bool) (pieces []int) {
	for _, m := range r.heard(l) {
		if have, ok := m.(*wire.Have); ok && have.Fresh == fresh {
			for _, run := range have.Runs {
				for i := run.From; i < run.To; i++ {
					pieces = append(pieces, i)
				}
			}
		}
	}
	return pieces
}

func TestAThinPeerEntrustsEachPieceOnceUnlessItsCourierLeaves(t *testing.T) {
	r := newRig(t, job.Crash, 8, 128, nil)
	leaver, stayers := r.join(1), []LinkID{r.join(2), r.join(3)}
	r.uplink.limit, r.uplink.capacity, r.uplink.cut, r.pulls.peak = 10, 10, 0, 1e4
	r.run(2*time.Second, nil)
	if len(r.offered(leaver, true)) == 0 {
		t.Fatal("the first neighbour was entrusted with nothing")
	}
	r.step(LinkDown{leaver})

	var carried []int
	for range 20 {
		r.run(TickEvery, nil)
		for _, l := range stayers {
			r.allAlive(l)
			for _, i := range r.offered(l, true) {
				carried = append(carried, i)
				r.say(l, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
			}
		}
	}
	if slices.Sort(carried); !slices.Equal(carried, slices.Sorted(slices.Values(r.reads))) {
		t.Errorf("it read %v and entrusted %v", r.reads, carried)
	}
}

func TestACourierExportsOnlyWhatAPossibleLiarHadToRead(t *testing.T) {
	r := newRig(t, job.Crash, 8, 64, nil)
	r.slowVault = true
	l := r.join(1)
	r.say(l, &wire.Pulse{Thin: true})
	r.offerAll(l)
	r.run(TickEvery, nil)
	r.serve(l, r.piece)
	receipts := r.offered(l, false)
	if len(receipts) < 32 {
		t.Fatalf("only %d receipts", len(receipts))
	}
	for _, i := range receipts {
		if own := r.order.First(i) == 1; r.pulls.fresh.Has(i) != own {
			t.Errorf("piece %d: the thin peer is its first reader: %t; it is exported: %t", i, own, !own)
		}
	}
}

func TestASwampedNeighbourComesToBeSuspected(t *testing.T) {
	r := newRig(t, job.Crash, 8, 64, nil)
	r.slowVault = true
	swamped, able := r.join(1), r.join(2)
	for range 10 {
		r.run(time.Second, nil)
		r.say(swamped, &wire.Pulse{Clock: r.now.Microseconds(), Thin: true, Swamped: true})
		r.say(able, &wire.Pulse{Clock: r.now.Microseconds(), Thin: true})
	}
	if !r.hints.suspect[1] || r.hints.suspect[2] || !r.open[swamped] {
		t.Errorf("suspects are %v, and open links %v", r.hints.suspect, r.open)
	}
}

func TestOneLongDelayDoesNotLeaveAnUplinkThrottled(t *testing.T) {
	r := newRig(t, job.Crash, 8, 64, nil)
	l := r.join(1)
	r.run(2*time.Second, nil)
	r.uplink.limit, r.uplink.capacity, r.uplink.cut = 10, 40, r.now
	for range 20 * time.Second / TickEvery {
		r.pulls.peak = 400
		r.allAlive(l)
		r.say(l, &wire.Want{Pieces: r.reads[:3]})
		r.run(TickEvery, nil)
	}
	if u := r.uplink; u.thin || u.limit > 0 && u.limit < 200 {
		t.Errorf("with no queue for 20 s, it serves %.0f of 400 bytes a second; thin: %t", u.limit, u.thin)
	}
}
