package agent

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/recipe/exchange"
	"mete/internal/state"
)

// A Room shares the free space of each disk among the agents of one process.
//
// A sync begins only when the disk has room for all of it, beside all that the running syncs still need. Until then it waits
// and takes nothing. Otherwise two syncs could each take half of the room that one needs, and neither would finish.
// Every node lets them go in the order in which their releases were published, so that each fleet has its members.
type Room struct {
	Agents int // how many share it; a lone agent needs no account

	mu      sync.Mutex
	tenants map[*agent]tenant
}

// A tenant is what a Room knows of one agent.
type tenant struct {
	dataset string
	device  uint64
	size    int64 // of its last job; 0 if it has had none
	claim   claim // zero unless a sync of its needs room
	// freeing is when the room of the versions that it has just pruned will be free. Its job may have their files open until then, to make deltas.
	freeing time.Time
}

// A claim is the room that one sync needs.
type claim struct {
	dataset   string
	published int64 // in Unix nanoseconds, by the vault's clock
	out       string
	total     int64 // the whole copy's
	need      int64 // at most, when the claim was made
	granted   bool
}

func (c claim) before(other claim) bool {
	return cmp.Or(cmp.Compare(c.published, other.published), cmp.Compare(c.dataset, other.dataset), cmp.Compare(c.out, other.out)) < 0
}

// remaining is the room that the sync has yet to take. It visits each file of the unfinished copy.
func (c claim) remaining() int64 {
	left := c.total
	_ = filepath.WalkDir(state.StagePath(c.out), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				left -= info.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
		return nil // what cannot be seen counts as needed
	})
	return max(min(left, c.need), 0)
}

// update changes what the Room knows of an agent.
func (r *Room) update(a *agent, change func(*tenant)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tenants == nil {
		r.tenants = map[*agent]tenant{}
	}
	t := r.tenants[a]
	change(&t)
	r.tenants[a] = t
}

func (r *Room) leave(a *agent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.tenants, a)
}

// release ends an agent's claim.
func (r *Room) release(a *agent) { r.update(a, func(t *tenant) { t.claim = claim{} }) }

// pruned notes that an agent's job has just pruned.
func (r *Room) pruned(a *agent) {
	r.update(a, func(t *tenant) { t.freeing = time.Now().Add(exchange.RetiredFor + time.Second) })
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
	return slices.ContainsFunc(slices.Collect(maps.Values(r.neighbours(a))), func(t tenant) bool { return t.claim.need > 0 })
}

// grant lets a's sync begin, or else returns the datasets that it waits for. A sync that does not fit even by itself
// is tried when no other is running or would fit, since its need is only an upper bound.
func (r *Room) grant(a *agent) (ahead []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	self := r.tenants[a]
	free, size := a.versions.space()
	var running []claim
	left, fits := free-self.claim.need, self.claim.need <= free
	for _, other := range r.neighboursLocked(a) {
		c, otherFits := other.claim, other.claim.need <= free
		if c.granted {
			running = append(running, c)
		} else if c.need == 0 && time.Now().Before(other.freeing) {
			ahead = append(ahead, other.dataset)
			continue
		} else if c.need == 0 || fits && !otherFits || fits == otherFits && self.claim.before(c) {
			continue
		}
		left, ahead = left-c.need, append(ahead, c.dataset)
	}
	for i := 0; i < len(running) && left < 0; i++ {
		left += running[i].need - running[i].remaining()
	}
	if left < 0 && ahead != nil && size > 0 {
		return ahead
	}
	self.claim.granted = true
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
	total := roomFor(t.job.Files, func(*dataset.File) bool { return true })
	t.Room.update(t.agent, func(self *tenant) { self.dataset, self.device, self.size = t.host.Name(), t.versions.device(), total })
	if t.Room.Agents < 2 || !gone(t.versions.path(t.working)) {
		return nil
	}
	c := claim{dataset: t.host.Name(), published: t.release.published(), out: t.versions.path(t.working), total: total, need: total}
	if last, _, _, err := depot.Stored(t.versions.path(model)); err == nil && t.mayLink(model, t.working) {
		find := dataset.NewIndex(last.Files).Finder()
		c.need = roomFor(t.job.Files, func(f *dataset.File) bool {
			at, had := find(f.Name)
			return !had || !last.Files[at].Same(*f)
		})
	}
	if c.need = c.remaining(); c.need == 0 {
		return nil
	}
	t.Room.update(t.agent, func(self *tenant) { self.claim = c })
	t.gatherClaims(ctx, c)
	if free, _ := t.versions.space(); c.need > free {
		t.dropNeighboursTwins()
	}
	for said := false; ; said = true {
		began := time.Now()
		ahead := t.Room.grant(t.agent)
		if ahead == nil {
			return nil
		} else if !said && t.dropNeighboursTwins() && t.Room.grant(t.agent) == nil {
			return nil
		} else if !said {
			why := fmt.Sprintf("this sync needs up to %s, and the disk has no room for that until these datasets are done: %s", humanize.Bytes(uint64(c.need)), strings.Join(ahead, ", "))
			t.Status.SetWaiting(why)
			t.Report(event.Event{Event: event.Waiting, Reason: why})
		}
		if err := backoff.Sleep(ctx, max(roomPoll, 20*time.Since(began))); err != nil {
			return err
		}
	}
}

