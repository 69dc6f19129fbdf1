package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// The others are still at depth 1. They lack one piece, whose readers ahead of this
// peer are dead, and will sign nothing more until they have it.
func TestAPeerThatIsAheadStillReadsWhatTheOthersWaitFor(t *testing.T) {
	const pieces = 1024
	r := newRig(t, job.Checksum, 16, pieces, func(c *Config) { c.Patience = 0 })
	r.expectMismatch(&r.files.list[0])
	l, orphan := r.join(1), 0
	for r.readerOf(orphan, r.job.Faulty) != 0 {
		orphan++
	}
	for i := range pieces {
		if peer := r.readerOf(i, 0); peer != 0 && i != orphan {
			r.relay(l, peer, wire.Claim{Piece: i, Root: r.job.Root(i, r.piece(i))})
		}
	}
	r.offerAll(l)
	r.run(time.Minute, func() { r.serve(l, r.piece); r.allAlive(l) })
	if !slices.Contains(r.reads, orphan) {
		t.Errorf("it holds %d pieces of %d, and never read the last", r.pieces.heldCount, pieces)
	}
	if most := 3 * pieces / 16; len(r.reads) > most {
		t.Errorf("it read %d pieces, where two ranks and the orphan are less than %d", len(r.reads), most)
	}
}

// Its first neighbour says that all are alive, before anyone has said what they did meanwhile.
func TestNoCreditIsSpentOnRejoining(t *testing.T) {
	r := newRig(t, job.Crash, 8, 256, nil)
	r.slowVault = true
	onCredit := func() bool { return r.permits(0, r.fileOf(0), r.job.Peers, 1) }
	r.run(10*time.Second, nil)
	if !r.hints.cutOff {
		t.Fatal("a peer that has heard from nobody is not cut off")
	}
	l := r.join(1)
	r.run(time.Second, func() { r.allAlive(l) })
	if r.hints.cutOff || onCredit() {
		t.Errorf("a second after rejoining, it is cut off (%t) or spends credit", r.hints.cutOff)
	}
	r.run(5*time.Second, func() { r.allAlive(l) })
	if !onCredit() {
		t.Error("its credit does not come back")
	}
}
