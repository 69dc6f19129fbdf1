package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/merkle"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// last is the partner that most of these tests are about.
const last = rigPeers - 1

// A conduct is what a partner does when it is called.
type conduct int

const (
	refuses conduct = iota
	isSilent
	isPaused // it takes the call, and says nothing
	works    // it answers that it has not finished
	finishes // that it has, but it has yet to hear the same
	releases // that it has, and needs nothing more
)

func all(c conduct) func(int) conduct { return func(int) conduct { return c } }

// lastOne has the last partner do one thing, and the rest another.
func lastOne(c, rest conduct) func(int) conduct {
	return func(peer int) conduct {
		if peer == last {
			return c
		}
		return rest
	}
}

func finishedRig(t *testing.T, rule job.Rule) *rig {
	r := newRig(t, rule, fuzzPieces)
	r.mustFinish()
	r.tick(step.TickEvery)
	return r
}

// hearFarewells has a neighbour pass on everyone's.
func (r *rig) hearFarewells() *rig {
	l := r.connect(1, false, false)
	for peer := 1; peer < rigPeers; peer++ {
		r.note(l, r.farewell(peer, r.truth.Contents()))
	}
	r.drop(l)
	return r
}

func (r *rig) rerun() *rig {
	r.restart()
	r.tick(step.TickEvery)
	return r
}

func (r *rig) drop(l *line) {
	r.close(l.Link)
	r.step(step.LinkDown{Link: l.Link})
}

func (r *rig) done(peer int, c conduct, witnessed ...int) *wire.Done {
	m := &wire.Done{Job: r.Job.ID, Finished: c >= finishes, Release: c == releases}
	if m.Finished {
		witnessed = append(witnessed, peer)
	}
	for _, member := range witnessed {
		m.Farewells = append(m.Farewells, *r.farewell(member, r.truth.Contents()))
	}
	return m
}

// leavesWithin lets time pass beside partners that behave so, and reports whether the peer has left.
func (r *rig) leavesWithin(d time.Duration, does func(peer int) conduct) bool {
	for range d / time.Second {
		dials := r.dials
		r.dials = nil
		for _, dial := range dials {
			if v, ok := dial.(step.Visit); !ok {
				r.step(step.DialFailed{Peer: dial.(step.Dial).Peer})
			} else if c := does(v.Peer); c < isPaused {
				r.step(step.DialFailed{Peer: v.Peer, Visit: true, Refused: c == refuses})
			} else {
				r.connect(v.Peer, true, true)
			}
		}
		for _, l := range r.lines {
			switch c := does(l.Peer); {
			case !l.Dialed:
			case c == refuses:
				r.drop(l)
			case c >= works && len(heard[*wire.Done](l)) > 0:
				r.say(l, r.done(l.Peer, c))
			}
		}
		r.wait(time.Second)
	}
	return r.parted
}

// leavesAfter reports whether the peer stays for nine tenths of a time, and has left soon after that.
func (r *rig) leavesAfter(d time.Duration, does func(int) conduct) bool {
	return !r.leavesWithin(d*9/10, does) && r.leavesWithin(d/10+15*time.Second, does)
}

func (r *rig) calledBy(peer int, m *wire.Done) *line {
	l := r.connect(peer, false, true)
	r.say(l, m)
	return l
}

func (r *rig) pollOn(l *line) {
	r.say(l, &wire.Poll{Job: r.Job.ID, Missing: bitset.New(r.pieces), Unsure: bitset.New(r.pieces)})
}

func TestAPeerLeavesOnceItsPartnersHaveFinished(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	if r.leavesWithin(time.Hour, lastOne(works, releases)) {
		t.Fatal("the peer leaves a partner that is at work")
	}
	r.say(r.lines[slices.IndexFunc(r.lines, func(l *line) bool { return l.Peer == last })], r.done(last, releases))
	if r.parted {
		t.Fatal("the peer leaves before the last farewell is on its disk")
	}
	if r.tick(0); !r.parted {
		t.Error("the peer stays, though all have finished")
	}
}

