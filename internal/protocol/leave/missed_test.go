package leave_test

import (
	"slices"
	"testing"

	"mete/internal/protocol/leave"
)

// A partner by debt alone does not wait for this peer, so that it is down says nothing of whether it has left.
func TestOthersAreAskedToStayOnlyForAPartnerOfTheRing(t *testing.T) {
	t.Parallel()
	for down := 1; down < 70; down++ {
		l := leaverOfALargeFleet(false)
		byRing := l.IsPartner(down)
		l.Owe(leave.Debts{Members: []int{down}})
		if named := l.MissedOnceDown(down); slices.Contains(named, down) != byRing {
			t.Errorf("member %d is a partner of the ring: %t; others are asked to stay for %v", down, byRing, named)
		}
	}
}

func TestNobodyIsAskedToStayForAMemberThatIsExcused(t *testing.T) {
	t.Parallel()
	l, down := leaverOfALargeFleet(false), 1
	for !l.IsPartner(down) {
		down++
	}
	if l.Owe(leave.Debts{Excused: []int{down}}); len(l.MissedOnceDown(down)) > 0 {
		t.Error("others are asked to stay for a member that this peer gives up itself")
	}
}

// A straggler can finish, and let the others go, before its first call to a member that is down has failed.
func TestOthersAreAskedToStayForAPartnerThatHasYetToAnswer(t *testing.T) {
	t.Parallel()
	l, down := leaverOfALargeFleet(false), 1
	for !l.IsPartner(down) {
		down++
	}
	if named := l.MissedWhileCalling(down); !slices.Contains(named, down) {
		t.Errorf("others are asked to stay for %v, and not for member %d", named, down)
	}
}
