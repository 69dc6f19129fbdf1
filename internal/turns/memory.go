package turns

import (
	"context"
	"time"
)

// A turn costs memory and open files as well as bandwidth. So a dataset also waits while the syncs that are at work fill a budget.
// A sync that waits for its vault, its peers or room on the disk is not at work, so nodes that have chosen different orders cannot deadlock.

const (
	// A sync takes about so much more while it is at work than once it is done; see journal/process-limits.md.
	syncMemory, fileMemory = 3 << 20, 400
	// workingMemory is the budget. A dataset that other nodes are waiting for has hurriedMemory instead.
	workingMemory, hurriedMemory = 32 << 20, 64 << 20
	// A sync may be at work for hours, or on a disk that hangs. So when all that fill the budget began overdraftGap ago, one more begins.
	overdraftGap = time.Minute
	// mostChores is how many datasets may do idle work at once. They share one pace on the disk, so more would end no sooner.
	mostChores = 2
)

// A Size is that of a version.
type Size struct {
	Bytes int64
	Files int
}

func (s Size) memory() int64 { return syncMemory + fileMemory*int64(s.Files) }

// FollowDisk tells the queue which disk the dataset is on, and how to find out whether its sync is working there, as it does before and after it fetches.
// busy is called from other goroutines, and with no lock held.
func (p *Place) FollowDisk(device uint64, busy func() bool) {
	p.locked(func() { p.device, p.diskBusy = device, busy })
}

// readDisks finds out which syncs are at work. It follows readMeters.
func (q *Queue) readDisks() {
	q.mu.Lock()
	asked := map[*Place]func() bool{}
	for _, p := range q.places {
		asked[p] = p.diskBusy
	}
	q.mu.Unlock()
	for p, diskBusy := range asked {
		busy := diskBusy != nil && diskBusy()
		p.locked(func() {
			r := p.sync
			p.atWork = busy || r != nil && (r.left > 0 || r.meter == nil) && time.Since(r.moved) < stall
		})
	}
}

// hasMemory reports whether the syncs that p must give way to leave some of the budget, or are all too slow to wait for. As on the link, those
// of a lower priority do not count, and nor do those beside which p is too small to matter. No sync counts for more than half, and nor
// does any other disk, so none alone holds up another.
func (q *Queue) hasMemory(p *Place) bool {
	held, budget, youngest := int64(0), int64(workingMemory), overdraftGap
	if p.hurried {
		budget = hurriedMemory
	}
	byDisk := map[uint64]int64{}
	for _, other := range q.places {
		if other != p && other.atWork && other.priority >= p.priority && other.memory/dwarfs <= p.wants.memory() {
			byDisk[other.device] += min(other.memory, budget/2)
			youngest = min(youngest, time.Since(other.began))
		}
	}
	for device, memory := range byDisk {
		if device != p.device {
			memory = min(memory, budget/2)
		}
		held += memory
	}
	return held < budget || youngest == overdraftGap
}

// Chore does some idle work that takes memory, once few enough other datasets are doing any. It returns that work's error, or ctx's.
func (p *Place) Chore(ctx context.Context, work func() error) error {
	if p == nil {
		return work()
	}
	select {
	case p.queue.chores <- struct{}{}:
		defer func() { <-p.queue.chores }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
