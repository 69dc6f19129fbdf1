package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// atDepthTwo returns a peer that has seen a forgery proved, and is too patient to stall,
// and a piece that it does not sample, of which it is the fifth reader.
func atDepthTwo(t *testing.T) (r *rig, piece int) {
	r = newRig(t, job.Checksum, 16, 256, func(c *Config) { c.Patience = time.Hour })
	r.expectMismatch(&r.files.list[0])
	for r.readerOf(piece, 4) != 0 || r.disputes.samples[piece] != nil {
		piece++
	}
	return r, piece
}

// signFirstTwo relays the claims of each piece's first two readers, as far as say lets them speak.
func (r *rig) signFirstTwo(l LinkID, say func(piece, rank int) []byte) {
	signed := make([][]wire.Claim, r.job.Peers)
	for i := range r.pieces.count {
		for rank := range 2 {
			if signer, data := r.readerOf(i, rank), say(i, rank); data != nil {
				signed[signer] = append(signed[signer], wire.Claim{Piece: i, Root: r.job.Root(i, data)})
			}
		}
	}
	for signer := 1; signer < r.job.Peers; signer++ {
		r.relay(l, signer, signed[signer]...)
	}
}

func TestOnlyAFewHoldoutsGetSpareReaders(t *testing.T) {
	for name, c := range map[string]struct{ silent, contradicts, withheld, everywhere, read bool }{
		"nothing holds out":             {},
		"a reader is silent":            {silent: true, read: true},
		"two readers disagree":          {contradicts: true, read: true},
		"nobody brings it":              {withheld: true, read: true},
		"all second readers are behind": {silent: true, everywhere: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, holdout := atDepthTwo(t)
			l := r.join(1)
			r.run(2*settleIn, func() { r.allAlive(l) }) // so that it does not think itself late
			r.signFirstTwo(l, func(i, rank int) []byte {
				switch odd := rank == 1 && (i == holdout || c.everywhere); {
				case odd && c.silent:
					return nil
				case odd && c.contradicts:
					return r.forgery(i)
				}
				return r.piece(i)
			})
			r.offerAll(l)
			last := 0 // never comes, or the checksum would match
			for r.readerOf(last, 15) != 0 {
				last++
			}
			if r.say(l, &wire.Lost{Piece: last}); c.withheld {
				r.say(l, &wire.Lost{Piece: holdout})
			}
			r.run(10*time.Second, func() { r.serve(l, r.piece); r.allAlive(l) })
			spare := slices.DeleteFunc(r.reads, func(i int) bool { return r.readerOf(i, 0) == 0 || r.readerOf(i, 1) == 0 })
			if c.read && slices.Index(spare, holdout) != 0 || !c.read && len(spare) > 0 {
				t.Errorf("as a spare reader it read %v, where piece %d may hold out", spare, holdout)
			}
		})
	}
}

// The others have finished, so nobody else will prove the forgery that this peer holds.
func TestAMuteRivalNextDoorDoesNotKeepAForgeryInPlace(t *testing.T) {
	r, i := atDepthTwo(t)
	forger, mute, honest := r.readerOf(i, 0), r.readerOf(i, 1), r.readerOf(i, 2)
	r.files.list[0].depth = 3
	liar, finished := r.join(mute), r.join(r.readerOf(i, 9))
	r.relay(liar, forger, wire.Claim{Piece: i, Root: r.job.Root(i, r.forgery(i))})
	r.say(liar, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
	r.run(time.Second, func() { r.serve(liar, r.forgery) })
	if !r.pieces.held.Has(i) {
		t.Fatal("it should have taken the forgery")
	}
	r.relay(liar, mute, wire.Claim{Piece: i, Root: dataset.Hash{1}})
	truth := r.job.Root(i, r.piece(i))
	r.relay(finished, honest, wire.Claim{Piece: i, Root: truth})
	r.slowVault = true // or it would be the spare reader

	r.run(time.Minute, func() {
		r.allAlive(liar)
		r.say(finished, &wire.Pulse{Clock: r.now.Microseconds(), Finished: true})
		for _, m := range r.heard(liar) {
			if _, ok := m.(*wire.Open); ok {
				r.say(liar, &wire.Opening{Piece: i, Leaves: make([]dataset.Hash, 2)})
			}
		}
		for _, m := range r.heard(finished) {
			if open, ok := m.(*wire.Open); ok && open.Root == truth {
				r.say(finished, &wire.Opening{Piece: i, Leaves: r.leaves(i, r.piece(i))})
			}
		}
	})
	if !r.ledger.Convicted(forger) || r.pieces.held.Has(i) {
		t.Errorf("the forger is convicted: %t; the forgery is held: %t", r.ledger.Convicted(forger), r.pieces.held.Has(i))
	}
}

func TestSpareReadersDoNotPassTheGate(t *testing.T) {
	for _, credit := range []bool{true, false} {
		r, i := atDepthTwo(t)
		for r.readerOf(i, maxSpare+1) != 0 {
			i++
		}
		if r.signer.holdouts[i].spare = maxSpare; credit {
			r.gate.credit.fixed = 1e6
		} else {
			r.gate.credit = Credit{}
		}
		l := r.join(1)
		if r.run(10*time.Second, func() { r.allAlive(l) }); slices.Contains(r.reads, i) != credit {
			t.Errorf("with credit (%t), the last spare reader read the piece (%t)", credit, !credit)
		}
	}
}
