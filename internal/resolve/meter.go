package resolve

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/source"
	"mete/internal/throttle"
)

// A seal is read before its job begins, and may be read again while that runs. This file puts those reads in their job's count.

// A Meter joins the looks of one process to the node that it is running, if any. A nil one joins nothing.
type Meter struct {
	// Bytes counts what looks have read from the vault, checks included. The node resets it when it reports them.
	Bytes atomic.Int64
	// Download is the limit that all reads from the vault keep to.
	Download *throttle.Throttle

	mu        sync.Mutex
	node      Account
	job       *job.Job // that node runs
	unwritten int64    // chunks that the disk would not take as pending reads

}

// An Account is the count of reads that a running job keeps.
type Account interface {
	// Charge adds chunks to the count, unless that would pass a ceiling other than 0.
	Charge(chunks, ceiling int64) bool
	// Sync makes the count durable.
	Sync() error
	// Complete reports whether the job is done.
	Complete() bool
}

// Follow has a node count the reads of a seal, the pending ones first, until stop is called.
func (r Resolved) Follow(n Account) (stop func()) {
	m := r.Meter
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if owed := r.pending.count(); owed > 0 {
		n.Charge(max(owed-r.Reads, 0), 0)
		if n.Sync() == nil { // the store has the count now
			r.pending.refund(int(owed))
		}
	}
	n.Charge(m.unwritten, 0)
	m.node, m.job, m.unwritten = n, r.Job, 0
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.node, m.job = nil, nil
	}
}

// A payment is for one reading of a part of the seal.
type payment struct {
	sealReader
	part string
	// check says that this version of a small part has been read before, and is read again only to see whether its ETag hides a change.
	// An unfinished job counts that. Between jobs nothing does: any ceiling on those checks would either be passed, or hide a new seal.
	check      bool
	free       int // chunks that are in no count
	refundable int // chunks that are pending, and so can be refunded
}

// billed reports whether the part lies in the vault.
func (p *payment) billed() bool {
	return p.terms.Manifests.sealIsBilled() || strings.HasPrefix(p.part, markerPart) || p.part == documentPart
}

// charge counts a read, durably, before it is made.
func (p *payment) charge(chunks int) error {
	if !p.billed() {
		return nil
	}
	var spent int64
	underWay := false
	if p.check || p.terms.MaxReads > 0 {
		spent, underWay = p.unfinished()
	}
	if p.check && !underWay {
		p.free += chunks
		return nil
	}
	m, most := p.terms.Meter, p.terms.MaxReads
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.node; n != nil && most > 0 && !n.Complete() && p.isFor(m.job) {
		if !n.Charge(int64(chunks), most) {
			return p.refusal()
		}
		return p.uncounted(n.Sync())
	}
	if most > 0 && spent+p.pending.count()+int64(chunks) > most {
		return p.refusal()
	}
	err := p.pending.charge(chunks)
	if err == nil {
		p.refundable += chunks
	} else if most == 0 && p.pending.chargeUnnamed(chunks) != nil {
		m.unwritten += int64(chunks)
	}
	return p.uncounted(err)
}

// isFor reports whether the seal lies beside a job's data.
func (p *payment) isFor(j *job.Job) bool {
	return depot.MayBeSameRelease(j, p.listed, p.terms.Selection.ID(), false)
}

// uncounted takes the disk's error. Only a ceiling needs a durable count; without one the job may yet make room.
func (p *payment) uncounted(err error) error {
	if err == nil || p.terms.MaxReads == 0 {
		return nil
	}
	return fmt.Errorf("%w, as --max-reads needs: %w", source.ErrUncounted, err)
}

func (p *payment) refusal() error {
	return fmt.Errorf("the seal's %s would take this peer past its %d reads; %w", p.part, p.terms.MaxReads, source.ErrCeiling)
}

// unfinished returns what an unfinished job on the same data has read, if there is one. Any other job's reads are of another billing period.
func (p *payment) unfinished() (reads int64, ok bool) {
	out := p.lastOut()
	past, err := depot.ReadPast(out)
	if err != nil || !p.isFor(past.Job) || depot.NightOf(out, past.Job, past.Finished).Over {
		return 0, false
	}
	return past.Reads, true
}

func (s sealReader) lastOut() string {
	if s.terms.LastOut != nil {
		return s.terms.LastOut()
	}
	return s.out
}

// refund takes back what it can. In a store the count stays too high, which is the safe side.
func (p *payment) refund(chunks int) {
	p.free = max(p.free-chunks, 0)
	if chunks = min(chunks, p.refundable); chunks > 0 {
		p.refundable -= chunks
		p.pending.refund(chunks)
	}
}