// It may have left before this peer began, as after a rollback, or this peer's disk may have had no room for its farewell.
// Both look just like a member that has yet to start.
func TestAPartnerThatIsNotKnownToHaveFinishedIsAwaitedAndNamed(t *testing.T) {
	t.Parallel()
	for _, rest := range []conduct{releases, refuses} {
		r := finishedRig(t, job.Crash)
		r.reasons = nil
		if r.leavesWithin(4*time.Second, lastOne(refuses, releases)); len(r.reasons) > 0 {
			t.Errorf("the peer explains a wait of under 5 s: %q", r.reasons)
		}
		if r.leavesWithin(time.Hour, lastOne(refuses, rest)) {
			t.Fatal("the peer leaves a partner that has never finished")
		}
		reason := r.reasons[len(r.reasons)-1]
		for _, word := range []string{"stays for p7 (not running", "--linger", "--timeout", "--detach"} {
			if !strings.Contains(reason, word) || len(r.reasons) > 2 {
				t.Errorf("want %q, once or twice, in %q", word, r.reasons)
			}
		}
	}
}

// It has every farewell on record, but they may be last night's.
func TestARestartedPeerLeavesOnlyIfTheOthersRefuse(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Quorum).hearFarewells().rerun()
	if r.leavesWithin(time.Hour, all(isSilent)) {
		t.Fatal("the peer leaves, though it may only be cut off")
	}
	if r.leavesWithin(29*time.Second, all(refuses)) {
		t.Fatal("the peer leaves, though the others may be about to start")
	}
	if !r.leavesWithin(15*time.Second, all(refuses)) {
		t.Error("the peer stays, though all the others refuse")
	}
	if !r.rerun().leavesAfter(30*time.Second, lastOne(isSilent, refuses)) {
		t.Error("one machine that is off keeps a run that is repeated alone")
	}
}

func TestAPeerStaysForAMemberInNeedThoughMostAreGone(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells().rerun()
	if r.leavesWithin(time.Hour, lastOne(works, refuses)) || r.leavesWithin(time.Hour, lastOne(isSilent, refuses)) {
		t.Fatal("the peer leaves a member in need that is running")
	}
	if !r.leavesAfter(10*time.Minute, all(refuses)) {
		t.Error("the peer does not give a member in need ten minutes to restart")
	}
}

func TestTheLastServerStaysForAMemberThatIsSilent(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells().rerun()
	if r.leavesWithin(time.Minute, lastOne(isSilent, releases)) || r.leavesWithin(time.Hour, lastOne(isSilent, refuses)) {
		t.Error("the peer leaves a member that may be paused with an empty disk")
	}
}

// The member has been reinstalled. It is late, then cut off, and then restarted.
func TestSilenceBetweenTwoRefusalsIsNoAbsence(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells()
	r.leavesWithin(10*time.Second, lastOne(refuses, releases))
	r.leavesWithin(time.Hour, lastOne(isSilent, releases))
	r.leavesWithin(10*time.Second, lastOne(refuses, releases))
	if r.tick(time.Hour); !r.leavesAfter(10*time.Minute, lastOne(refuses, releases)) { // nor is this peer's own pause
		t.Error("the peer does not leave just when the member has refused for ten minutes in all")
	}
}

// The late member's farewell is an old one, which the liars have kept.
func TestLiarsCannotSayThatALateMemberHasLeft(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{0, 1} {
		r := finishedRig(t, job.Quorum).hearFarewells()
		for peer := 1; peer <= r.Job.Liars+honest; peer++ {
			r.calledBy(peer, r.done(peer, releases, last, last))
			r.calledBy(peer, r.done(peer, releases, last))
		}
		if r.leavesWithin(9*time.Minute, lastOne(refuses, releases)) {
			t.Fatal("the peer leaves, though the member may be restarting")
		}
		if left := r.leavesWithin(time.Hour, lastOne(refuses, releases)); left && honest == 0 {
			t.Error("the peer leaves on the word of those who may lie")
		} else if !left && honest > 0 {
			t.Error("the peer stays, though an honest member saw the last one finish")
		}
	}
}

func TestAPeerIsAWitnessOnlyOfWhatItHasHeardItself(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Quorum).hearFarewells()
	r.leavesWithin(10*time.Second, lastOne(releases, refuses))
	r.leavesWithin(10*time.Second, all(refuses))
	var named []int
	for _, f := range heard[*wire.Done](r.calledBy(1, r.done(1, finishes)))[0].Farewells {
		named = append(named, f.Peer)
	}
	if !slices.Equal(named, []int{0, last}) {
		t.Errorf("it vouches for %v", named)
	}
}

