package agent

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/nudge"
	"mete/internal/source"
	"mete/internal/watch"
)

// A streak counts the waits that have followed each other. The first is zero, and the rest double.
type streak int

// peek returns the wait that comes next.
func (s streak) peek(least, most time.Duration) time.Duration {
	if s == 0 {
		return 0
	}
	return backoff.Doubled(least, most, int(s)-1)
}

// next is peek, and counts that wait.
func (s *streak) next(least, most time.Duration) time.Duration {
	wait := s.peek(least, most)
	*s++
	return wait
}

// A schedule says when the whole vault is next listed.
type schedule struct {
	// due is zero while nothing is known to have changed.
	due time.Time
	// looked is when the last look began, and retriedAt when it last had to repeat a request.
	looked    time.Time
	retriedAt atomic.Int64 // in Unix nanoseconds

	unsettled, failing streak

	// Pages and signs have an alarm each, so that a page that flickers cannot hold up a new marker.
	pageAlarm, signAlarm alarm
	raised               *alarm // that which brought on the next look, if any

	// seenSigns are the last values that the signs have had.
	seenSigns [][]source.Page

	// ordered says that the operator has vouched that the upload is over.
	ordered bool
	// urged says that this agent's own operator has asked for the look, and no other agent.
	urged bool
	// joining says that a peer that has started has cut the present wait
	// short, and joined that one did so to the last.
	joining, joined bool
	// joinAfter is one whole wait after the last was cut short. No other is cut until then,
	// or a liar could have a changing tree listed twice in each Settle.
	joinAfter time.Time
}

func (s *schedule) beginLook() {
	s.due, s.looked, s.joined, s.joining = time.Time{}, time.Now(), s.joining, false
}

// An alarm brings on a look. Each false one puts the next off for longer,
// as there would be no end to them behind mirrors that disagree.
type alarm struct {
	notBefore time.Time
	calm      streak
}

// isNew remembers a value of the signs, and reports whether it had not been seen before.
func (s *schedule) isNew(signs []source.Page) bool {
	const remembered = 64
	if slices.ContainsFunc(s.seenSigns, func(seen []source.Page) bool { return slices.Equal(seen, signs) }) {
		return false
	}
	s.seenSigns = append(s.seenSigns[max(len(s.seenSigns)-remembered, 0):], signs)
	return true
}

func (a *agent) raise(by *alarm) {
	a.raised = by
	a.lookBy(by.notBefore)
}

// rest watches the vault and the operator's files, and returns when a look is due.
func (a *agent) rest(ctx context.Context) {
	// All peers load their files on the same second, so that they move to a new roster together.
	nextLoad := func() <-chan time.Time { return time.After(time.Until(time.Now().Truncate(a.Every).Add(a.Every))) }
	var localSeal <-chan time.Time
	if m := a.terms.Manifests; m.HasSeal() && m.Release == nil && m.Local() {
		localSeal = time.Tick(checkLocalSeal)
	}
	var finished <-chan time.Time
	if a.finishing.holds {
		finished = time.Tick(checkFinishing)
	}
	vouched, stopAsking := a.keepAsking(ctx)
	defer stopAsking()
	a.pointers.moved = nil // a look that failed may have left it
	for load := nextLoad(); ; {
		var look, check <-chan time.Time
		if !a.due.IsZero() {
			if !time.Now().Before(a.due) {
				return
			}
			look = time.After(time.Until(a.due))
		}
		if a.watcher != nil {
			check = time.After(time.Until(a.watcher.Due()))
		}
		seal := cmp.Or(a.sealCheck, new(sealCheck))
		a.pointers.moved = nil
		select {
		case <-ctx.Done():
			return
		case <-look:
		case <-finished:
			if a.finishing.holds = a.worthFinishing(); !a.finishing.holds {
				a.lookBy(time.Now())
			}
		case <-a.Now:
			a.urged = true
			a.obey()
		case <-a.notifier.orders:
			a.urged = true
			a.obey()
		case <-a.Turn.Granted():
			a.beginNow(ctx, a.queued.version)
			a.freshness.settling.Store(false)
		case <-vouched:
			a.lookBy(time.Now())
		case <-a.freshness.wanted:
			if !a.vouchByPointer(ctx) {
				a.lookBy(time.Now())
			}
		case <-a.stale:
			a.raise(&a.pageAlarm)
		case <-load:
			load = nextLoad()
			if a.filesChanged(ctx) {
				return
			}
		case <-check:
			if a.noticed(ctx, func() (bool, error) { return a.watcher.Check(ctx, time.Now()) }) && !a.due.After(time.Now()) { // or else mirrors may disagree
				a.notifier.tell(ctx, a.pace().FirstCalls()-nudge.Fanout, 0)
			}
		case <-localSeal:
			a.noticed(ctx, func() (bool, error) {
				return a.watcher.CheckPage(ctx, slices.IndexFunc(a.watcher.Signs(), isManifestSign))
			})
		case <-a.strangers:
			if !a.noticed(ctx, func() (bool, error) { return a.watcher.CheckSigns(ctx) }) {
				poke(seal.strangers)
			}
		case <-seal.changed:
			a.raise(&a.signAlarm)
		case <-a.chat.C:
			// For a peer that slept through the notifications. It costs the vault nothing if the two agree.
			if a.due.IsZero() {
				a.notifier.tell(ctx, 1, 0)
			}
		case h := <-a.notifier.hints:
			a.heed(ctx, h)
		}
	}
}

