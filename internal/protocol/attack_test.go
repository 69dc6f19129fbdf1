package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// Each test here is an attack that once worked.

func TestComplaintsCannotHoldOffDone(t *testing.T) {
	r := newRig(t, job.Crash, 16, 64, nil)
	r.slowVault = true
	honest, liars := r.join(1), []LinkID{r.join(2), r.join(3), r.join(4), r.join(5)}
	r.say(honest, &wire.Have{Runs: []wire.Run{{From: 0, To: 63}}})
	next := 0
	r.run(7*time.Second, func() {
		if r.serve(honest, r.piece); r.now == 4*time.Second {
			r.offerAll(honest)
		}
		for _, l := range liars {
			next++
			r.say(l, &wire.Bad{Piece: next % 64})
		}
	})
	if !r.completed {
		t.Errorf("not done with %d of 64 pieces held and %d loads waiting", r.pieces.heldCount, len(r.pieces.loads))
	}
}

func TestALiarCannotSitOnANote(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	honest := r.join(1)
	note := r.as(5).SignClaims([]wire.Claim{{Piece: 0, Root: r.job.Root(0, r.piece(0))}})
	offer := &wire.Offer{IDs: []wire.NoteID{note.ID}}
	var liars []LinkID
	for peer := 2; peer < 5; peer++ {
		liars = append(liars, r.join(peer))
		r.say(r.lastLink, offer)
	}
	r.say(honest, offer)
	r.run(2*noteTimeout, func() {
		r.allAlive(honest)
		for _, l := range liars {
			r.say(l, offer)
		}
	})
	if !slices.ContainsFunc(r.heard(honest), func(m wire.Message) bool { _, ok := m.(*wire.WantNotes); return ok }) {
		t.Error("the honest neighbour was never asked")
	}
}

func TestRepeatedOffersCostLittleAtEachTick(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	liar := r.join(1)
	for range 100 {
		r.say(liar, &wire.Offer{IDs: slices.Repeat([]wire.NoteID{{0, 1}}, wire.MaxIDs)})
	}
	r.run(time.Second, nil)
	if n := len(r.mesh.byID[liar].notes.parked); n > wire.MaxIDs {
		t.Errorf("%d offers are looked at again at each tick", n)
	}
}

func TestUnaskedPiecesEndTheLinkForAWhile(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	taken := 0
	for range 10 {
		for l := r.join(1); r.open[l] && taken < 1000; taken++ {
			r.give(l, 0, r.piece(0))
		}
	}
	if taken > 16 {
		t.Errorf("took in %d pieces that were never asked for", taken)
	}
}

func TestOneWrongPieceIsEnoughWhereAllAreSettled(t *testing.T) {
	r := newRig(t, job.Seal, 16, 64, nil)
	r.slowVault = true
	liar, wasted := r.join(1), 0
	r.offerAll(liar)
	r.run(5*time.Second, func() {
		r.serve(liar, func(i int) []byte {
			if r.open[liar] {
				wasted++
			}
			return r.forgery(i)
		})
	})
	if wasted != 1 {
		t.Errorf("took in %d forgeries of sealed pieces from one peer", wasted)
	}
}

func TestPromisesFromNewcomersDoNotPutOffReading(t *testing.T) {
	r := newRig(t, job.Crash, 40, 400, nil)
	for peer := 1; peer < 5; peer++ {
		r.offerAll(r.join(peer))
		r.run(time.Second, nil)
	}
	if len(r.reads) < 10 {
		t.Errorf("read %d of its own 10 pieces", len(r.reads))
	}
}

func TestAFloodOfLinksDisplacesItself(t *testing.T) {
	r := newRig(t, job.Quorum, 100, 100, nil)
	honest := r.join(1)
	for n := range 1000 {
		r.join(2 + n%37)
	}
	if !r.open[honest] || len(r.open) > maxInbound {
		t.Errorf("the honest link is open: %t, among %d", r.open[honest], len(r.open))
	}
}

func TestANewLinkIsToldOldNotesOnlyIfItAsks(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	first := r.join(1)
	for i := range 64 {
		r.relay(first, 2+i%8, wire.Claim{Piece: i, Root: r.job.Root(i, r.piece(i))})
	}
	offered := func(l LinkID) (n int) {
		for _, m := range r.heard(l) {
			if offer, ok := m.(*wire.Offer); ok {
				n += len(offer.IDs)
			}
		}
		return n
	}
	l := r.join(2)
	unasked := offered(l)
	r.say(l, &wire.Recap{})
	r.say(l, &wire.Recap{})
	if asked := offered(l); unasked != 0 || asked != 64 {
		t.Errorf("of 64 notes, offered %d unasked and %d when asked twice", unasked, asked)
	}
}

