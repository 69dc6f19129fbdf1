package protocol_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/merkle"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// readyRig has done the night's work, and has every farewell.
func readyRig(t *testing.T, rule job.Rule) *rig {
	r := newRig(t, rule, fuzzPieces)
	r.mustFinish()
	r.hearFarewells()
	return r
}

func (r *rig) hearFarewells() {
	l := r.connect(1, false, false)
	for peer := 1; peer < rigPeers; peer++ {
		r.note(l, r.farewell(peer, r.truth.Contents()))
	}
	r.step(step.LinkDown{Link: l.Link})
	r.wait(5 * time.Second)
}

func (r *rig) giveWord(peer int, seen ...int) {
	l := r.connect(peer, false, true)
	r.say(l, &wire.Roll{Job: r.Job.ID, Ready: true, Finished: true, Seen: seen})
	r.step(step.LinkDown{Link: l.Link})
}

// leavesWithin has one member give this answer, or refuse if there is none. The others have given their word, and are running.
func (r *rig) leavesWithin(d time.Duration, member int, answer *wire.Roll) bool {
	r.refusing = true
	for range d / time.Second {
		r.answerDials(func(peer int, visit bool) bool { return visit && (peer != member || answer != nil) })
		r.wait(time.Second)
		for _, l := range r.lines {
			if answer != nil {
				r.say(l, answer)
			}
		}
	}
	return r.parted
}

// leavesBeside has every port refuse, but those of the members that are running.
func (r *rig) leavesBeside(d time.Duration, running func(peer int) bool) bool {
	r.refusing = true
	for range d / time.Second {
		r.answerDials(func(peer int, visit bool) bool { return visit && running(peer) })
		r.wait(time.Second)
	}
	return r.parted
}

// The late member's farewell is an old one, which the liars have kept.
func TestLiarsCannotSayThatALateMemberHasLeft(t *testing.T) {
	const late = rigPeers - 1
	for _, honest := range []int{0, 1} {
		r := readyRig(t, job.Quorum)
		for peer := 1; peer < late; peer++ {
			if peer <= r.Job.Liars+honest {
				r.giveWord(peer, late, late)
				r.giveWord(peer, late)
			} else {
				r.giveWord(peer)
			}
		}
		if r.leavesWithin(9*time.Minute, late, nil) {
			t.Fatal("the peer leaves, though the member may be restarting")
		}
		if left := r.leavesWithin(time.Hour, late, nil); left && honest == 0 {
			t.Error("the peer leaves on the word of those who may lie")
		} else if !left && honest > 0 {
			t.Error("the peer stays, though an honest member saw the last one finish")
		}
	}
}

// One flipped bit can have an honest peer convicted, and it must finish all the same.
func TestAConvictIsServedUntilItHasFinished(t *testing.T) {
	const convict = 1
	for name, last := range map[string]*wire.Roll{"it finishes": {Finished: true}, "it goes": nil} {
		r := readyRig(t, job.Quorum)
		l, leaves := r.connect(convict, false, false), r.leaves(5, r.Piece(5))
		r.note(l, &wire.Evidence{Claims: []wire.Claims{*r.as(6).SignClaims(0, []wire.Claim{{Piece: 5, Root: r.root(5)}})},
			Leaf: leaves[0], Proof: merkle.Prove(leaves, 0), Truth: r.as(convict).Testify(10, r.leaves(5, r.forgery(5))[0])})
		if r.wait(time.Second); !r.view.Ledger.Convicted(convict) {
			t.Fatal("nobody was convicted")
		}
		for peer := convict + 1; peer < rigPeers; peer++ {
			r.giveWord(peer)
		}
		r.answerDials(func(peer int, visit bool) bool { return visit && peer == convict })
		if r.leavesWithin(time.Hour, convict, &wire.Roll{Job: r.Job.ID}) {
			t.Fatalf("%s: the peer leaves a convict that is still at work", name)
		}
		if !r.leavesWithin(2*time.Minute, convict, last) {
			t.Errorf("%s: the peer stays", name)
		}
	}
}

