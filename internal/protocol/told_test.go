package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// This peer's own call has broken. The partner hears it finish on the other call, and has left before the first is made again.
func TestAPartnerThatLetsGoOnItsOwnCallHoldsAPeerOnlyBriefly(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(5*time.Second, lastOne(finishes, releases))
	r.leavesWithin(2*time.Minute, lastOne(isSilent, releases))
	r.leavesWithin(10*time.Second, lastOne(refuses, releases))
	r.drop(r.calledBy(last, r.done(last, releases)))
	r.leavesWithin(6*time.Second, lastOne(isSilent, refuses)) // a handshake that its exit cuts short is no refusal
	if !r.leavesAfter(30*time.Second, all(refuses)) {
		t.Error("the peer does not leave just when the partner has refused for 30 s")
	}
}

// The others would stay ten minutes for it, if it left before they read that.
func TestNobodyIsAskedToStayForAPartnerThatIsStillCalling(t *testing.T) {
	t.Parallel()
	for _, calling := range []bool{false, true} {
		r := finishedRig(t, job.Crash)
		r.leavesWithin(5*time.Second, all(finishes))
		r.leavesWithin(2*time.Minute, lastOne(isSilent, finishes))
		if calling {
			r.calledBy(last, r.done(last, finishes))
		}
		answers := heard[*wire.Done](r.calledBy(1, r.done(1, finishes)))
		if missed := answers[0].Missed; len(missed) > 0 == calling {
			t.Errorf("the partner calls: %t; another is asked to stay for %v", calling, missed)
		}
	}
}
