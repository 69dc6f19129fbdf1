package protocol

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
)

// The only link that has ever delivered is the quickest, and so looks reliable however slow it is.
func TestAnUntriedLinkIsAskedForWhatTheOnlyTriedOneSitsOn(t *testing.T) {
	r := newRig(t, job.Crash, 8, 64, nil)
	slowID, untriedID := r.join(1), r.join(2)
	slow, untried := r.mesh.byID[slowID], r.mesh.byID[untriedID]
	const piece = 5
	slow.flow.latency, r.pulls.quickest = time.Minute, time.Minute
	slow.flow.requests = []request{{piece: piece}}
	untried.have.Add(piece)
	r.hints.starving, r.hints.stall = true, 2

	if !slices.Contains(r.rescue(untried, nil, 1), piece) {
		t.Error("the untried link is not asked")
	}
	untried.flow.latency = 2 * time.Minute
	if picks := r.rescue(untried, nil, 1); len(picks) > 0 {
		t.Errorf("a link that has proved slower is asked for %v", picks)
	}
}