// besideConvict has every word but that of member 1, which is convicted and has said nothing since.
func besideConvict(t *testing.T) *rig {
	r := readyRig(t, job.Quorum)
	l, leaves := r.connect(1, false, false), r.leaves(5, r.Piece(5))
	r.note(l, &wire.Evidence{Claims: []wire.Claims{*r.as(6).SignClaims(0, []wire.Claim{{Piece: 5, Root: r.root(5)}})},
		Leaf: leaves[0], Proof: merkle.Prove(leaves, 0), Truth: r.as(1).Testify(10, r.leaves(5, r.forgery(5))[0])})
	if r.wait(time.Second); !r.view.Ledger.Convicted(1) {
		t.Fatal("nobody was convicted")
	}
	r.step(step.LinkDown{Link: l.Link})
	for peer := 2; peer < rigPeers; peer++ {
		r.giveWord(peer)
	}
	return r
}

// leavesItWithin has that member's dials fail, by a refusal or not.
func (r *rig) leavesItWithin(d time.Duration, refusing bool) bool {
	r.refusing = refusing
	for range d / time.Second {
		r.answerDials(func(peer int, visit bool) bool { return visit && peer != 1 })
		r.wait(time.Second)
	}
	return r.parted
}

func TestAConvictThatIsCutOffOrRestartingIsWaitedFor(t *testing.T) {
	for name, refusing := range map[string]bool{"cut off": false, "restarting": true} {
		r := besideConvict(t)
		if r.leavesItWithin(9*time.Minute, refusing) {
			t.Errorf("%s: the peer leaves it behind", name)
		} else if !r.leavesItWithin(2*time.Minute, refusing) {
			t.Errorf("%s: the peer stays for one that never comes back", name)
		}
	}
}

// A liar that has been switched off looks the same.
func TestAConvictThatIsCutOffForAnHourIsWaitedFor(t *testing.T) {
	var broken error
	if besideConvict(t).leavesItWithin(time.Hour, false) {
		broken = errors.New("the peer leaves it behind")
	}
	knownbug.Expect(t, "silent-convict-left-behind", broken)
}

// Where peers may lie, its neighbours alone could not vouch that it has finished.
func TestAPeerThatLeavesEarlyGivesNotice(t *testing.T) {
	leaver := newRig(t, job.Quorum, fuzzPieces)
	leaver.mustFinish()
	leaver.answerDials(func(int, bool) bool { return false })
	leaver.peer.GiveNotice()
	var notices []*wire.Roll
	for range 60 {
		leaver.wait(time.Second)
		leaver.answerDials(func(_ int, visit bool) bool { return visit })
		for _, l := range leaver.lines {
			if said := heard[*wire.Roll](l); len(said) > 0 {
				notices = append(notices, said...)
				leaver.say(l, &wire.Roll{Job: leaver.Job.ID})
			}
		}
	}
	if len(notices) != rigPeers-1 || notices[0].Ready {
		t.Fatalf("it made %d calls to %d members, or gave its word", len(notices), rigPeers-1)
	}

	const early = rigPeers - 1
	r := readyRig(t, job.Quorum)
	l := r.connect(early, false, true)
	r.say(l, notices[0])
	r.step(step.LinkDown{Link: l.Link})
	for peer := 1; peer < early; peer++ {
		r.giveWord(peer)
	}
	if r.leavesWithin(9*time.Minute, early, nil) || !r.leavesWithin(3*time.Minute, early, nil) {
		t.Error("a peer that was given notice does not leave after ten minutes")
	}
}

func (r *rig) polledBy(peer int) {
	l := r.connect(peer, false, true)
	r.say(l, &wire.Poll{Job: r.Job.ID, Missing: bitset.New(r.pieces), Unsure: bitset.New(r.pieces)})
	r.step(step.LinkDown{Link: l.Link})
}

