package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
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
