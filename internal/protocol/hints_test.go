package protocol_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A neighbour says that two members are gone. One's port does refuse, and the other's gives no answer.
func TestAMemberIsGoneOnlyIfThisPeersOwnCallIsRefused(t *testing.T) {
	const dead, paused = 2, 3
	r := newRig(t, job.Crash, 64)
	r.wait(time.Second)
	l := r.connect(1, false, false)
	r.say(l, &wire.Have{Runs: []wire.Run{{From: 0, To: 48}}})
	r.wait(step.TickEvery)
	for range 48 {
		r.serve(l, r.Piece)
	}
	r.vaultDown = true
	r.say(l, &wire.Gone{Peers: []int{dead, paused}})
	for range 10 {
		r.dials = slices.DeleteFunc(r.dials, func(e step.Effect) bool {
			dial, ok := e.(step.Dial)
			if ok {
				r.step(step.DialFailed{Peer: dial.Peer, Refused: dial.Peer == dead})
			}
			return ok
		})
		r.wait(step.TickEvery)
	}
	if got := r.peer.Status().Suspects; !slices.Equal(got, []int{dead}) {
		t.Errorf("it suspects %v, want only %d", got, dead)
	}
}

func TestALiarCanDelegateOnlyAQuarterOfAShare(t *testing.T) {
	reads := func(delegated int) float64 {
		r := newRig(t, job.Seal, 200)
		l := r.connect(1, false, false)
		r.wait(1500 * time.Millisecond)
		for i := range delegated {
			r.say(l, &wire.Delegate{Pieces: []int{i}, Due: 1 << 30})
		}
		r.wait(400 * time.Millisecond)
		return float64(r.peer.Status().Reads) / r.Job.Share()
	}
	if more := reads(200) - reads(0); more <= 0 || more > 0.25 {
		t.Errorf("it read %.2f shares more for its neighbour", more)
	}
}

func TestTheSealsPagesAreAskedForFirst(t *testing.T) {
	r := newRig(t, job.Seal, 64)
	r.vaultDown = true
	first, end := r.Job.Pages()
	l := r.connect(4, true, false)
	r.offerAll(l)
	for pages := 0; pages < end-first; r.tick(step.TickEvery) {
		for _, want := range heard[*wire.Want](l) {
			for _, i := range want.Pieces {
				if r.give(l, i, r.Piece(i)); i >= first {
					pages++
				} else if pages < end-first-len(r.asked) {
					t.Fatalf("piece %d was asked for after %d of %d pages", i, pages, end-first)
				}
			}
		}
		if r.now > time.Minute {
			t.Fatalf("only %d pages were asked for", pages)
		}
	}
}

func TestHintsOutsideTheJobEndTheLink(t *testing.T) {
	for _, m := range []wire.Message{&wire.Gone{Peers: []int{rigPeers}}, &wire.Delegate{Pieces: []int{0, 64}},
		&wire.Volunteers{}, &wire.Volunteers{Members: []uint64{1 << rigPeers}}} {
		r := newRig(t, job.Crash, 64)
		l := r.connect(1, false, false)
		if r.say(l, m); l.open {
			t.Errorf("the link outlived %#v", m)
		}
	}
}