// All the others saw the member finish. If it polled after its farewell, it may have lost its disk since they did.
func TestWitnessesOutweighOnlyAPollThatCameBeforeTheFarewell(t *testing.T) {
	const early = rigPeers - 1
	for _, before := range []bool{true, false} {
		r := newRig(t, job.Crash, fuzzPieces)
		if r.mustFinish(); before {
			r.polledBy(early)
		}
		if r.hearFarewells(); !before {
			r.polledBy(early)
		}
		for peer := 1; peer < early; peer++ {
			r.giveWord(peer, early)
		}
		others := func(peer int) bool { return peer != early }
		if r.leavesBeside(9*time.Minute, others) {
			t.Fatal("the peer leaves, though the member may be restarting")
		}
		if left := r.leavesBeside(time.Hour, others); before && !left {
			t.Error("the peer stays for a member that polled, finished and left")
		} else if !before && left {
			t.Error("the peer leaves a member that has been in need since it finished")
		}
	}
}

// The peer had work, and half of the fleet never came. The other half gave its word.
func TestMembersThatLeaveAfterTheirWordCountAsGone(t *testing.T) {
	r := readyRig(t, job.Crash)
	came := func(peer int) bool { return peer <= rigPeers/2 }
	for peer := 1; came(peer); peer++ {
		r.giveWord(peer)
	}
	if r.leavesBeside(time.Hour, came) {
		t.Fatal("the peer leaves, though the rest may be late")
	}
	if !r.leavesBeside(2*time.Minute, func(int) bool { return false }) {
		t.Error("the peer stays, though all the others refuse")
	}
}

func TestTheLastServerStaysForAMemberThatIsSilentOrRestarting(t *testing.T) {
	r := readyRig(t, job.Crash)
	const refilling = rigPeers - 1
	for peer := 1; peer < refilling; peer++ {
		r.giveWord(peer)
	}
	if r.leavesBeside(time.Hour, func(peer int) bool { return peer == refilling }) {
		t.Fatal("the peer leaves a member that is silent")
	}
	if r.leavesBeside(2*time.Minute, func(int) bool { return false }) {
		t.Error("the peer leaves a member that has been down for two minutes")
	}
}

// notices answers every call for a minute, as a member that is still at work, and counts those that said this peer has finished.
func (r *rig) notices() (n int) {
	for range 60 {
		r.wait(time.Second)
		r.answerDials(func(_ int, visit bool) bool { return visit })
		for _, l := range r.lines {
			if said := heard[*wire.Roll](l); len(said) > 0 && said[0].Finished && len(heard[*wire.Farewell](l)) == 1 {
				n++
				r.say(l, &wire.Roll{Job: r.Job.ID})
			}
		}
	}
	return n
}

// The member has polled since its farewell, so only its own notice counts. That is so under any rule.
func TestAPeerThatWasRefilledGivesNotice(t *testing.T) {
	refilled := newRig(t, job.Crash, fuzzPieces)
	refilled.mustFinish()
	refilled.answerDials(func(int, bool) bool { return false })
	if n := refilled.notices(); n != rigPeers-1 || refilled.peer.OwesNotice() {
		t.Fatalf("it gave notice to %d members of %d", n, rigPeers-1)
	}

	const early = rigPeers - 1
	r := readyRig(t, job.Crash)
	r.polledBy(early)
	l := r.connect(early, false, true)
	r.say(l, &wire.Roll{Job: r.Job.ID, Finished: true})
	r.step(step.LinkDown{Link: l.Link})
	for peer := 1; peer < early; peer++ {
		r.giveWord(peer)
	}
	if r.leavesWithin(9*time.Minute, early, nil) || !r.leavesWithin(3*time.Minute, early, nil) {
		t.Error("a peer that was given notice does not leave after ten minutes")
	}
}

