package protocol_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

const junkPieces, junkSlice = 3000, 500

// junkRig is a peer whose walks take many slices, as in a job of 40 GB.
func junkRig(t *testing.T) *rig {
	r := newRig(t, job.Checksum, junkPieces)
	r.cfg.Slice = junkSlice
	r.restart()
	return r
}

// signJunk has a liar sign a forgery of some pieces.
func (r *rig) signJunk(l *line, liar, from, to int) {
	var claims []wire.Claim
	for i := from; i < to; i++ {
		claims = append(claims, wire.Claim{Piece: i, Root: r.Job.Root(i, r.forgery(i))})
	}
	for some := range slices.Chunk(claims, wire.MaxClaims) {
		r.note(l, r.as(liar).SignClaims(r.view.Ledger.Batches(liar), some))
	}
}

// briefTicks lets time pass, and fails at a tick that does more than a few slices, unless it signs a batch. The lines are kept alive.
func (r *rig) briefTicks(d time.Duration, after func()) {
	for end := r.now + d; r.now < end; after() {
		before, signed := r.peer.Work(), r.peer.Signed()
		r.now += step.TickEvery
		r.step(step.Tick{})
		if work := r.peer.Work() - before; work > 6*junkSlice && r.peer.Signed() == signed {
			r.t.Fatalf("a tick looked at %d readers and votes, in slices of %d", work, junkSlice)
		}
		for _, l := range r.lines {
			r.say(l, &wire.Heartbeat{Clock: r.now.Microseconds(), Ages: make([]byte, rigPeers)})
		}
	}
}

// Every piece is contested, but only the last by a neighbour.
func TestAForgeryIsFoundAmongJunkWithoutALongTick(t *testing.T) {
	r := junkRig(t)
	r.mustFinish()
	for peer := 4; peer < rigPeers; peer++ {
		r.connect(peer, false, false)
	}
	forger, asked := r.connect(3, false, false), false
	r.signJunk(forger, 1, 0, junkPieces/2)
	r.signJunk(forger, 2, junkPieces/2, junkPieces)
	r.signJunk(forger, 3, junkPieces-1, junkPieces)
	r.briefTicks(3*time.Minute, func() {
		for _, l := range r.lines {
			for _, m := range heard[*wire.Compare](l) {
				asked = asked || l == forger && slices.ContainsFunc(m.Versions, func(v wire.Version) bool { return v.Piece == junkPieces-1 })
				r.say(l, &wire.Opening{})
			}
		}
	})
	if !asked {
		t.Error("the forger is never asked about its piece")
	}
}

// It has no credit, so its reads are refused, and it looks ever further down the orders. A conviction has every piece reviewed.
func TestAStarvedPeerAmongJunkHasNoLongTick(t *testing.T) {
	r := junkRig(t)
	r.cfg.Reads = 1 << 30
	r.restart()
	l := r.connect(4, false, false)
	r.signJunk(l, 1, 0, junkPieces/2)
	r.signJunk(l, 2, junkPieces/2, junkPieces)
	r.briefTicks(2*time.Minute, func() {
		for len(r.asked) > 0 {
			r.tick(0)
		}
	})
	claim := func(data []byte) wire.Claims {
		return *r.as(3).SignClaims(0, []wire.Claim{{Root: r.Job.Root(0, data)}})
	}
	r.note(l, &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{claim(r.Piece(0)), claim(r.forgery(0))}})
	if r.briefTicks(10*time.Second, func() {}); !r.view.Ledger.Convicted(3) {
		t.Error("nobody was convicted")
	}
}

// A liar has fed the peer slowly, and keeps asking so as to keep the limit on takers.
func TestAPeerThatIsDoneDoesNotRationForALiarsSake(t *testing.T) {
	const pieces = 400
	for name, c := range map[string]struct {
		gives int // pieces
		asks  *wire.Want
	}{
		"it gave little, and asks for little": {40, &wire.Want{Pieces: []int{0}}},
		"it gave much, and asks for nothing":  {pieces, &wire.Want{}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, job.Seal, pieces)
			for i := c.gives; i < r.pieces; i++ {
				r.disk[i] = slot{step.Held{Index: i, Root: r.root(i), Settled: true}, r.Piece(i)}
			}
			r.vaultDown = true
			r.restart()
			liar := r.connect(1, false, false)
			for i := 0; !r.peer.Status().Complete; i++ {
				if r.now > time.Hour {
					t.Fatal("the peer is not done")
				} else if i < c.gives {
					r.say(liar, &wire.Have{Runs: []wire.Run{{From: i, To: i + 1}}})
				}
				r.say(liar, &wire.Heartbeat{Clock: r.now.Microseconds()})
				r.wait(5 * step.TickEvery)
				r.serve(liar, r.Piece)
			}
			liar, late := r.connect(1, false, false), r.connect(4, false, false)
			r.say(liar, c.asks)
			for i := range 100 {
				r.say(late, &wire.Want{Pieces: []int{i}})
			}
			for range 5 {
				r.say(liar, c.asks)
				r.wait(time.Second)
			}
			if served := len(heard[*wire.Piece](late)); served < 100 {
				t.Errorf("a latecomer got %d pieces of 100 in five seconds", served)
			}
		})
	}
}
