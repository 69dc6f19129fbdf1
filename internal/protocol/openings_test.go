package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// The liar has signed another version of every piece, and opens one whenever it is asked. The disk has stalled.
func TestANeighboursOpeningsDoNotPileUpBeforeAStalledDisk(t *testing.T) {
	r := newRig(t, job.Checksum, 64)
	r.mustFinish()
	var claims []wire.Claim
	for i := range r.pieces {
		claims = append(claims, wire.Claim{Piece: i, Root: r.Job.Root(i, r.forgery(i))})
	}
	l, batch, opened := r.connect(1, false, false), r.as(1).SignClaims(0, claims), 0
	r.note(l, batch)
	for end := r.now + 20*time.Second; r.now < end; r.now += step.TickEvery {
		r.step(step.Tick{})
		r.say(l, &wire.Heartbeat{Clock: r.now.Microseconds()})
		for range heard[*wire.Compare](l) {
			r.say(l, &wire.Opening{Piece: opened, Leaves: r.leaves(opened, r.forgery(opened)), Claims: []wire.Claims{*batch}})
			opened++
		}
	}
	if opened < 20 || r.view.Loading() > 1 {
		t.Errorf("of %d openings, %d wait for the disk", opened, r.view.Loading())
	}
	if r.wait(time.Second); !r.view.Ledger.Convicted(1) {
		t.Error("the liar goes free once the disk is back")
	}
}
