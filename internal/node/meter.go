package node

import (
	"fmt"
	"sync"

	"mete/internal/source"
)

// A seal is read before its job begins, and may be read again while that runs. This file puts those reads in their night's count.

// A Meter joins the looks of one process to the node that it is running, if any. A nil one joins nothing.
type Meter struct {
	mu   sync.Mutex
	node *Node
}

// follow has a node count the reads of a seal, those on the tab first, until stop is called.
func (m *Meter) follow(n *Node) (stop func()) {
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if owed := n.cfg.tab.count(); owed > 0 {
		n.disk.depot.Charge(max(owed-n.cfg.Reads, 0), 0)
		if n.disk.sync() == nil {
			n.cfg.tab.refund(int(owed)) // the store has the count now
		}
	}
	m.node = n
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.node = nil
	}
}

// A payment is for one reading of a part of the seal.
type payment struct {
	sealReader
	part  string
	onTab int // chunks of it that can be refunded there

	// These are as they stood before it.
	judged   bool
	spent    int64 // by the night's job
	finished bool  // the last job is on this data, and done
	idle     bool  // that, or else nothing has been read for this data
}

// charge counts a read, durably, before it is made.
func (p *payment) charge(chunks int) error {
	m, most := p.terms.Meter, p.terms.MaxReads
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	refusal := fmt.Errorf("the seal's %s would take this peer past its %d reads; %w", p.part, most, source.ErrCeiling)
	if n := m.node; most > 0 && n != nil && sameData(p.listed, n.job.Files) && !n.Status().Complete {
		if !n.disk.depot.Charge(int64(chunks), most) {
			return refusal
		}
		return n.disk.sync()
	}
	if p.judge(); most > 0 && p.spent+p.tab.count()+int64(chunks) > most {
		return refusal
	}
	err := p.tab.charge(chunks)
	if err == nil {
		p.onTab += chunks
	}
	return err
}

// judge finds out whether a night is under way.
func (p *payment) judge() {
	if p.judged {
		return
	}
	out := p.out
	if p.terms.LastOut != nil {
		out = p.terms.LastOut()
	}
	p.judged, p.idle = true, p.tab.count() == 0
	if past, err := ReadPast(out); err == nil && sameData(p.listed, past.Job.Files) {
		p.finished = NightOf(out, past.Job, past.Finished).Over
		if p.idle = p.finished; !p.finished {
			p.spent = past.Reads
		}
	}
}

// refund takes back what it can. In a store the count stays too high, which is the safe side.
func (p *payment) refund(chunks int) {
	if chunks = min(chunks, p.onTab); chunks > 0 {
		p.onTab -= chunks
		p.tab.refund(chunks)
	}
}
