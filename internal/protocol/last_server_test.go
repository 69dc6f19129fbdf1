package protocol_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
)

// These tests are about the last peer that could refill a member, which finished once and has lost its disk.

// lastServer has heard all but the last partner finish, and those have left.
func lastServer(t *testing.T) *rig {
	r := finishedRig(t, job.Crash).hearFarewells()
	r.leavesWithin(5*time.Second, lastOne(isSilent, releases))
	r.leavesWithin(time.Second, lastOne(isSilent, refuses))
	return r
}

func TestTheLastServerStaysForAMemberThatIsSilentOrRestarting(t *testing.T) {
	t.Parallel()
	r := lastServer(t)
	if r.leavesWithin(time.Hour, lastOne(isPaused, refuses)) {
		t.Fatal("the peer leaves a member that is silent")
	}
	if r.leavesWithin(2*time.Minute, all(refuses)) {
		t.Error("the peer leaves a member that has been down for two minutes")
	}
}

func TestTheLastServerStaysThoughItHasRepairedItsCopy(t *testing.T) {
	t.Parallel()
	r := lastServer(t)
	r.disk[0].data[0]++
	r.step(step.Unreadable{Piece: 0})
	if r.wait(time.Second); r.peer.Status().Complete {
		t.Fatal("the peer has not noticed the damage")
	}
	r.mustFinish()
	r.leavesWithin(time.Minute, lastOne(isPaused, refuses))
	if r.leavesWithin(2*time.Minute, all(refuses)) {
		t.Fatal("the peer leaves a member that has been down for two minutes")
	}
	if !r.leavesWithin(10*time.Minute, all(refuses)) {
		t.Error("the peer stays, though all the others have long refused")
	}
}

// The rest of the fleet is not running tonight.
func TestAnOnlyServerStaysForAMemberThatIsRestarting(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells()
	r.polledBy(last)
	if r.leavesWithin(9*time.Minute, all(refuses)) {
		t.Error("the peer leaves a member in need that may be restarting")
	}
}

func TestOnlyANeedThatStandsHoldsTheServer(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		r := finishedRig(t, job.Crash).hearFarewells()
		for range 2 {
			r.polledBy(last)
			r.answeredBy(last, releases)
		}
		if again {
			r.polledBy(last)
		}
		if left := r.leavesWithin(2*time.Minute, all(refuses)); left == again {
			t.Errorf("in need for a third time: %t; the server leaves: %t", again, left)
		}
	}
}