// gatherClaims has the other agents on a tight disk look at their vaults, and waits until each has made its claim or needs none.
// So this node begins no release before one that was published earlier, which other nodes may have begun.
func (t *target) gatherClaims(ctx context.Context, c claim) {
	ctx, cancel := context.WithTimeout(ctx, longestGathering)
	defer cancel()
	others, all := t.Room.neighbours(t.agent), c.need
	for _, other := range others {
		all += cmp.Or(other.size, c.total)
	}
	if free, size := t.versions.space(); all <= free || size == 0 {
		return
	}
	for other, was := range others {
		if was.size > 0 && was.claim.need == 0 {
			other.freshness.ask()
		}
	}
	for other := range others {
		for !other.stalled.Load() && !other.freshness.upToDate() && t.Room.neighbours(t.agent)[other].claim.need == 0 && backoff.Sleep(ctx, roomPoll/4) == nil {
		}
	}
}

// checkRoom fails a sync that has inherited what it can and still cannot fit, before it fills a disk that other datasets need.
func (t *target) checkRoom() error {
	var c claim
	if t.Room.update(t.agent, func(self *tenant) { c = self.claim }); !c.granted || len(t.Room.neighbours(t.agent)) == 0 {
		return nil
	} else if free, size := t.versions.space(); size > 0 && c.need > free && c.remaining() > free {
		return disk.Explain(fmt.Errorf("this sync needs %s more: %w", humanize.Bytes(uint64(c.remaining()-free)), syscall.ENOSPC))
	}
	return nil
}

// roomFor adds up the blocks that some of the files take.
func roomFor(files []dataset.File, counts func(*dataset.File) bool) (bytes int64) {
	for i := range files {
		if f := &files[i]; !f.Seal && counts(f) {
			bytes += (f.Size + disk.Block - 1) / disk.Block * disk.Block
		}
	}
	return bytes
}

// published is a time that every node sees alike, and that is usually when the release was published.
func (s *observation) published() int64 {
	if s.named.Name != "" {
		return max(s.named.move*int64(time.Millisecond), s.named.Time.UnixNano())
	}
	latest := max(s.listing.SealFile.ModTime, s.listing.Marker.ModTime)
	for i := range s.listing.Files {
		latest = max(latest, s.listing.Files[i].ModTime)
	}
	return latest
}

// place returns the folder of the versions, or the one that it will be made in.
func (s *versions) place() string {
	if gone(s.pin.Target) {
		return filepath.Dir(s.pin.Target)
	}
	return s.pin.Target
}

// space returns the free bytes and the size of the versions' disk. Both are 0 where the disk does not say.
func (s *versions) space() (free, size int64) {
	var volume unix.Statfs_t
	if unix.Statfs(s.place(), &volume) != nil {
		return 0, 0
	}
	return int64(volume.Bavail) * int64(volume.Bsize), int64(volume.Blocks) * int64(volume.Bsize)
}

func (s *versions) device() uint64 {
	var info unix.Stat_t
	_ = unix.Stat(s.place(), &info) // a disk that is away is device 0
	return uint64(info.Dev)
}