func (a *agent) filesChanged(ctx context.Context) bool {
	peer, terms, err := a.Load(ctx)
	if err == nil && terms.Manifests.HasSeal() && terms.Manifests.Release != nil { // each load opens the repository anew
		terms.Manifests = a.terms.Manifests
	}
	return err != nil || !peer.Roster.SameMembers(a.roster) || !peer.Key.Equal(a.key) || !reflect.DeepEqual(terms, a.terms)
}

// lookBy brings the next look forward.
func (a *agent) lookBy(t time.Time) {
	if now := time.Now(); t.Before(now) {
		t = now
	}
	if a.due.IsZero() || t.Before(a.due) {
		a.due = t
	}
}

// obey lists the vault at once. Where peers may lie, the others cannot take this one's word
// that the upload is over, so it waits for a change to settle as they will.
func (a *agent) obey() {
	a.ordered = !a.terms.Declaration.Byzantine
	a.lookBy(time.Now())
}

// noticed makes a check. If that finds a change, it tells other agents and brings on a look.
func (a *agent) noticed(ctx context.Context, check func() (bool, error)) bool {
	if a.watcher == nil {
		return false
	}
	signs := a.watcher.Signs()
	changed, err := check()
	a.checked(err)
	if err != nil && !a.unanswered && ctx.Err() == nil {
		a.Log.Warn("the vault did not answer", "err", err)
	}
	if a.unanswered = err != nil; !changed {
		return false
	}
	a.watcher.Pause()
	a.setWatcher(a.watcher)
	a.tell(ctx, 0)
	// New checksums do not show that an upload is over, and may still be being written. So they bring on one look in Every at most.
	sameOrChecksums := func(was, is source.Page) bool { return was == is || isManifestSign(is) && !a.terms.Manifests.HasSeal() }
	switch {
	case slices.Equal(signs, a.watcher.Signs()):
		a.raise(&a.pageAlarm)
	case !slices.EqualFunc(signs, a.watcher.Signs(), sameOrChecksums):
		if a.isNew(signs); a.isNew(a.watcher.Signs()) { // mirrors that disagree only go back and forth
			a.signAlarm = alarm{}
		}
		a.raise(&a.signAlarm)
	default:
		a.lookBy(a.looked.Add(a.Every))
	}
	return true
}

func (a *agent) setWatcher(w *watch.Watcher) {
	if a.watcher = w; w != nil {
		a.notifier.tags.Store(nudge.TagsOf(w.Pages()))
		a.paceChecks(w.Pages())
	} else {
		a.notifier.tags.Store(nudge.TagsOf(nil))
	}
}

func (a *agent) tell(ctx context.Context, flags nudge.Flags) {
	if a.ordered {
		flags |= nudge.Ordered
		a.notifier.passOrder(ctx, a.urged)
	}
	a.notifier.tell(ctx, nudge.Fanout, flags)
}

// sameStart is how long after its own look an agent takes others' starts to be for what it saw then.
const sameStart = 5 * time.Second

// heed acts on a notification. At most that costs one request, or cuts one long wait short.
func (a *agent) heed(ctx context.Context, h hint) {
	if time.Now().Before(a.distrust[h.from]) {
		return
	}
	a.heedStart(h)
	idle, ordered := a.due.IsZero(), h.flags&nudge.Ordered != 0 && !a.terms.Declaration.Byzantine
	if idle && ordered && h.page == nudge.None && h.from != "" && !a.follows.Load() { // its followers may be waiting for their hours
		a.notifier.order(ctx, false, a.notifier.followers())
	}
	switch {
	case !idle && ordered:
		a.obey()
	case !idle && h.flags&nudge.Started != 0 && !a.joined && time.Until(a.due) > a.Settle && time.Now().After(a.joinAfter):
		a.joining, a.joinAfter = true, time.Now().Add(max(time.Until(a.due), a.unsettled.peek(a.settleRange())))
		a.lookBy(time.Now())
	case idle && h.flags&nudge.Started != 0 && h.page == nudge.None:
		// The seal may have changed under its old ETag. A member learns that by meeting a stranger, but nobody calls an idle follower.
		if a.sealCheck != nil && a.follows.Load() && time.Since(a.looked) > sameStart {
			poke(a.sealCheck.strangers)
		}
	case h.page != nudge.None && h.tags == a.notifier.tags.Load() && (idle || h.page < len(a.watcher.Signs())):
		a.ordered = ordered
		if a.doubtPointer(); !a.noticed(ctx, func() (bool, error) { return a.watcher.CheckPage(ctx, h.page) }) {
			a.ordered = false
			if !isManifestSign(a.watcher.Pages()[h.page]) || !a.terms.Manifests.Local() || a.terms.Manifests.Release != nil { // a file may reach that peer first, and its check is free
				a.distrust[h.from] = time.Now().Add(a.distrustOf(h))
			}
		} else if ordered { // an order vouches for the vault as it is now, and not for what a later look may find
			a.lookBy(time.Now())
		}
	}
}

// distrustOf returns how long the sender of a false hint goes unheard. All followers count as one sender, so
// an honest one that is only behind must not silence the rest for as long as a whole roster of liars would earn.
func (a *agent) distrustOf(h hint) time.Duration {
	if h.from == "" {
		return watch.Pace{Every: a.Every, Peers: 1}.Distrust()
	}
	return a.pace().Distrust()
}

func (a *agent) pace() watch.Pace { return watch.Pace{Every: a.Every, Peers: a.roster.Members()} }