func TestAStallBlamesThoseWhosePiecesAreMissing(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 256, nil)
	l := r.join(1)
	for i := range 256 {
		if peer := r.readerOf(i, 0); peer != 0 {
			r.relay(l, peer, wire.Claim{Piece: i, Root: r.job.Root(i, r.piece(i))})
			if peer < 13 {
				r.say(l, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
			}
		}
	}
	r.run(11*time.Second, func() { r.serve(l, r.piece); r.allAlive(l) })
	if got := r.Status().Suspects; !slices.Equal(got, []int{13, 14, 15}) {
		t.Errorf("suspects %v, not the three that signed and gave nothing", got)
	}
}

func TestLiarsCannotTalkAPeerIntoServingLess(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	links := []LinkID{r.join(1), r.join(2), r.join(3)}
	r.run(10*time.Second, func() {
		for n, l := range links {
			queued := int64(min(n, 1)) * 2e6 // only the first is honest
			r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Gap: 1000 + queued, LeastGap: 1000})
			for i := range r.pieces.held.All() {
				r.say(l, &wire.Want{Pieces: []int{i}})
			}
		}
	})
	if r.uplink.limit != 0 {
		t.Errorf("limits itself to %.0f bytes a second", r.uplink.limit)
	}
}

// mismatched returns a peer that holds every piece, one of them forged by its first reader.
func mismatched(t *testing.T) (r *rig, l LinkID) {
	r = newRig(t, job.Checksum, 16, 256, nil)
	l, forged := r.join(1), 0
	for r.readerOf(forged, 0) == 0 || r.readerOf(forged, 1) == 0 || r.readerOf(forged, 2) == 0 || r.disputes.samples[forged] != nil {
		forged++
	}
	version := func(i int) []byte {
		if i == forged {
			return r.forgery(i)
		}
		return r.piece(i)
	}
	for i := range 256 {
		for rank := range 2 { // the second agrees, so it will take a third
			if peer := r.readerOf(i, rank); peer != 0 {
				r.relay(l, peer, wire.Claim{Piece: i, Root: r.job.Root(i, version(i))})
			}
		}
	}
	r.offerAll(l)
	for r.files.deepest < 2 {
		r.run(TickEvery, func() { r.serve(l, version); r.allAlive(l) })
	}
	return r, l
}

func TestADripOfJunkClaimsCannotHoldOffTheNextDepth(t *testing.T) {
	r, l := mismatched(t)
	for i := 0; i < 60 && r.files.deepest < 3; i++ {
		if r.ledger.ClaimBy(i, 9) == nil {
			r.relay(l, 9, wire.Claim{Piece: i, Root: dataset.Hash{1}})
		}
		r.run(time.Second, func() { r.allAlive(l) })
	}
	if r.files.deepest < 3 {
		t.Error("still at depth 2 after a minute")
	}
}

func TestJunkClaimsDoNotCrowdOutRealDisputes(t *testing.T) {
	r, l := mismatched(t)
	for i := range 256 {
		if r.ledger.ClaimBy(i, 9) == nil {
			r.relay(l, 9, wire.Claim{Piece: i, Root: dataset.Hash{1}})
		}
	}
	if n := len(r.disputes.open); n > 256/8 {
		t.Errorf("one liar of 16 has opened disputes on %d of 256 pieces", n)
	}
}

// A starved peer hears every claim, so there the junk does open disputes.
func TestJunkDisputesWaitBehindTheOneThatMatters(t *testing.T) {
	r, l := mismatched(t)
	r.slowVault = true
	r.run(time.Minute, func() { r.allAlive(l) })
	forged := 0
	for r.pieces.root[forged] == r.job.Root(forged, r.piece(forged)) {
		forged++
	}
	for i := range 256 {
		if last := r.readerOf(i, 15); last > 1 {
			r.relay(l, last, wire.Claim{Piece: i, Root: dataset.Hash{1}})
		}
	}
	truth := r.job.Root(forged, r.piece(forged))
	r.relay(l, r.readerOf(forged, 2), wire.Claim{Piece: forged, Root: truth})
	if n := len(r.disputes.open); n < 128 {
		t.Fatalf("only %d disputes are open, so this test shows nothing", n)
	}
	r.heard(l)
	r.run(20*time.Second, func() { r.allAlive(l) })
	if !slices.ContainsFunc(r.heard(l), func(m wire.Message) bool { open, ok := m.(*wire.Open); return ok && open.Root == truth }) {
		t.Error("its only neighbour was never asked to open the true root")
	}
}

func TestAStallDoesNotLiftTheBoundOnClaimsOutOfTurn(t *testing.T) {
	r := newRig(t, job.Checksum, 200, 4000, nil)
	l := r.join(1)
	r.run(time.Minute, func() { r.allAlive(l) })
	for i := 0; i < 4000; i += 100 {
		claims := make([]wire.Claim, 100)
		for n := range claims {
			claims[n] = wire.Claim{Piece: i + n, Root: dataset.Hash{1}}
		}
		r.relay(l, 9, claims...)
	}
	if _, claims := r.ledger.Signed(9); r.hints.stall < 4 || claims > 2000 {
		t.Errorf("at stall %d, kept %d of one peer's claims, when its share is 32", r.hints.stall, claims)
	}
}

