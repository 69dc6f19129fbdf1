package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

func TestSilenceIsToleratedForAsLongAsTheJobHasLeft(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		rule              job.Rule
		left, usual, want time.Duration
	}{
		{job.Crash, 64 * s, 0, 8 * s},
		{job.Crash, 4 * s, 0, 4 * s},
		{job.Crash, s / 4, 0, 2 * s},
		{job.Crash, s / 4, 2 * s, 6 * s}, // word spreads slowly in this fleet
		{job.Crash, s / 4, 5 * s, 8 * s},
		{job.Quorum, s / 4, 0, 8 * s},
	} {
		r := newRig(t, c.rule, 8, 64, nil)
		r.now, r.pulls.peak = time.Minute, float64(len(r.data))/c.left.Seconds()
		for peer := range r.hints.heard {
			r.hints.heard[peer] = r.now - c.usual
		}
		if got := r.toleratedSilence(); got != c.want {
			t.Errorf("%v, %v left, usual silence %v: tolerates %v, not %v", c.rule, c.left, c.usual, got, c.want)
		}
	}
}

func TestSilenceIsToleratedForLongerWhereWordSpreadsSlowly(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		living      int // of 8; the rest were never heard of
		usual, want time.Duration
	}{
		{8, 3 * s, 8 * s},
		{8, 6 * s, 12 * s},
		{2, 3 * s, 8 * s}, // the dead do not make word seem slow
		{2, 7 * s, 14 * s},
		{0, 0, 8 * s}, // nor does being cut off
	} {
		r := newRig(t, job.Quorum, 8, 64, nil)
		r.now = time.Minute
		for peer := range c.living {
			r.hints.heard[peer] = r.now - c.usual
		}
		if got := r.toleratedSilence(); got != c.want {
			t.Errorf("%d heard of %v ago: tolerates %v, not %v", c.living, c.usual, got, c.want)
		}
	}
}

// signingRounds has peers 1 to 13 sign a claim in each patience, and each of their notes take so long to come.
func (r *rig) signingRounds(l LinkID, rounds int, lag time.Duration) {
	for round := range rounds {
		for signer := 1; signer < 14; signer++ {
			r.relay(l, signer, wire.Claim{Piece: round, Root: r.job.Root(round, r.piece(round))})
		}
		r.run(r.patience(), func() {
			r.allAlive(l)
			r.mesh.links[0].notes.latency = lag
		})
	}
}

func TestAShirkerIsForgivenAsSoonAsItSigns(t *testing.T) {
	r := newRig(t, job.Quorum, 16, 64, nil)
	l := r.join(1)
	r.signingRounds(l, 3, time.Millisecond)
	r.run(2*time.Second, func() { r.allAlive(l) }) // to be well clear of the next check
	if !r.hints.suspect[14] || !r.hints.suspect[15] {
		t.Fatal("those who sign nothing are not suspected")
	}
	r.relay(l, 14, wire.Claim{Root: r.job.Root(0, r.piece(0))})
	if r.run(time.Second, func() { r.allAlive(l) }); r.hints.suspect[14] || !r.hints.suspect[15] {
		t.Errorf("suspected: the one that has signed, %t; the one that has not, %t", r.hints.suspect[14], r.hints.suspect[15])
	}
}

func TestNobodyShirksForWaitingAsLongBetweenBatchesAsThisPeerWould(t *testing.T) {
	for rounds, marked := range map[int]bool{4: false, 7: true} {
		r := newRig(t, job.Quorum, 16, 64, nil)
		if r.signingRounds(r.join(1), rounds, 2*time.Second); r.hints.shirks[15] != marked {
			t.Errorf("after %d patiences of slow notes, one who signs nothing is marked: %t", rounds, !marked)
		}
	}
}
