package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
)

// This peer's own call has broken. The partner hears it finish on the other call, and has left before the first is made again.
func TestAPartnerThatLetsGoOnItsOwnCallHoldsAPeerOnlyBriefly(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(5*time.Second, lastOne(finishes, releases))
	r.leavesWithin(2*time.Minute, lastOne(isSilent, releases))
	r.leavesWithin(10*time.Second, lastOne(refuses, releases))
	r.drop(r.calledBy(last, r.done(last, releases)))
	if !r.leavesAfter(30*time.Second, all(refuses)) {
		t.Error("the peer does not leave just when the partner has refused for 30 s")
	}
}
