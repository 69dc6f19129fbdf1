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
