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
