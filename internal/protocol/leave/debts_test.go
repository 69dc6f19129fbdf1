package leave_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/leave"
	"mete/internal/wire"
)

func leaverOfALargeFleet(seats bool) *leave.Leaver {
	state := coretest.NewStage(coretest.Config(job.Crash, 70, 21, 4)).NewPeer(0).Start().State
	state.Job.Seats = seats
	no := func() bool { return false }
	return leave.New(leave.Config{State: state, MetFollowers: no, FollowersWant: no, Holder: wire.Holder{ID: 1}})
}

func TestAPeerThatHasSeenNobodyFinishExcusesNobody(t *testing.T) {
	t.Parallel()
	if d := leaverOfALargeFleet(false).Debts(); len(d.Excused) > 0 || len(d.Members) != 32 {
		t.Errorf("its debts are %+v", d)
	}
}

func TestAnOldPartnerThatHasFinishedAndRefusesIsGoneSoon(t *testing.T) {
	t.Parallel()
	l, old := leaverOfALargeFleet(false), 1
	for l.IsPartner(old) {
		old++
	}
	if l.Owe(leave.Debts{Members: []int{old}}); !l.AwaitsRefuser(old, false) {
		t.Error("it is given up, though it has never finished")
	}
	if l.AwaitsRefuser(old, true) {
		t.Error("it is awaited, though it had no cause to call before it left")
	}
}

func TestAHolderOfTheLastJobIsGivenTimeToFollow(t *testing.T) {
	t.Parallel()
	l := leaverOfALargeFleet(true)
	l.Owe(leave.Debts{Holders: []wire.Holder{{ID: 2, Node: wire.Node{Address: "there:1"}}}})
	l.See([]wire.Holder{{ID: 1}})
	if l.See(nil); !l.AwaitsAfterOneRefusal() {
		t.Error("it is given up as soon as it hangs up")
	}
}