// The member was down when this peer gave notice, and is down again an hour later. It may have run in between.
func TestARefusedNoticeStartsNoClock(t *testing.T) {
	const member = rigPeers - 1
	r := newRig(t, job.Crash, fuzzPieces)
	r.mustFinish()
	r.leavesBeside(time.Hour, func(int) bool { return false })
	r.hearFarewells()
	for peer := 1; peer < member; peer++ {
		r.giveWord(peer, member)
	}
	if r.leavesWithin(9*time.Minute, member, nil) || !r.leavesWithin(3*time.Minute, member, nil) {
		t.Error("the peer does not leave ten minutes after it began to call the roll")
	}

	r = newRig(t, job.Crash, fuzzPieces)
	r.mustFinish()
	r.leavesBeside(time.Hour, func(int) bool { return false })
	if r.hearFarewells(); r.leavesBeside(20*time.Second, func(int) bool { return false }) {
		t.Error("the peer takes the fleet for gone before it has called the roll for half a minute")
	}
}

// The member has been reinstalled. It is late, then cut off, and then restarted.
func TestSilenceBetweenTwoRefusalsIsNoAbsence(t *testing.T) {
	const member = rigPeers - 1
	r := readyRig(t, job.Crash)
	for peer := 1; peer < member; peer++ {
		r.giveWord(peer, member)
	}
	others := func(peer int) bool { return peer != member }
	r.leavesBeside(10*time.Second, others)
	for r.refusing = false; r.now < time.Hour; r.wait(time.Second) {
		r.answerDials(func(peer int, visit bool) bool { return visit && others(peer) })
	}
	if r.leavesBeside(9*time.Minute, others) || !r.leavesBeside(3*time.Minute, others) {
		t.Error("the peer does not leave just when the member has refused for ten minutes in all")
	}
}

// The others gave their word, and have left. This peer has since mended a piece of its own copy, and so asks for every word again.
func TestTheLastServerStaysThoughItHasRepairedItsCopy(t *testing.T) {
	r := readyRig(t, job.Crash)
	const refilling = rigPeers - 1
	for peer := 1; peer < refilling; peer++ {
		r.giveWord(peer)
	}
	r.disk[0].data[0]++
	r.step(step.Unreadable{Piece: 0})
	if r.wait(time.Second); r.peer.Status().Complete {
		t.Fatal("the peer has not noticed the damage")
	}
	r.mustFinish()
	r.leavesBeside(time.Minute, func(peer int) bool { return peer == refilling })
	if r.leavesBeside(2*time.Minute, func(int) bool { return false }) {
		t.Fatal("the peer leaves a member that has been down for two minutes")
	}
	if !r.leavesBeside(10*time.Minute, func(int) bool { return false }) {
		t.Error("the peer stays, though all the others have long refused")
	}
}

// The others gave their word, and have left. A restarted peer knows nothing of that.
func TestARestartedLastServerStaysForAMemberThatIsRestarting(t *testing.T) {
	const refilling = rigPeers - 1
	nobody := func(int) bool { return false }
	for name, showNeed := range map[string]func(*rig){
		"it has polled":      func(r *rig) { r.polledBy(refilling) },
		"it is a neighbour":  func(r *rig) { r.connect(refilling, false, false) },
		"it has been called": func(r *rig) { r.leavesWithin(10*time.Second, refilling, &wire.Roll{Job: r.Job.ID}) },
	} {
		r := readyRig(t, job.Crash)
		for peer := 1; peer < refilling; peer++ {
			r.giveWord(peer)
		}
		showNeed(r)
		r.restart()
		r.mustFinish()
		if r.leavesBeside(2*time.Minute, nobody) {
			t.Fatalf("%s: the peer leaves a member in need that has been down for two minutes", name)
		}
		r.restart()
		r.mustFinish()
		if r.leavesBeside(time.Hour, func(peer int) bool { return peer == refilling }) {
			t.Fatalf("%s: the peer leaves a member in need that is silent", name)
		}
		for _, l := range r.lines {
			r.step(step.LinkDown{Link: l.Link})
		}
		if r.leavesBeside(9*time.Minute, nobody) || !r.leavesBeside(3*time.Minute, nobody) {
			t.Fatalf("%s: the peer does not leave just when the member has refused for ten minutes", name)
		}
		r.restart()
		if r.mustFinish(); !r.leavesBeside(time.Minute, nobody) {
			t.Errorf("%s: its next run waits for that member again", name)
		}
	}
}

