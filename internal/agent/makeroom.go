package agent

// This file frees room on a disk that a write has found full. It frees one thing, from any dataset of the process
// on that disk, and the write is then tried again. It never acts on an estimate alone.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/replica"
	"mete/internal/runner"
	"mete/internal/state"
	"mete/internal/store"
)

// A shelf lets other goroutines take room from an agent's versions. The agent's job closes it while it inherits or switches,
// so no version goes while a job reads from it or Current moves to it.
type shelf struct {
	mu    sync.Mutex // held to remove anything while the shelf is open
	owner *target    // a copy of the latest job's, which says what it needs; nil while there is neither a job nor a version
	job   shelfState
}

type shelfState int

const (
	shelfClosed shelfState = iota
	jobRunning
	jobStopped // nothing writes to the working version
	jobJammed  // it has stopped because the disk is full, and nothing could be freed
)

func (a *agent) closeShelf() {
	a.shelf.mu.Lock()
	defer a.shelf.mu.Unlock()
	a.shelf.job = shelfClosed
	a.Room.update(a, func(self *tenant) { self.busy = true })
}

func (t *target) openShelf(job shelfState) {
	t.shelf.mu.Lock()
	defer t.shelf.mu.Unlock()
	if t.shelf.job = job; t.working != (version{}) {
		// The owner stays through the next job's import, so it must not lead to this job's list of files, as the policy's functions do.
		release, policy := &observation{named: t.release.named}, t.policy
		policy.Modes, policy.LateModes, policy.Handover, policy.SetAside = nil, nil, nil, event.ReportAside(t.Report)
		t.shelf.owner = &target{agent: t.agent, release: release, placed: placed{working: t.working, preparing: t.preparing, policy: policy, inherited: t.inherited}}
	}
	t.Room.update(t.agent, func(self *tenant) { self.busy = false })
}

// openFirstShelf stands in for the job that ran before the agent started, since none begins while the vault is away.
func (a *agent) openFirstShelf(policy store.Policy) {
	policy.SetAside = event.ReportAside(a.Report)
	last := &target{agent: a, release: new(observation), placed: placed{working: a.versions.latest(), policy: policy}}
	last.openShelf(jobStopped)
}

// leaveRoom ends an attempt's claim, and offers its unfinished copy to the syncs that still run.
func (t *target) leaveRoom() {
	t.Room.release(t.agent)
	if t.shortage != nil {
		t.openShelf(jobJammed)
	} else {
		t.openShelf(jobStopped)
	}
}

// fromShelf calls take if the agent's shelf is open, and returns its answer.
func (a *agent) fromShelf(take func(owner *target, job shelfState) bool) bool {
	a.shelf.mu.Lock()
	defer a.shelf.mu.Unlock()
	return a.shelf.job != shelfClosed && a.shelf.owner != nil && !a.versions.away() && take(a.shelf.owner, a.shelf.job)
}

// A shortage describes some work that has found the disk full.
type shortage struct {
	began time.Time
	// The work has yet to write between least and most. Each is zero if it is not known.
	least, most disk.Space
	// dropSpares removes some of what earlier jobs left unfinished beside the work's own copy. It may be nil.
	dropSpares func() bool

	failed time.Time
	passed map[*agent]bool // the sharers whose shelves stayed closed
	held   []kept          // the versions that would have gone, but for a hold
}

// measureShortage describes a try that has failed on a full disk.
func (t *target) measureShortage(f runner.Failure) *shortage {
	s, out := &shortage{began: t.began, dropSpares: f.DropSpares}, t.versions.path(t.working)
	if t.working == (version{}) || !gone(out) {
		return s
	}
	if s.least = replica.Unbegun(out, t.job, t.policy.Holes, nil); !t.inherited { // it may yet share any of the files in use
		s.least = s.least.Less(disk.Measure(t.versions.path(t.versions.current()), fullSize))
	}
	if c := t.Room.tenant(t.agent).claim; c.made() {
		records := disk.Space{Bytes: 1<<20 + c.total.Bytes/256 + c.total.Inodes<<10, Inodes: 64}
		s.most = c.total.Less(disk.Measure(state.StagePath(out), disk.Allocated)).Plus(records)
	}
	return s
}

// fullSize is an entry's length in whole blocks, or its room if that is more.
func fullSize(info fs.FileInfo) int64 { return max(info.Size()+disk.Block-1, disk.Allocated(info)) }

// A kept version is one that some dataset may lose for room.
type kept struct {
	*agent
	version
	dear bool // without it, a sync would read its data again
	left time.Time
}