// One flipped bit can have an honest peer convicted, and it must finish all the same.
func TestAConvictIsWaitedForLikeAnyPartner(t *testing.T) {
	t.Parallel()
	const convict = 1
	r := finishedRig(t, job.Quorum)
	l, leaves := r.connect(convict, false, false), r.leaves(5, r.Piece(5))
	r.note(l, &wire.Evidence{Claims: []wire.Claims{*r.as(6).SignClaims(0, []wire.Claim{{Piece: 5, Root: r.root(5)}})},
		Leaf: leaves[0], Proof: merkle.Prove(leaves, 0), Truth: r.as(convict).Testify(10, r.leaves(5, r.forgery(5))[0])})
	if r.wait(time.Second); !r.view.Ledger.Convicted(convict) {
		t.Fatal("nobody was convicted")
	}
	for _, c := range []conduct{isSilent, works, refuses, releases} {
		does := func(peer int) conduct {
			if peer == convict {
				return c
			}
			return releases
		}
		if left := r.leavesWithin(time.Hour, does); left != (c == releases) {
			t.Fatalf("beside a convict of conduct %d, the peer leaves: %t", c, left)
		}
	}
}

// A copy of the last partner's machine calls from another address, and nothing is at the roster's.
func TestOnlyAnAnswerFromTheRosterAddressCounts(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(time.Second, lastOne(refuses, releases))
	clone := r.calledBy(last, r.done(last, releases))
	for range 120 {
		if r.say(clone, r.done(last, releases)); r.leavesWithin(30*time.Second, lastOne(refuses, releases)) {
			t.Fatal("the peer leaves on the word of a clone")
		}
	}
	if reason := r.reasons[len(r.reasons)-1]; !strings.Contains(reason, "its own key") {
		t.Errorf("it says: %s", reason)
	}
}

func TestANewRequestTakesAWordBack(t *testing.T) {
	t.Parallel()
	const polling = 5
	for _, isNew := range []bool{true, false} {
		r := finishedRig(t, job.Crash)
		visit := r.connect(polling, false, true)
		if r.leavesWithin(10*time.Second, lastOne(refuses, releases)); isNew {
			visit = r.connect(polling, false, true)
		}
		r.pollOn(visit)
		r.drop(visit)
		left := r.leavesWithin(time.Hour, func(peer int) conduct {
			if peer == polling {
				return isSilent
			}
			return releases
		})
		if left && isNew {
			t.Error("the peer leaves, though a partner has asked for pieces since it finished")
		} else if !left && !isNew {
			t.Error("a poll that was overtaken on its way holds the peer")
		}
	}
}

// In a large fleet it may be no neighbour, and have no cause to poll this peer.
func TestAPartnerThatComesBackWithoutItsCopyIsNoticed(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(10*time.Second, lastOne(releases, refuses))
	r.leavesWithin(time.Minute, all(refuses))
	r.leavesWithin(10*time.Second, lastOne(works, refuses))
	if r.leavesWithin(time.Hour, lastOne(works, releases)) {
		t.Error("the peer leaves on what an earlier process said")
	}
}

func TestAPeerStaysWhileOthersFetchFromIt(t *testing.T) {
	t.Parallel()
	for name, visit := range map[string]bool{"neighbour": false, "visitor": true} {
		r := finishedRig(t, job.Crash)
		l := r.connect(1, false, visit)
		for range 100 {
			if visit {
				r.say(l, &wire.Want{Pieces: []int{0}})
			} else {
				r.say(l, &wire.Heartbeat{Clock: r.now.Microseconds()})
			}
			if r.leavesWithin(time.Second, all(releases)) {
				t.Fatalf("the peer leaves, though its %s wants something", name)
			}
		}
		if visit {
			r.drop(l)
		} else {
			r.say(l, &wire.Heartbeat{Clock: r.now.Microseconds(), Parting: true})
		}
		if !r.parted {
			t.Errorf("the peer does not leave as soon as its %s is through", name)
		}
	}
}

// The partner said that it had finished. Its last message was lost, or it was stopped before it could hear the same.
func TestAFinishedPartnerHoldsAPeerOnlyForAWhile(t *testing.T) {
	t.Parallel()
	for c, wait := range map[conduct]time.Duration{refuses: 30 * time.Second, isSilent: 10 * time.Minute} {
		r := finishedRig(t, job.Quorum)
		if r.leavesWithin(time.Hour, lastOne(finishes, releases)) {
			t.Fatal("the peer leaves a partner that has yet to hear it")
		}
		if r.tick(time.Hour); !r.leavesAfter(wait, lastOne(c, releases)) { // its own pause does not count
			t.Errorf("the peer does not leave after %v", wait)
		}
	}
}