// The rest of the fleet is not running tonight.
func TestAnOnlyServerStaysForAMemberThatIsRestarting(t *testing.T) {
	const refilling = rigPeers - 1
	r := readyRig(t, job.Crash)
	r.polledBy(refilling)
	if r.leavesBeside(9*time.Minute, func(int) bool { return false }) {
		t.Error("the peer leaves a member in need that may be restarting")
	}
}

func TestANeedThatHasBeenMetHoldsNoLaterRun(t *testing.T) {
	const refilled = rigPeers - 1
	r := readyRig(t, job.Crash)
	r.polledBy(refilled)
	r.giveWord(refilled)
	r.restart()
	if r.mustFinish(); !r.leavesBeside(time.Minute, func(int) bool { return false }) {
		t.Error("the peer waits for a member that it saw finish")
	}
}

func TestOnlyANeedThatStandsHoldsTheServer(t *testing.T) {
	const refilled = rigPeers - 1
	for _, again := range []bool{false, true} {
		r := readyRig(t, job.Crash)
		for range 2 {
			r.polledBy(refilled)
			r.leavesWithin(10*time.Second, refilled, &wire.Roll{Job: r.Job.ID, Finished: true})
		}
		if again {
			r.polledBy(refilled)
		}
		if left := r.leavesBeside(2*time.Minute, func(int) bool { return false }); left == again {
			t.Errorf("in need for a third time: %t; the server leaves: %t", again, left)
		}
	}
}

func TestAMemberCannotFillTheJournalByChangingItsMind(t *testing.T) {
	r := readyRig(t, job.Quorum)
	before := len(r.cfg.Records)
	for range 100 {
		r.polledBy(1)
		r.giveWord(1)
	}
	if n := len(r.cfg.Records) - before; n > 3 {
		t.Errorf("it has caused %d records", n)
	}
}

// Nobody was running when this peer first called, or all have restarted since.
func TestANoticeThatMayHaveBeenLostIsGivenAgain(t *testing.T) {
	refuse := func(r *rig) { r.leavesBeside(10*time.Minute, func(int) bool { return false }) }
	for name, before := range map[string]func(*rig){
		"refused, and it runs on":    refuse,
		"refused, and it is stopped": func(r *rig) { refuse(r); r.peer.GiveNotice() },
		"refused as its linger ends": func(r *rig) { r.peer.GiveNotice(); refuse(r); r.peer.GiveNotice() },
		"unanswered as it leaves": func(r *rig) {
			r.peer.GiveNotice()
			r.wait(time.Second)
			r.answerDials(func(_ int, visit bool) bool { return visit })
			for _, l := range r.lines {
				l.inbox = nil
			}
			r.wait(5 * time.Second)
		},
		"heard, and it is stopped": func(r *rig) { r.notices(); r.peer.GiveNotice() },
	} {
		r := newRig(t, job.Quorum, fuzzPieces)
		r.mustFinish()
		r.answerDials(func(int, bool) bool { return false })
		if before(r); name != "refused, and it runs on" && !r.peer.OwesNotice() {
			t.Errorf("%s: it would go without a call", name)
		}
		if n := r.notices(); n != rigPeers-1 || r.peer.OwesNotice() {
			t.Errorf("%s: it gave notice to %d members of %d", name, n, rigPeers-1)
		}
	}
}