// makeRoom frees one thing, and reports whether the work should be tried again.
func (a *agent) makeRoom(ctx context.Context, s *shortage) bool {
	defer func() { s.failed = time.Now() }()
	came, sharers := time.Now(), a.Room.sharers(a)
	if a.dropAllTwins() {
		return true
	}
	a.Room.evictStalled(a)
	a.awaitShelves(ctx, sharers)
	s.passed = map[*agent]bool{}
	for _, other := range sharers {
		s.passed[other] = a.Room.tenant(other).busy
	}
	turn, _ := a.Room.freeing.LoadOrStore(a.Room.tenant(a).device, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	defer turn.(*sync.Mutex).Unlock()
	if ctx.Err() != nil {
		return false
	} else if a.Room.closeDeleted(a) || a.Room.freedSince(sharers, s.began, came.Add(-longestGathering)) { // perhaps after the write had failed
		return true
	}
	defer a.Room.closeDeleted(a)
	return fromAny(sharers, func(from *target, job shelfState) bool { // blocks that were only reserved
		return from.eachUnfinished(from.agent != a && job >= jobStopped, replica.Unreserve)
	}) || fromAny(sharers, func(from *target, _ shelfState) bool { // what --keep does not keep
		defer from.offerKept()
		return from.prune(ctx, from.inherited)
	}) || s.dropSpares != nil && s.dropSpares() || fromAny(sharers, func(from *target, _ shelfState) bool { // withdrawn releases
		return from.eachUnfinished(false, func(out string) bool { return replica.Shed(out, 0) })
	}) || a.dropOldest(ctx, s, sharers) || s.held == nil && a.breakJam(s, sharers)
}

// fromAny calls take for each open shelf, until that frees something.
func fromAny(agents []*agent, take func(*target, shelfState) bool) bool {
	return slices.ContainsFunc(agents, func(from *agent) bool {
		took := from.fromShelf(take)
		if took {
			from.Room.gaveUp(from, "")
		}
		return took
	})
}

// isJammed reports whether an agent's sync has stopped for lack of room, or waits for more than is free.
func (a *agent) isJammed(job shelfState, free disk.Space) bool {
	c := a.Room.tenant(a).claim
	return job == jobJammed || job == jobStopped && c.turn == waitsForTurn && !c.need.Fits(free)
}

// breakJam takes saved files from a sync that cannot finish, if that is sure to let this one finish. So two syncs never take from each other in turn.
func (a *agent) breakJam(s *shortage, sharers []*agent) bool {
	free := a.versions.free()
	return !s.most.Fits(free) && fromAny(sharers[1:], func(from *target, job shelfState) bool {
		out := from.versions.path(from.working)
		return from.isJammed(job, free) && gone(out) && s.most.Fits(free.Plus(disk.Measure(state.StagePath(out), disk.Allocated))) && replica.Shed(out, s.most.Less(free).Bytes)
	})
}

// awaitShelves gives the sharers that are switching or stopping some time to open their shelves.
func (a *agent) awaitShelves(ctx context.Context, sharers []*agent) {
	ctx, cancel := context.WithTimeout(ctx, longestGathering)
	defer cancel()
	closed := func(other *agent) bool {
		t := a.Room.tenant(other)
		return t.busy || other != a && t.claim.turn == owesAWait
	}
	for slices.ContainsFunc(sharers, closed) && backoff.Sleep(ctx, roomPoll/4) == nil {
	}
}

// freedSince reports whether any of some agents has given back room after all of some times.
func (r *Room) freedSince(agents []*agent, times ...time.Time) bool {
	since := slices.MaxFunc(times, time.Time.Compare)
	return slices.ContainsFunc(agents, func(a *agent) bool { return r.tenant(a).freed.After(since) })
}

// eachUnfinished calls free for each version that has no folder yet, until that reports success. It leaves out the working version unless asked.
func (t *target) eachUnfinished(working bool, free func(out string) bool) bool {
	all, err := t.versions.list()
	if cmp.Or(err, t.versions.checkLock(), t.versions.checkOwner(all)) != nil {
		return false
	}
	return slices.ContainsFunc(all, func(v version) bool {
		return (working || v != t.working) && gone(t.versions.path(v)) && free(t.versions.path(v))
	})
}

// dropOldest removes the version that has been out of use for longest, of those that any sharer may lose.
func (a *agent) dropOldest(ctx context.Context, s *shortage, sharers []*agent) bool {
	var all []kept
	for _, from := range sharers {
		from.fromShelf(func(owner *target, _ shelfState) bool {
			all = append(all, owner.mayLose(ctx)...)
			return true
		})
	}
	if !a.couldFit(s.least, all, sharers) {
		return false
	}
	slices.SortStableFunc(all, func(x, y kept) int {
		if x.dear == y.dear {
			return x.left.Compare(y.left)
		} else if x.dear {
			return 1
		}
		return -1
	})
	return slices.ContainsFunc(all, func(k kept) bool {
		return k.fromShelf(func(owner *target, _ shelfState) bool {
			if !slices.ContainsFunc(owner.mayLose(ctx), func(still kept) bool { return still.version == k.version }) { // a job has come in between
				return false
			}
			err := owner.discard(ctx, k.version)
			if err == nil {
				owner.Log.Warn("removed an old version to make room", "version", k.version)
				owner.offerKept()
			} else if errors.Is(err, errHeld) {
				s.held = append(s.held, k)
			}
			return err == nil
		})
	})
}

// mayLose lists the versions that can go for room, oldest first. Under a count alone, that is only what the count does not keep.
func (t *target) mayLose(ctx context.Context) (list []kept) {
	count := t.Keep.Count
	if t.Keep.Age > 0 {
		count = 0
	}
	all, _ := t.versions.surplus(ctx, count, t.working, t.inherited)
	uses := t.versions.uses(all)
	for _, v := range slices.Backward(byLastUse(all, uses)) {
		list = append(list, kept{t.agent, v, v.data == t.working.data && !t.inherited, uses[v].Left})
	}
	return list
}

// couldFit reports false if a need would not be met even without some versions and the sharers' unfinished copies, so that they would go for nothing.
// It errs towards true: a version's records count too, and so does a file that shares only some of its blocks.
func (a *agent) couldFit(need disk.Space, losable []kept, sharers []*agent) bool {
	free := a.versions.free()
	room := gain{free, map[uint64]uint64{}}
	for _, k := range losable {
		if path := k.versions.path(k.version); !need.Fits(room.Space) {
			room.add(path, k.versions.path(k.versions.current()))
			room.add(state.Dir(path), "")
		}
	}
	for _, other := range sharers[1:] {
		other.fromShelf(func(owner *target, job shelfState) bool {
			if !need.Fits(room.Space) && owner.isJammed(job, free) {
				room.add(state.StagePath(owner.versions.path(owner.working)), owner.versions.path(owner.versions.current()))
			}
			return true
		})
	}
	return need.Fits(room.Space)
}

// awaitRelief reports whether anything happened, before ctx ended, that may let makeRoom succeed where it has failed.
func (a *agent) awaitRelief(ctx context.Context, s *shortage) bool {
	for backoff.Sleep(ctx, min(a.Every, checkWhileServing)) == nil {
		for other, is := range a.Room.neighbours(a) {
			if is.done.After(s.failed) && !is.busy || is.freed.After(s.failed) || s.passed[other] && !is.busy {
				return true
			}
		}
		if slices.ContainsFunc(s.held, func(k kept) bool { return !k.inUse(k.version) }) {
			return true
		}
	}
	return false
}

// heldNames lists the held versions for the operator. Those of datasets other than a's come as paths.
func (s *shortage) heldNames(a *agent) string {
	var names []string
	for _, k := range s.held {
		if k.agent == a {
			names = append(names, a.versions.nameOf(k.version))
		} else {
			names = append(names, k.versions.path(k.version))
		}
	}
	return strings.Join(names, ", ")
}

// watchRoom looks at the disk while one of the operator's commands runs, since a command that fills it may clean up as it fails.
// The function that it returns ends the watch, and reports whether the disk was full. It is told whether the command has said so.
func (s *versions) watchRoom(ctx context.Context) (wasFull func(said bool) bool) {
	const fastest = 4 << 30 // bytes a second that a command may write
	place := s.place()
	least, size := disk.FreeSpace(place)
	look := func() {
		free, _ := disk.FreeSpace(place)
		least = least.Less(least.Less(free))
	}
	stop := background(ctx, func(ctx context.Context) {
		for backoff.Sleep(ctx, time.Duration(max(min(least.Bytes/(fastest/1000), least.Inodes/100, 1000), 5))*time.Millisecond) == nil {
			look()
		}
	})
	return func(said bool) bool {
		stop()
		look()
		low := disk.Space{Bytes: 1 << 20, Inodes: 2}
		if said { // a reservation that is refused takes no room. But the words may be about another disk
			low = disk.Space{Bytes: max(128<<20, size.Bytes/10), Inodes: 1000}
		}
		return !low.Fits(least)
	}
}
