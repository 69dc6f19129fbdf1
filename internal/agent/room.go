package agent

// This file orders the syncs that share a disk. It goes by estimates, so it never fails one. See makeroom.go for a disk that is full.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/state"
	"mete/internal/store"
)

// A Room shares the free blocks and inodes of each disk among the agents of one process.
//
// A sync begins only when the disk has room for all of it, beside all that the running syncs still need. Until then it waits
// and takes nothing. Otherwise two syncs could each take half of the room that one needs, and neither would finish.
// Every node lets them go in the order in which their releases were published, so that each fleet has its members.
// A sync that saves nothing for a while loses its turn. That also ends the wait of nodes that have chosen different orders.
type Room struct {
	Agents int // how many share it; a lone agent needs no account

	mu      sync.Mutex
	tenants map[*agent]tenant
	freeing sync.Map // by device, the *sync.Mutex that is held to free room
}

// A tenant is what a Room knows of one agent.
type tenant struct {
	dataset string
	device  uint64
	size    disk.Space // of its last job; zero if it has had none
	claim   claim      // zero unless a sync of its needs room
	// busy says that its job is inheriting or switching, so that no other may take from its shelf.
	busy bool
	// node is its running one, if any. That may have the files of the version at base open, to make deltas, and so holds their room if baseDeleted.
	node        *node.Node
	base        string
	baseDeleted bool

	done  time.Time // when its last copy was published
	freed time.Time // when it last gave back room
}

// A claim is the room that one sync needs.
type claim struct {
	dataset   string
	published int64 // in Unix nanoseconds, by the vault's clock
	out       string
	total     disk.Space // the whole copy's
	need      disk.Space // at most, when the claim was made
	turn      claimTurn
	moved     time.Time // when the sync last began, or saved anything
}

type claimTurn int

const (
	waitsForTurn claimTurn = iota
	hasTurn
	lostTurn  // it runs, but had stalled, and another sync has been given its room
	owesAWait // it must stop and wait, as it has saved something since, or another lacks what it has reserved
)

// stallsAfter is how long a sync that saves nothing keeps the room that it has yet to take.
const stallsAfter = 30 * time.Second

func (c claim) made() bool { return c.out != "" }

func (c claim) before(other claim) bool {
	return cmp.Or(cmp.Compare(c.published, other.published), cmp.Compare(c.dataset, other.dataset), cmp.Compare(c.out, other.out)) < 0
}

// remaining is the room that the sync has yet to take. It visits each file of the unfinished copy.
func (c claim) remaining() disk.Space {
	left := c.total.Less(disk.Measure(state.StagePath(c.out), disk.Allocated))
	return left.Less(left.Less(c.need))
}

func (r *Room) enter(a *agent) {
	device := a.versions.device()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tenants == nil {
		r.tenants = map[*agent]tenant{}
	}
	r.tenants[a] = tenant{device: device}
}

// update changes what the Room knows of an agent, unless that has left.
func (r *Room) update(a *agent, change func(*tenant)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t, present := r.tenants[a]; present {
		change(&t)
		r.tenants[a] = t
	}
}

func (r *Room) tenant(a *agent) tenant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tenants[a]
}

// leave waits for any other agent that is taking from a's shelf.
func (r *Room) leave(a *agent) {
	a.closeShelf()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.tenants, a)
}

// release ends an agent's claim.
func (r *Room) release(a *agent) { r.update(a, func(t *tenant) { t.claim = claim{} }) }

// moved notes that an agent's sync is getting somewhere.
func (r *Room) moved(a *agent) {
	r.update(a, func(t *tenant) {
		if t.claim.moved = time.Now(); t.claim.turn == lostTurn {
			t.claim.turn = owesAWait
		}
	})
}

// errLostTurn ends a try that has come back to life while another sync has its room. The next begins at once, and waits.
var errLostTurn = errors.New("another dataset has been given this sync's room")

func (r *Room) checkTurn(a *agent) error {
	if r.tenant(a).claim.turn != owesAWait {
		return nil
	} else if r.anyClaim(a) {
		return errLostTurn
	}
	r.update(a, func(t *tenant) { t.claim.turn = hasTurn })
	return nil
}

// evictStalled has each sync on a's disk stop if it has stalled, so that the blocks which it has only reserved can be freed.
func (r *Room) evictStalled(a *agent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for neighbour, other := range r.neighboursLocked(a) {
		if other.claim.turn == lostTurn || other.hasStalled() {
			other.claim.turn = owesAWait
			r.tenants[neighbour] = other
		}
	}
}

func (t tenant) hasStalled() bool {
	return t.claim.turn == hasTurn && !t.busy && time.Since(t.claim.moved) >= stallsAfter
}

// done notes that an agent's copy is published, and so needs no more room.
func (r *Room) done(a *agent) {
	r.update(a, func(t *tenant) { t.claim, t.done = claim{}, time.Now() })
}