// The first builds of mete/7 hang up on a visitor's farewell, and never see what follows it.
func TestAMemberThatHangsUpOnAFarewellIsCalledAgainWithout(t *testing.T) {
	leaver := newRig(t, job.Quorum, fuzzPieces)
	leaver.mustFinish()
	leaver.peer.GiveNotice()
	for name, r := range map[string]*rig{"notice": leaver, "roll": readyRig(t, job.Quorum)} {
		told := 0
		for range 60 {
			r.wait(time.Second)
			r.answerDials(func(_ int, visit bool) bool { return visit })
			for _, l := range slices.Clone(r.lines) {
				if said := heard[*wire.Roll](l); len(heard[*wire.Farewell](l)) > 0 {
					r.step(step.LinkDown{Link: l.Link})
				} else if len(said) > 0 && said[0].Finished {
					told++
					r.say(l, &wire.Roll{Job: r.Job.ID, Ready: said[0].Ready, Finished: true})
				}
			}
		}
		if told != rigPeers-1 {
			t.Errorf("%s: it told %d members of %d", name, told, rigPeers-1)
		}
	}
}

// The machine is starved. One member takes this peer's word, answers late, and leaves, as do all the others.
func TestASlowAnswerToTheRollIsNotLost(t *testing.T) {
	const slow = rigPeers - 1
	r := readyRig(t, job.Crash)
	for peer := 1; peer < slow; peer++ {
		r.giveWord(peer)
	}
	var call *line
	for ; call == nil; r.wait(time.Second) {
		r.answerDials(func(peer int, visit bool) bool { return visit && peer == slow })
		for _, l := range r.lines {
			if len(heard[*wire.Roll](l)) > 0 && l.Peer == slow {
				call = l
			}
		}
	}
	r.wait(20 * time.Second)
	r.say(call, &wire.Roll{Job: r.Job.ID, Ready: true, Finished: true})
	if !r.leavesBeside(time.Minute, func(int) bool { return false }) {
		t.Error("the peer stays, though every member has given its word")
	}
}

// The peer gives a dial up and makes the next in one step. The mesh reports the first one's failure only then.
func TestADialThatWasGivenUpDoesNotEndTheNextNotice(t *testing.T) {
	r := newRig(t, job.Quorum, fuzzPieces)
	r.mustFinish()
	r.answerDials(func(int, bool) bool { return false })
	r.peer.GiveNotice()
	r.wait(time.Second)
	givenUp := r.dials
	r.dials = nil
	r.wait(5 * time.Second)
	for _, dial := range givenUp {
		if visit, ok := dial.(step.Visit); ok {
			r.step(step.DialFailed{Peer: visit.Peer, Visit: true})
		}
	}
	if !r.peer.OwesNotice() {
		t.Fatal("it would go, though no member has heard it")
	}
	if n := r.notices(); n != rigPeers-1 {
		t.Errorf("it gave notice to %d members of %d", n, rigPeers-1)
	}
}

// The member may be killed before it has called the rest. They then depend on those who have had its word.
func TestARollNamesMembersThatHaveGivenTheirWord(t *testing.T) {
	const called, caller, noticed, asker = 1, 2, 3, 4
	r := readyRig(t, job.Quorum)
	r.answerDials(func(peer int, visit bool) bool { return visit && peer == called })
	r.say(r.lines[len(r.lines)-1], &wire.Roll{Job: r.Job.ID, Ready: true, Finished: true})
	r.giveWord(caller)
	r.say(r.connect(noticed, false, true), &wire.Roll{Job: r.Job.ID, Finished: true})
	l := r.connect(asker, false, true)
	r.say(l, &wire.Roll{Job: r.Job.ID, Ready: true, Finished: true})
	if named := heard[*wire.Roll](l)[0].Seen; !slices.Equal(named, []int{noticed, called, caller, asker}) {
		t.Errorf("it names %v", named)
	}
}

