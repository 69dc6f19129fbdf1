package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
)

// It cannot have heard that this peer has finished, so it has not left by the rule.
func TestAPartnerThatWentDownBeforeThisPeerFinishedIsGivenTenMinutes(t *testing.T) {
	t.Parallel()
	r := newRig(t, job.Crash, fuzzPieces)
	call := r.calledBy(last, r.done(last, finishes))
	r.leavesWithin(2*time.Second, lastOne(finishes, isSilent))
	r.drop(call)
	r.leavesWithin(time.Second, lastOne(refuses, isSilent))
	r.mustFinish()
	if r.leavesWithin(8*time.Minute, lastOne(refuses, releases)) || !r.leavesWithin(2*time.Minute, lastOne(refuses, releases)) {
		t.Error("the peer does not leave after ten minutes")
	}
}

// Its machine lost power with the call open. It has booted, and mete has yet to start.
func TestAFinishedPartnerThatRefusesAfterASilenceIsGivenTenMinutes(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(10*time.Second, lastOne(finishes, releases))
	r.leavesWithin(2*time.Minute, lastOne(isSilent, releases))
	if !r.leavesAfter(8*time.Minute, lastOne(refuses, releases)) {
		t.Error("the peer does not leave ten minutes after the last answer")
	}
}