// start is the runner.Start of an attempt. It tells the Room of each node.
func (t *target) start(cfg node.Config) (*node.Node, func(), error) {
	n, stopped, err := t.Start(cfg)
	if err != nil {
		return n, stopped, err
	}
	t.readBefore = n.Status().Reads - cfg.Reads
	t.Room.update(t.agent, func(self *tenant) { self.node, self.base = n, cfg.Base })
	return n, func() {
		t.Room.update(t.agent, func(self *tenant) { self.node, self.base, self.baseDeleted = nil, "", false })
		stopped()
	}, nil
}

// gaveUp notes that an agent has given up the room of something, which may be the version at a path.
func (r *Room) gaveUp(a *agent, path string) {
	r.update(a, func(t *tenant) {
		t.freed, t.baseDeleted = time.Now(), t.baseDeleted || t.node != nil && path == t.base
	})
}

// closeDeleted has the nodes on a's disk close the deleted files that they may have open, and reports whether any had to.
func (r *Room) closeDeleted(a *agent) (closed bool) {
	for _, sharer := range r.sharers(a) {
		var n *node.Node
		r.update(sharer, func(t *tenant) {
			if t.baseDeleted {
				n, t.baseDeleted = t.node, false
			}
		})
		if n != nil {
			n.CloseBases()
			closed = true
		}
	}
	return closed
}

// sharers returns all the agents on a's disk, with a first.
func (r *Room) sharers(a *agent) []*agent {
	return slices.AppendSeq([]*agent{a}, maps.Keys(r.neighbours(a)))
}

// siblings returns the links to the versions in use of all the other agents, on any disk.
func (r *Room) siblings(a *agent) (links []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other := range r.tenants {
		if other != a {
			links = append(links, other.versions.link())
		}
	}
	return links
}

// neighbours returns the other agents on a's disk.
func (r *Room) neighbours(a *agent) map[*agent]tenant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.neighboursLocked(a)
}

func (r *Room) neighboursLocked(a *agent) map[*agent]tenant {
	others := map[*agent]tenant{}
	for other, t := range r.tenants {
		if other != a && t.device == r.tenants[a].device {
			others[other] = t
		}
	}
	return others
}

// anyClaim reports whether another sync on a's disk needs room.
func (r *Room) anyClaim(a *agent) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.neighbours(a))), func(t tenant) bool { return t.claim.made() })
}

// grant lets a's sync begin on a disk with so much free, or else returns the datasets that it waits for. A sync that does not fit
// even by itself is tried when no other is running, since its need is only an upper bound. One that has all its blocks counts too, as it will soon prune.
func (r *Room) grant(a *agent, free disk.Space) (ahead []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	self, all := r.tenants[a], r.tenants[a].claim.need
	var running []tenant
	var stalled []*agent
	fits := all.Fits(free)
	for neighbour, other := range r.neighboursLocked(a) {
		c, otherFits := other.claim, other.claim.need.Fits(free)
		switch {
		case !c.made():
			if other.busy { // it may be about to prune
				ahead = append(ahead, other.dataset)
			}
		case other.hasStalled():
			stalled = append(stalled, neighbour)
		case c.turn == hasTurn:
			running = append(running, other)
		case c.turn == waitsForTurn && (otherFits && !fits || fits == otherFits && c.before(self.claim)):
			all, ahead = all.Plus(c.need), append(ahead, c.dataset)
		}
	}
	for _, other := range running {
		all = all.Plus(other.claim.need)
	}
	for i := 0; i < len(running) && !all.Fits(free); i++ {
		c, pledged := running[i].claim, disk.Space{}
		if n := running[i].node; n != nil {
			pledged.Bytes = n.PledgedRoom()
		}
		all, ahead = all.Less(c.need.Less(c.remaining().Less(pledged))), append(ahead, c.dataset)
	}
	if !all.Fits(free) && ahead != nil {
		slices.Sort(ahead)
		return ahead
	}
	for _, neighbour := range stalled {
		if other := r.tenants[neighbour]; all.Plus(other.claim.need).Fits(free) {
			all = all.Plus(other.claim.need)
		} else {
			other.claim.turn = lostTurn
			r.tenants[neighbour] = other
		}
	}
	self.claim.turn, self.claim.moved = hasTurn, time.Now()
	r.tenants[a] = self
	return nil
}

const (
	roomPoll = 200 * time.Millisecond
	// longestGathering is how long a sync on a tight disk waits to hear whether other datasets have an earlier release to sync.
	longestGathering = 10 * time.Second
)

