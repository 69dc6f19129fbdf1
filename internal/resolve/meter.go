package resolve

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/source"
)

// A seal is read before its job begins, and may be read again while that runs. This file puts those reads in their night's count.

// A Meter joins the looks of one process to the node that it is running, if any. A nil one joins nothing.
type Meter struct {
	mu        sync.Mutex
	node      Account
	job       *job.Job // that node runs
	unwritten int64    // chunks that the disk would not take on a tab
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

// Follow has a node count the reads of a seal, those on its tabs first, until stop is called.
func (r Resolved) Follow(n Account) (stop func()) {
	m := r.Meter
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	onTab, checks := r.tab.count(), r.checks.count()
	if owed := onTab + checks; owed > 0 {
		n.Charge(max(owed-r.Reads, 0), 0)
		if n.Sync() == nil { // the store has the count now
			r.tab.refund(int(onTab))
			r.checks.refund(int(checks))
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

// errCannotCheck refuses a check, and with it the look: done would be a guess.
var errCannotCheck = errors.New("it cannot tell whether the seal is new without reading that again, and the last copy stays as it is")

// firstWait is what part of its ceiling a peer that has had no night yet may spend on waiting for a seal: a tenth.
const firstWait = 10

// A payment is for one reading of a part of the seal.
type payment struct {
	sealReader
	part   string
	afresh bool // other bytes may have its version
	again  bool // this version of it has been read before
	inVain bool // and is read again only in the hope of another: by a SealWatch, or by a look after one that found it unfit
	chunks int  // that have been paid for
	onTab  int  // and those of them that can be refunded there

	// These are as they stood before it.
	judged bool
	spent  int64 // by the job whose night it belongs to
	check  bool  // it is the last job's, as that is done or of other data, and this is nothing new. The tab is then that of its checks
	waits  bool  // it only waits for a seal, and so is a check if there is a last job
}

// charge counts a read, durably, before it is made.
func (p *payment) charge(chunks int) error {
	m, most := p.terms.Meter, p.terms.MaxReads
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.judge(); p.check && most > 0 && p.reserve != nil {
		*p.reserve = cmp.Or(*p.reserve, max(most-p.spent-p.tab.count(), 0)/2)
		most -= *p.reserve
	} else if p.waits && !p.check {
		most = (most + firstWait - 1) / firstWait
	} else if p.check && !p.waits && m.node == nil && !p.terms.TrustMtime && (p.afresh || p.part != "trailer") {
		p.spent = 0 // a run can't say done without this check, and it may be the next night's first read
	}
	if n := m.node; n != nil && (p.waits || depot.SameData(p.listed, m.job.Files) && (p.check || most > 0 && !n.Complete())) {
		if !n.Charge(int64(chunks), most) {
			return p.refusal()
		}
		p.chunks += chunks
		return p.uncounted(n.Sync())
	}
	if most > 0 && p.spent+p.tab.count()+int64(chunks) > most {
		return p.refusal()
	}
	err := p.tab.charge(chunks)
	if p.chunks += chunks; err == nil {
		p.onTab += chunks
	} else if most == 0 {
		m.unwritten += int64(chunks)
	}
	return p.uncounted(err)
}

// uncounted takes the disk's error. Only a ceiling needs a durable count; without one the job may yet make room.
func (p *payment) uncounted(err error) error {
	if err == nil || p.terms.MaxReads == 0 {
		return nil
	}
	return fmt.Errorf("%w, as --max-reads needs: %w", source.ErrUncounted, err)
}

func (p *payment) refusal() error {
	past := fmt.Sprintf("the seal's %s would take this peer past its %d reads", p.part, p.terms.MaxReads)
	if !p.check && !p.waits {
		return fmt.Errorf("%s; %w", past, source.ErrCeiling)
	}
	if !p.check {
		past = fmt.Sprintf("the wait for a seal has had its tenth of this peer's %d reads", p.terms.MaxReads)
	} else if p.reserve != nil {
		past = fmt.Sprintf("checks of the seal have had their half of what was left of this peer's %d reads", p.terms.MaxReads)
	}
	orElse := ""
	if !p.terms.TrustMtime && !p.waits {
		orElse = ", or add --trust-mtime if every change gets a new mtime"
	}
	return fmt.Errorf("%s, so %w; %w%s", past, errCannotCheck, source.ErrCeiling, orElse)
}

// judge finds out whose night the read belongs to.
func (p *payment) judge() {
	if p.judged {
		return
	}
	p.judged = true
	out := p.out
	if p.terms.LastOut != nil {
		out = p.terms.LastOut()
	}
	var last depot.Night
	past, err := depot.ReadPast(out)
	if err == nil {
		last = depot.NightOf(out, past.Job, past.Finished)
	}
	same := err == nil && depot.SameData(p.listed, past.Job.Files)
	switch {
	case same && !last.Over:
		p.spent = past.Reads
	case p.tab.count() > 0:
		p.check, p.waits = p.inVain && err == nil, p.inVain
	default:
		p.check = same && p.again && last.Seed == p.terms.Seed && last.Roster == cmp.Or(p.terms.Roster, last.Roster)
	}
	if p.check {
		p.tab, p.spent = checksOf(p.out, last.Job), past.Reads
	}
}

// refund takes back what it can. In a store the count stays too high, which is the safe side.
func (p *payment) refund(chunks int) {
	p.chunks -= chunks
	if chunks = min(chunks, p.onTab); chunks > 0 {
		p.onTab -= chunks
		p.tab.refund(chunks)
	}
}
