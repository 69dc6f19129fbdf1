package agent

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"mete/internal/backoff"
)

// A health is what this process has found out about a finished version.
type health int

const (
	unread health = iota
	intact
	misshapen // an entry is missing, or has the wrong type or length
	rotten    // some bytes are wrong
)

func (h health) damaged() bool { return h >= misshapen }

// A verdict is a version's health, with what is needed to keep that up to date.
type verdict struct {
	health
	read time.Time // when a job or a scrub last finished with it
	// selection names the part of the dataset that a job of this process has left in it. It is nil if there has been no such job.
	selection *string
	sample    []entry // some of its entries, which are quick to look at

	repairs    int       // that have been begun
	nextRepair time.Time // none is begun before
	stopScrub  func()    // not nil while it is being scrubbed
}

// longestRepairGap caps the wait between repairs of one version, which doubles. Each costs a reading
// of the whole copy, and may cost reads of the vault, and some program may undo them all.
const longestRepairGap = day

// verdicts holds those of an agent's versions. Jobs, loans, the hook and the caretaker all report here.
type verdicts struct {
	mu   sync.Mutex
	each map[version]verdict
}

func (k *verdicts) of(v version) verdict {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.each[v]
}

func (k *verdicts) update(v version, change func(*verdict)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.each == nil {
		k.each = map[version]verdict{}
	}
	d := k.each[v]
	change(&d)
	k.each[v] = d
}

// keepOnly forgets the versions that have been pruned.
func (k *verdicts) keepOnly(list func() ([]version, error)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if all, err := list(); err == nil {
		maps.DeleteFunc(k.each, func(v version, _ verdict) bool { return !slices.Contains(all, v) })
	}
}

// condemn notes damage.
func (k *verdicts) condemn(v version, h health) {
	k.update(v, func(d *verdict) { d.health = max(d.health, h) })
}

// endScrub ends any scrub of a version, as when a job is about to check it, and to repair it if need be.
func (k *verdicts) endScrub(v version) {
	k.update(v, func(d *verdict) { d.endScrub() })
}

// vouch notes that a job has read a version back.
func (k *verdicts) vouch(v version, sample []entry, selection string) {
	k.update(v, func(d *verdict) {
		d.endScrub()
		d.health, d.read, d.sample, d.selection = intact, time.Now(), sample, &selection
	})
}

func (d *verdict) endScrub() {
	if d.stopScrub != nil {
		d.stopScrub()
		d.stopScrub = nil
	}
}

// beginScrub returns the context of a scrub, which ends when a job takes the version up.
func (k *verdicts) beginScrub(ctx context.Context, v version) context.Context {
	ctx, stop := context.WithCancel(ctx)
	k.update(v, func(d *verdict) { d.stopScrub = stop })
	return ctx
}

// beginRepair reports whether a version is damaged and due for a repair, and if so counts that repair.
func (k *verdicts) beginRepair(v version) (due bool) {
	k.update(v, func(d *verdict) {
		if due = d.damaged() && !time.Now().Before(d.nextRepair); due {
			d.putOffRepair()
		}
	})
	return due
}

func (d *verdict) putOffRepair() {
	d.nextRepair = time.Now().Add(backoff.Doubled(time.Second, longestRepairGap, d.repairs))
	d.repairs++
}