func TestEchoedOffersEndTheLink(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	honest, liar := r.join(1), r.join(2)
	offer := &wire.Offer{}
	for piece := range 20 {
		claim := wire.Claim{Piece: piece, Root: r.job.Root(piece, r.piece(piece))}
		r.relay(honest, 5, claim)
		offer.IDs = append(offer.IDs, r.as(5).SignClaims([]wire.Claim{claim}).ID)
	}
	r.mesh.byID[honest].notes.recapAsked = true
	r.say(honest, offer)
	for range 4 {
		r.say(liar, offer)
	}
	if !r.open[honest] || r.open[liar] {
		t.Errorf("open after giving its history: %v; after offering it four times: %v", r.open[honest], r.open[liar])
	}
}

// A peer that believes itself late reads nothing until it starves.
func TestJunkClaimsDoNotMakeAPeerThinkItIsLate(t *testing.T) {
	r := newRig(t, job.Checksum, 16, 64, nil)
	l := r.join(1)
	var claims []wire.Claim
	for i := range 64 {
		claims = append(claims, wire.Claim{Piece: i, Root: dataset.Hash{1}})
	}
	r.relay(l, 1, claims...)
	r.run(2*settleIn, func() { r.allAlive(l) })
	if _, kept := r.ledger.Signed(1); kept != 64 || !r.reader.started || r.reader.late {
		t.Errorf("after %d junk claims from one peer: started is %t, late is %t", kept, r.reader.started, r.reader.late)
	}
}

// The liars sign the truth in their turn, and then junk that nobody can prove false.
// Most pieces then lean on one of them, though this peer lacks only one.
func TestLiarsThatAreCaughtOutDoNotOpenTheGate(t *testing.T) {
	const peers, liars, pieces = 64, 24, 1024
	r := newRig(t, job.Checksum, peers, pieces, nil)
	r.expectMismatch(&r.files.list[0])
	l, withheld := r.join(1), 0
	for r.readerOf(withheld, peers-1) != 0 && r.readerOf(withheld, peers-2) != 0 {
		withheld++
	}
	signed := make([][]wire.Claim, peers)
	for i := range pieces {
		for rank := range 2 {
			if signer := r.readerOf(i, rank); i != withheld {
				signed[signer] = append(signed[signer], wire.Claim{Piece: i, Root: r.job.Root(i, r.piece(i))})
			}
		}
	}
	for signer := 1; signer < peers; signer++ {
		r.relay(l, signer, signed[signer]...)
	}
	r.offerAll(l)
	r.run(6*time.Second, func() { r.serve(l, r.piece); r.allAlive(l) })
	if lacking := r.gate.lacking.Count(0, pieces); lacking != 1 {
		t.Fatalf("it lacks %d pieces", lacking)
	}
	for liar := 1; liar <= liars; liar++ {
		known := r.reads[slices.IndexFunc(r.reads, func(i int) bool { return r.ledger.ClaimBy(i, liar) == nil })]
		r.relay(l, liar, wire.Claim{Piece: known, Root: dataset.Hash{byte(liar)}})
	}
	r.run(10*r.cfg.Patience, func() { r.allAlive(l) })

	// Had it lacked all those pieces, only so many ranks would have been open.
	open := r.gateFor(2).Ranks(r.signer.shaky.Count(0, pieces))
	if most := int(r.credit())/2 + open*pieces/peers; len(r.reads) > most {
		t.Errorf("it read %d pieces of %d, where its credit and %d ranks come to %d", len(r.reads), pieces, open, most)
	}
}

func TestAWildClockIsNotEchoedInAMalformedPulse(t *testing.T) {
	r := newRig(t, job.Seal, 8, 64, nil)
	r.watch = r.insist
	l := r.join(1)
	r.run(time.Second, nil)
	r.say(l, &wire.Pulse{Clock: -1 << 52}) // the earliest that can be sent
	r.run(3*time.Second, nil)
}

func TestOneOfferEarnsOneReceiptAtMost(t *testing.T) {
	r := newRig(t, job.Quorum, 8, 64, nil)
	l := r.join(1)
	r.run(3*time.Second, func() { r.allAlive(l) })
	r.say(l, &wire.Pulse{Thin: true})
	r.heard(l)
	held := wire.Run{From: r.reads[0], To: r.reads[0] + 1}
	r.say(l, &wire.Have{Fresh: true, Runs: slices.Repeat([]wire.Run{held}, wire.MaxRuns)})
	if n := len(r.heard(l)); n > 1 {
		t.Errorf("it answers with %d messages", n)
	}
}