// The member took this peer's word and left, as did all the others. Had it been killed before it could say
// that it was in need, and been restarting since, this peer would have seen just the same.
func TestALostAnswerToTheRollCostsLittle(t *testing.T) {
	const member = rigPeers - 1
	r := readyRig(t, job.Crash)
	for peer := 1; peer < member; peer++ {
		r.giveWord(peer)
	}
	r.answerDials(func(peer int, visit bool) bool { return visit && peer == member })
	call := r.lines[len(r.lines)-1]
	if len(heard[*wire.Roll](call)) == 0 {
		t.Fatal("the peer has not sent its word")
	}
	r.step(step.LinkDown{Link: call.Link})
	var broken error
	if nobody := func(int) bool { return false }; !r.leavesBeside(2*time.Minute, nobody) {
		broken = errors.New("the peer stays, though all the others have left")
		if !r.leavesBeside(10*time.Minute, nobody) {
			t.Fatal("the peer stays for good")
		}
	}
	knownbug.Expect(t, "lost-answer-delays-exit", broken)
}

// It has a long --linger, or is an agent, and may be killed at any time. Others may be waiting for the roll by then.
func TestAPeerThatStaysGivesNoticeIfTheNightGoesOn(t *testing.T) {
	r := newRig(t, job.Quorum, fuzzPieces)
	r.cfg.Stays = true
	r.restart()
	r.mustFinish()
	r.answerDials(func(int, bool) bool { return false })
	calls := func(minutes int) (n int) {
		for range minutes {
			n += r.notices()
		}
		return n
	}
	if early, later, again := calls(4), calls(2), calls(20); early != 0 || later != rigPeers-1 || again != 0 {
		t.Errorf("it gives %d notices in four minutes, %d in the next two, and %d after that, to %d members", early, later, again, rigPeers-1)
	}
}

// The last comes too soon after the others to be struck from the record at once.
func TestANeedThatHasBeenMetTwiceHoldsNoLaterRun(t *testing.T) {
	const refilled = rigPeers - 1
	for _, again := range []bool{false, true} {
		r := readyRig(t, job.Crash)
		for range 2 {
			r.polledBy(refilled)
			r.giveWord(refilled)
		}
		if again {
			r.polledBy(refilled)
		}
		r.wait(2 * time.Second)
		r.restart()
		r.mustFinish()
		if left := r.leavesBeside(2*time.Minute, func(int) bool { return false }); left == again {
			t.Errorf("in need for a third time: %t; the server leaves: %t", again, left)
		}
	}
}

func TestAMemberThatKeepsChangingItsMindCausesEverFewerRecords(t *testing.T) {
	r := readyRig(t, job.Quorum)
	before := len(r.cfg.Records)
	for range 512 {
		r.polledBy(1)
		r.giveWord(1)
		r.wait(time.Second)
	}
	if n := len(r.cfg.Records) - before; n > 2*10+1 {
		t.Errorf("it has caused %d records", n)
	}
}

// It still had this job's farewells from before a rollback, and left before the others began. One that has yet to start looks the same.
func TestAMemberThatLeftBeforeTheOthersBeganHoldsNobody(t *testing.T) {
	const early = rigPeers - 1
	r := newRig(t, job.Crash, fuzzPieces)
	r.mustFinish()
	l := r.connect(1, false, false)
	for peer := 1; peer < early; peer++ {
		r.note(l, r.farewell(peer, r.truth.Contents()))
	}
	r.step(step.LinkDown{Link: l.Link})
	var broken error
	if !r.leavesBeside(time.Hour, func(peer int) bool { return peer != early }) {
		broken = errors.New("the peer stays, though every member has its copy")
	}
	knownbug.Expect(t, "rollback-leaver-holds-fleet", broken)
}
