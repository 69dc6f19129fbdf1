package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// Liars cannot change the outcome. These are ways in which they once put it off.

func TestAPieceThatLeansOnAKnownLiarGetsAnotherReader(t *testing.T) {
	for _, caught := range []bool{false, true} {
		r := newRig(t, job.Checksum, 16, 256, nil)
		r.expectMismatch(&r.files.list[0])
		l, piece := r.join(1), 0
		for r.readerOf(piece, 2) != 0 {
			piece++
		}
		for rank := range 2 {
			r.relay(l, r.readerOf(piece, rank), wire.Claim{Piece: piece, Root: r.job.Root(piece, r.forgery(piece))})
		}
		r.offerAll(l)
		r.run(3*time.Second, func() { r.serve(l, r.forgery); r.allAlive(l) })
		if caught { // on a piece that this peer has read, but in a way that it cannot prove
			r.relay(l, r.readerOf(piece, 0), wire.Claim{Piece: r.reads[0], Root: dataset.Hash{1}})
		}
		r.run(3*time.Second, func() { r.allAlive(l) })
		if read := slices.Contains(r.reads, piece); read != caught {
			t.Errorf("the first of two signers was caught out: %t; the third reader read: %t", caught, read)
		}
	}
}

func TestABoastfulCallerDoesNotHoldBackTheFirstRead(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 256, nil)
	l := r.join(1)
	r.offerAll(l)
	r.run(2*settleIn, func() { r.allAlive(l) })
	if len(r.reads) == 0 {
		t.Error("it waits to catch up with a peer that only says it has everything")
	}
}

func TestOnlyAPeerWithFewGiversLooksForMore(t *testing.T) {
	const pieces = 4096
	for givers, want := range map[int]bool{2: true, 2 * nearRings: false} {
		r := newRig(t, job.Crash, 64, pieces, nil)
		var links []LinkID
		for peer := range 2 * nearRings {
			links = append(links, r.join(peer+1))
		}
		next := 0
		for range 4 * time.Second / TickEvery {
			for n, l := range links {
				r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Held: pieces})
				if n < givers {
					r.say(l, &wire.Have{Runs: []wire.Run{{From: next, To: next + 1}}})
					r.serve(l, r.piece)
					next++
				}
			}
			r.run(TickEvery, nil)
		}
		if got := r.amongSlow(); got != want {
			t.Errorf("far behind, with %d neighbours that give: amongSlow is %t", givers, got)
		}
	}
}

func TestAPeerOfAnotherVersionIsToldApart(t *testing.T) {
	r := newRig(t, job.Quorum, 8, 64, nil)
	reported := false
	r.watch = func(e Effect) {
		_, stranger := e.(Stranger)
		reported = reported || stranger
	}
	r.open[1] = true
	r.step(LinkUp{Link: 1, Peer: 1})
	r.say(1, &wire.Hello{Job: dataset.Hash{10, 11, 12, 13}, About: "mete/1 job=0a0b0c0d"})
	if r.open[1] || !reported {
		t.Errorf("the link is open: %t; the operator is told: %t", r.open[1], reported)
	}
}

// madeUp is an offer of claims that nobody will hand over.
func (r *rig) madeUp() *wire.Offer {
	offer := &wire.Offer{}
	for i := range 8 * noteWindow {
		offer.IDs = append(offer.IDs, r.as(1+i%(r.job.Peers-1)).SignClaims([]wire.Claim{{Root: dataset.Hash{byte(i), byte(i >> 8)}}}).ID)
	}
	return offer
}

func TestMadeUpOffersDoNotShieldAShirker(t *testing.T) {
	for lag, marked := range map[time.Duration]bool{time.Millisecond: true, 4 * TickEvery: false} {
		r := newRig(t, job.Quorum, 16, 64, nil)
		honest, liars := r.join(1), []LinkID{r.join(14), r.join(15)}
		for _, l := range liars {
			r.say(l, r.madeUp())
		}
		for round := range 4 {
			for signer := 1; signer < 14; signer++ {
				c := r.as(signer).SignClaims([]wire.Claim{{Piece: round, Root: r.job.Root(round, r.piece(round))}})
				r.say(honest, &wire.Offer{IDs: []wire.NoteID{c.ID}})
				r.now += lag
				r.say(honest, c)
			}
			r.run(r.patience(), func() {
				for _, l := range append(liars, honest) {
					r.allAlive(l)
				}
			})
		}
		if r.hints.shirks[15] != marked {
			t.Errorf("notes take %v to come; one who signs nothing is marked: %t", lag, !marked)
		}
	}
}

func TestABusyProcessorPutsOffAStallOnlyForOffersAndNotForEver(t *testing.T) {
	for _, offers := range []bool{false, true} {
		r := newRig(t, job.Quorum, 16, 64, nil)
		l, until := r.join(1), 2*r.patience()
		if offers {
			r.say(l, r.madeUp())
			until = busyFor + 7*r.patience()
		}
		for r.now < until {
			r.now += 4 * TickEvery
			r.run(TickEvery, func() { r.allAlive(l) })
		}
		if least := map[bool]int{false: 1, true: longStall}[offers]; r.hints.stall < least {
			t.Errorf("at stall %d after %v, with offers %t", r.hints.stall, r.now, offers)
		}
	}
}
