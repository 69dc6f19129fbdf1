package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// Were the seal wrong, a neighbour that has its page would ban this peer for the piece.
func TestAPieceIsOfferedOnlyOnceItMatchesTheSeal(t *testing.T) {
	r := newRig(t, job.Seal, 8, 8, nil)
	r.slowVault = true
	l := r.join(1)
	read := func(i int) {
		r.startRead(i)
		r.step(PieceRead{Piece: i, Root: r.job.Root(i, r.piece(i)), Data: r.piece(i)})
		r.run(time.Second, func() { r.allAlive(l) })
	}
	offered := func() bool {
		return slices.ContainsFunc(r.heard(l), func(m wire.Message) bool {
			have, ok := m.(*wire.Have)
			return ok && len(have.Runs) > 0 && have.Runs[0].From == 0
		})
	}
	if read(0); offered() {
		t.Error("the piece is offered before its page of the seal has come")
	}
	page, _ := r.job.Pages()
	read(page)
	read(page + 1) // a hash fills two of the rig's pages
	if !offered() {
		t.Error("the piece is not offered, though it matches the seal")
	}
}

// The first piece has rotted. Its repair makes the checksum match long before
// the disk, which is slow, has given back the rest.
func TestAReadBackEndsOnceTheChecksumMatches(t *testing.T) {
	const pieces = 400
	r := newRig(t, job.Checksum, 1, pieces, nil)
	loads, rotted := 0, false
	r.watch = func(effect Effect) {
		switch e := effect.(type) {
		case Hash:
			if e.To == pieces && !rotted {
				r.disk[0], rotted = r.forgery(0), true
			}
		case Load:
			if r.files.unverified == 0 {
				loads++
			}
		}
	}
	r.run(time.Minute, nil)
	if !r.completed || !slices.Equal(r.disk[0], r.piece(0)) {
		t.Fatal("the rot should have been repaired")
	}
	if loads > 0 {
		t.Errorf("after the match it reads %d more pieces back", loads)
	}
}

// restartWithAll gives a rig that has yet to step every piece, settled, and no records.
func (r *rig) restartWithAll() {
	for i := range r.pieces.count {
		r.disk[i] = r.piece(i)
		r.cfg.Pieces = append(r.cfg.Pieces, Held{Index: i, Root: r.job.Root(i, r.piece(i)), Settled: true})
	}
}

// The disk gives a piece back for a neighbour, then rots, and then is hashed.
// That first answer comes last.
func TestAReadBackFromBeforeTheRotDoesNotClearTheDisk(t *testing.T) {
	r := newRig(t, job.Checksum, 1, 1, nil)
	r.restartWithAll()
	for !r.files.list[0].inFlight {
		r.run(TickEvery, nil)
	}
	r.queueLoad(0, nil) // outside a step, so the rig does not answer it
	r.disk[0] = r.forgery(0)
	r.run(time.Second, nil)
	r.step(Loaded{Piece: 0, Root: r.job.Root(0, r.piece(0)), Data: r.piece(0)})
	r.run(time.Minute, nil)
	if blames := r.failed || r.files.list[0].retried; blames || !r.completed {
		t.Errorf("blames the checksum: %t; completes: %t", blames, r.completed)
	}
}

// It read every piece before a restart, and its claims never got out. At its own
// depth, the first readers' claims are enough.
func TestAPeerThatBlamesTheChecksumSignsWhatHasNoQuorum(t *testing.T) {
	for _, earlier := range []bool{false, true} { // if it has blamed another file, it reads nothing again
		r := newRig(t, job.Checksum, 8, 16, nil)
		r.job.Files[0].Checksum.Sum = "wrong"
		r.restartWithAll()
		r.failed, r.blamed = earlier, earlier
		l := r.join(1)
		for i := range r.pieces.count {
			r.relay(l, r.readerOf(i, 0), wire.Claim{Piece: i, Root: r.job.Root(i, r.piece(i))})
		}
		if r.run(5*time.Second, func() { r.allAlive(l) }); !r.blamed {
			t.Fatal("it should have blamed the checksum")
		}
		for i := range r.pieces.count {
			if r.ledger.ClaimBy(i, 0) == nil {
				t.Fatalf("it has not signed for piece %d", i)
			}
		}
	}
}

// A power cut took this peer's claim on a piece that it had read. All that the others have seen is a liar's.
func TestALostClaimIsSignedAgainBesideAFalseOne(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 256, nil)
	i := 0
	for r.readerOf(i, 1) != 0 {
		i++
	}
	r.disk[i] = r.piece(i)
	r.cfg.Pieces = []Held{{Index: i, Root: r.job.Root(i, r.piece(i)), Settled: true}}
	l := r.join(r.readerOf(i, 2))
	r.relay(l, r.readerOf(i, 0), wire.Claim{Piece: i, Root: r.job.Root(i, r.forgery(i))})
	if r.run(5*time.Second, func() { r.allAlive(l) }); !r.signer.mine.Has(i) {
		t.Error("it holds the truth, and lets the false claim stand alone")
	}
}
