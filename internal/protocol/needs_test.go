package protocol_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// These tests are about a partner that has finished once, and has been in need since.

func (r *rig) polledBy(peer int) {
	l := r.connect(peer, false, true)
	r.pollOn(l)
	r.drop(l)
}

// answeredBy has a partner speak on this peer's call to it, with no time passing if that call is open.
func (r *rig) answeredBy(peer int, c conduct) {
	for {
		for _, l := range r.lines {
			if l.Peer == peer && l.Dialed && l.Visit {
				r.say(l, r.done(peer, c))
				return
			}
		}
		r.answerDials(func(called int, visit bool) bool { return visit && called == peer })
		r.tick(step.TickEvery)
	}
}

// The others have finished and left. A restarted peer knows nothing of that.
func TestARestartedLastServerStaysForAMemberThatIsRestarting(t *testing.T) {
	t.Parallel()
	for name, showNeed := range map[string]func(*rig){
		"it has polled":      func(r *rig) { r.polledBy(last) },
		"it is a neighbour":  func(r *rig) { r.connect(last, false, false) },
		"it has been called": func(r *rig) { r.answeredBy(last, works) },
	} {
		r := finishedRig(t, job.Crash).hearFarewells()
		r.leavesWithin(10*time.Second, lastOne(refuses, releases))
		showNeed(r)
		if r.rerun().leavesWithin(2*time.Minute, all(refuses)) {
			t.Fatalf("%s: the peer leaves a member in need that has been down for two minutes", name)
		}
		if r.rerun().leavesWithin(time.Hour, lastOne(isSilent, refuses)) {
			t.Fatalf("%s: the peer leaves a member in need that is silent", name)
		}
		if !r.leavesAfter(10*time.Minute, all(refuses)) {
			t.Fatalf("%s: the peer does not leave just when the member has refused for ten minutes", name)
		}
		if !r.rerun().leavesWithin(time.Minute, all(refuses)) {
			t.Errorf("%s: its next run waits for that member again", name)
		}
	}
}

func TestANeedThatHasBeenMetHoldsNoLaterRun(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells().rerun()
	r.polledBy(last)
	r.answeredBy(last, releases)
	if !r.rerun().leavesWithin(time.Minute, all(refuses)) {
		t.Error("the peer waits for a member that it saw finish")
	}
}

// The last comes too soon after the others to be struck from the record at once.
func TestANeedThatHasBeenMetTwiceHoldsNoLaterRun(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		r := finishedRig(t, job.Crash).hearFarewells().rerun()
		for range 2 {
			r.polledBy(last)
			r.answeredBy(last, releases)
		}
		if again {
			r.polledBy(last)
		}
		r.wait(2 * time.Second)
		if left := r.rerun().leavesWithin(2*time.Minute, all(refuses)); left == again {
			t.Errorf("in need for a third time: %t; the server leaves: %t", again, left)
		}
	}
}

func TestAPartnerThatKeepsFallingIntoNeedCausesEverFewerRecords(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Quorum).hearFarewells()
	records := len(r.cfg.Records)
	for range 1000 {
		r.polledBy(last)
		r.answeredBy(last, releases)
		r.tick(time.Second)
	}
	if n := len(r.cfg.Records) - records; n > 24 {
		t.Errorf("it has caused %d records", n)
	}
}

// All the others saw the member finish. If it polled after its farewell, it may have lost its disk since they did.
func TestWitnessesOutweighOnlyAPollThatCameBeforeTheFarewell(t *testing.T) {
	t.Parallel()
	for _, before := range []bool{true, false} {
		r := finishedRig(t, job.Crash)
		if before {
			r.polledBy(last)
		}
		if r.hearFarewells(); !before {
			r.polledBy(last)
		}
		for peer := 1; peer < last; peer++ {
			r.calledBy(peer, r.done(peer, releases, last))
		}
		if r.leavesWithin(9*time.Minute, lastOne(refuses, releases)) {
			t.Fatal("the peer leaves, though the member may be restarting")
		}
		if left := r.leavesWithin(time.Hour, lastOne(refuses, releases)); before && !left {
			t.Error("the peer stays for a member that polled, finished and left")
		} else if !before && left {
			t.Error("the peer leaves a member that has been in need since it finished")
		}
	}
}

// The member was down when this peer finished, and is down again an hour later. It may have run in between.
func TestARefusalBeforeTheFarewellStartsNoClock(t *testing.T) {
	t.Parallel()
	for rest, wait := range map[conduct]time.Duration{releases: 10 * time.Minute, refuses: 30 * time.Second} {
		r := finishedRig(t, job.Crash)
		r.leavesWithin(time.Hour, all(refuses))
		if !r.hearFarewells().leavesAfter(wait, lastOne(refuses, rest)) {
			t.Errorf("the peer does not leave %v after it heard the farewell", wait)
		}
	}
}

func TestAnExcuseThatIsPassedOnHoldsOnlyForAMemberThatRefuses(t *testing.T) {
	t.Parallel()
	for c, leaves := range map[conduct]bool{refuses: true, isSilent: false} {
		r := finishedRig(t, job.Crash)
		r.farewell(last, r.truth.Contents()) // which the peer never gets
		r.answeredBy(1, releases)
		excuse := r.done(1, releases)
		excuse.Excused = []int{last}
		if r.say(r.lines[0], excuse); r.leavesWithin(time.Hour, lastOne(c, releases)) != leaves {
			t.Errorf("beside a member of conduct %d, the peer leaves: %t", c, !leaves)
		}
	}
}

func TestAPeerPassesOnAnExcuseOnlyForAMemberThatItSawFinish(t *testing.T) {
	t.Parallel()
	r := newRig(t, job.Crash, fuzzPieces)
	r.peer.Owe(protocol.Debts{Excused: []int{2, 3, 4}, Finished: []int{3, 4}})
	r.mustFinish()
	r.answeredBy(4, finishes) // so it has not left
	if named := heard[*wire.Done](r.calledBy(1, r.done(1, works)))[0].Excused; !slices.Equal(named, []int{3}) {
		t.Errorf("it names %v", named)
	}
}
