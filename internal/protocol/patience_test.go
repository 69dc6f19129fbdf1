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

// slowFleet has peers 1 to 60 of 64 sign so many rounds of claims, a gap apart. The others sign
// nothing, and only the last of them is never heard of. Notes come quickly on this peer's own link.
func slowFleet(t *testing.T, rule job.Rule, gap time.Duration, rounds int) (r *rig, wait func(time.Duration)) {
	r = newRig(t, rule, 64, 64, nil)
	l := r.join(1)
	ages := make([]byte, r.job.Peers)
	ages[63] = unknownAge
	wait = func(d time.Duration) {
		r.run(d, func() { r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Ages: ages}) })
	}
	for round := range rounds {
		wait(gap)
		for signer := 1; signer <= 60; signer++ {
			r.relay(l, signer, wire.Claim{Piece: round, Root: r.job.Root(round, r.piece(round))})
		}
	}
	return r, wait
}

func TestAShirkerIsJudgedByThePaceOfTheFleet(t *testing.T) {
	r, wait := slowFleet(t, job.Quorum, 20*time.Second, 1)
	if wait(13 * time.Second); r.hints.shirks[62] {
		t.Error("marked as a shirker before it could have missed two batches")
	}
	if wait(r.patience()); !r.hints.shirks[62] {
		t.Error("not marked as a shirker after it has missed two batches")
	}
}

func TestSilenceIsToleratedForLongerWhereBatchesAreSlow(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		rule        job.Rule
		gap         time.Duration
		least, most time.Duration
	}{
		{job.Quorum, 2 * s, 8 * s, 8 * s},
		{job.Quorum, 8 * s, 11 * s, 12 * s},
		{job.Quorum, 25 * s, 16 * s, 16 * s},
		{job.Checksum, 25 * s, 8 * s, 8 * s},
	} {
		r, wait := slowFleet(t, c.rule, c.gap, 4)
		wait(s)
		if got := r.toleratedSilence(); got < c.least || got > c.most || !r.hints.suspect[63] {
			t.Errorf("%v, batches %v apart: tolerates %v, and suspects the dead: %t", c.rule, c.gap, got, r.hints.suspect[63])
		}
	}
}