// It forgot what it had heard. One partner has left, and the others do once they have answered again.
func TestAPeerThatIsRestartedWhileTheOthersLeaveFollowsSoon(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Quorum)
	r.leavesWithin(5*time.Second, all(finishes))
	r.rerun().leavesWithin(5*time.Second, lastOne(refuses, releases))
	if !r.leavesWithin(45*time.Second, all(refuses)) {
		t.Error("the peer stays, though all the others have left")
	}
}

func TestAPeerThatStaysTellsEachPartnerOnce(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.cfg.Stays = true
	if r.rerun().leavesWithin(time.Minute, all(refuses)) {
		t.Fatal("a peer that stays says FleetDone")
	}
	before := r.lastLink
	if r.leavesWithin(time.Hour, all(releases)); r.lastLink-before != rigPeers-1 || len(r.lines) > 0 {
		t.Errorf("it made %d calls to %d partners, and keeps %d open", r.lastLink-before, rigPeers-1, len(r.lines))
	}
}

func TestAPeerThatIsStoppedWaitsToBeCalledBack(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash).hearFarewells()
	r.leavesWithin(20*time.Second, all(refuses))
	r.step(step.Leaving{})
	if r.leavesWithin(2*time.Second, lastOne(works, refuses)) {
		t.Fatal("the peer goes before a partner that has just started can hear it")
	}
	if answers := heard[*wire.Done](r.calledBy(last, r.done(last, works))); !answers[0].Finished || !r.parted {
		t.Errorf("it answers %+v, and leaves: %t", answers[0], r.parted)
	}
}

func TestAPartnerThatKeepsChangingItsMindCostsOneRecordAndOneSync(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Quorum)
	r.leavesWithin(10*time.Second, lastOne(works, refuses))
	records, call := len(r.cfg.Records), r.lines[0]
	for range 100 {
		r.say(call, r.done(last, finishes))
		r.tick(step.TickEvery)
		r.say(call, r.done(last, works))
	}
	if n := len(r.cfg.Records) - records; n != 1 || r.flushes != 1 {
		t.Errorf("it has caused %d records and %d syncs", n, r.flushes)
	}
}

func TestAPeerOfAnotherProtocolIsNamedAndRefused(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	for peer, foreign := range map[int]string{1: "", 2: "mete/9 job=0", 3: "mete/11"} {
		r.lastLink++
		r.step(step.LinkUp{Link: r.lastLink, Peer: peer})
		hello := &wire.Hello{Job: r.Job.ID, Foreign: foreign}
		effects := r.peer.Step(r.now, step.Receive(r.Job, r.lastLink, hello))
		named := slices.Contains(effects, step.Effect(step.Stranger{Peer: peer, Hello: hello}))
		if refused := slices.Contains(effects, step.Effect(step.Hangup{Link: r.lastLink})); named != (foreign != "") || refused != named {
			t.Errorf("%q leads to %+v", foreign, effects)
		}
	}
}

// It still had this job's farewells from before a rollback, and left before the others began. One that has yet to start looks the same.
func TestAMemberThatLeftBeforeTheOthersBeganHoldsNobody(t *testing.T) {
	t.Parallel()
	var broken error
	if r := finishedRig(t, job.Crash); !r.leavesWithin(time.Hour, lastOne(refuses, releases)) {
		broken = errors.New(r.reasons[len(r.reasons)-1])
	}
	knownbug.Expect(t, "rollback-leaver-holds-fleet", broken)
}

// The partner's machine is starved, and it may leave as soon as it has answered.
func TestASlowAnswerIsNotLost(t *testing.T) {
	t.Parallel()
	r := finishedRig(t, job.Crash)
	r.leavesWithin(10*time.Second, lastOne(refuses, releases))
	r.wait(5 * time.Second)
	r.answerDials(func(peer int, visit bool) bool { return visit && peer == last })
	call := r.lines[len(r.lines)-1]
	r.wait(20 * time.Second)
	r.say(call, r.done(last, releases))
	if r.tick(0); !r.parted {
		t.Error("the peer stays, though every partner has answered")
	}
}