// awaitRoom returns when the working version may take its room, or ctx has ended. model is the version that it may share files with.
func (t *target) awaitRoom(ctx context.Context, model version) error {
	total := store.RoomFor(t.job.Files, t.policy.Holes, func(int) bool { return true })
	name, device := cmp.Or(t.host.Name(), t.versions.dir), t.versions.device()
	t.Room.update(t.agent, func(self *tenant) {
		self.dataset, self.device, self.size = name, device, total
	})
	if t.Room.Agents < 2 || !gone(t.versions.path(t.working)) {
		t.Room.release(t.agent)
		return nil
	}
	c := claim{dataset: name, published: t.release.published(), out: t.versions.path(t.working), total: total, need: total}
	if last, _, _, err := depot.Stored(t.versions.path(model)); err == nil && t.mayLink(model, t.working) {
		find := dataset.NewIndex(last.Files).Finder()
		c.need = store.RoomFor(t.job.Files, t.policy.Holes, func(file int) bool {
			at, had := find(t.job.Files.At(file).Name)
			return !had || !last.Files.At(at).Same(t.job.Files.At(file))
		})
	}
	bound := c
	c.need = bound.remaining()
	var goesOn bool // room has been made for it, which no other sync may take
	t.Room.update(t.agent, func(self *tenant) {
		if goesOn = self.claim.turn == hasTurn && self.claim.out == c.out; goesOn {
			c.turn, c.moved = hasTurn, time.Now()
		}
		self.claim = c
	})
	if goesOn {
		return nil
	}
	t.openShelf(jobStopped)
	defer t.closeShelf()
	t.gatherClaims(ctx, c)
	if !c.need.Fits(t.versions.free()) {
		t.dropNeighboursTwins()
	}
	for said := false; ; said = true {
		began := time.Now()
		ahead := t.askTurn(bound)
		if ahead == nil || !said && t.dropNeighboursTwins() && t.askTurn(bound) == nil {
			return nil
		} else if !said {
			why := fmt.Sprintf("this sync needs up to %s and %d inodes, and the disk has no room for that until these datasets are done: %s",
				humanize.Bytes(uint64(c.need.Bytes)), c.need.Inodes, strings.Join(ahead, ", "))
			t.Status.SetWaiting(why)
			t.Report(event.Event{Event: event.Waiting, Reason: why})
		}
		if err := backoff.Sleep(ctx, max(roomPoll, 20*time.Since(began))); err != nil {
			return err
		}
	}
}

// askTurn measures the sync's need anew, since another may have taken the blocks that it had reserved, and calls grant.
func (t *target) askTurn(bound claim) (ahead []string) {
	if !t.Room.tenant(t.agent).claim.need.Fits(t.versions.free()) {
		t.Room.closeDeleted(t.agent)
	}
	free := t.versions.free() // first, so that no block counts as both free and reserved
	need := bound.remaining()
	t.Room.update(t.agent, func(self *tenant) { self.claim.need = need })
	return t.Room.grant(t.agent, free)
}

// gatherClaims has the other agents on a tight disk look at their vaults, and waits until each has made its claim or needs none.
// So this node begins no release before one that was published earlier, which other nodes may have begun.
func (t *target) gatherClaims(ctx context.Context, c claim) {
	ctx, cancel := context.WithTimeout(ctx, longestGathering)
	defer cancel()
	others, all := t.Room.neighbours(t.agent), c.need
	for _, other := range others {
		all = all.Plus(cmp.Or(other.size, c.total))
	}
	if all.Fits(t.versions.free()) {
		return
	}
	for other, was := range others {
		if was.size != (disk.Space{}) && !was.claim.made() {
			other.freshness.ask()
		}
	}
	for other := range others {
		for !other.stalled.Load() && !other.freshness.upToDate() && !t.Room.tenant(other).claim.made() && backoff.Sleep(ctx, roomPoll/4) == nil {
		}
	}
}

// published is a time that every node sees alike, and that is usually when the release was published.
func (s *observation) published() int64 {
	if s.named.Name != "" {
		return max(s.named.move*int64(time.Millisecond), s.named.Time.UnixNano())
	}
	latest := max(s.listing.SealFile.ModTime, s.listing.Marker.ModTime)
	for i := range s.listing.Files.Len() {
		latest = max(latest, s.listing.Files.At(i).ModTime)
	}
	return latest
}

// place returns the folder of the versions, or the one that it will be made in.
func (s *versions) place() string {
	s.mu.Lock()
	folder := s.pin.Target
	if s.mu.Unlock(); gone(folder) {
		return filepath.Dir(folder)
	}
	return folder
}

// free returns the free room of the versions' disk.
func (s *versions) free() disk.Space {
	free, _ := disk.FreeSpace(s.place())
	return free
}

// freeUnder reports whether less than one nth of the disk's blocks or of its inodes is free.
func (s *versions) freeUnder(nth int64) bool {
	free, size := disk.FreeSpace(s.place())
	return !disk.Space{Bytes: size.Bytes / nth, Inodes: size.Inodes / nth}.Fits(free)
}

func (s *versions) device() uint64 {
	var info unix.Stat_t
	_ = unix.Stat(s.place(), &info) // a disk that is away is device 0
	return uint64(info.Dev)
}
