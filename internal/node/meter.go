package node

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/source"
)

// A seal is read before its job begins, and may be read again while that runs. --max-reads holds for the
// two together, for as long as the job is unfinished and the data the same. Other data starts a new count.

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

// charge counts a read of a part of the seal, durably, before it is made. onTab says that it can be refunded there.
func (s sealReader) charge(part string, chunks int) (onTab bool, err error) {
	m, most := s.terms.Meter, s.terms.MaxReads
	if m == nil {
		m = new(Meter)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	refusal := fmt.Errorf("the seal's %s would take this peer past its %d reads; %w", part, most, source.ErrCeiling)
	if n := m.node; most > 0 && n != nil && s.isOf(n.job.Files) && !n.Status().Complete {
		if !n.disk.depot.Charge(int64(chunks), most) {
			return false, refusal
		}
		return false, n.disk.sync()
	}
	if most > 0 && s.spent()+tabOf(s.out).count()+int64(chunks) > most {
		return false, refusal
	}
	return true, tabOf(s.out).charge(chunks)
}

// spent is the reads of an unfinished job on the same data.
func (s sealReader) spent() int64 {
	if past, err := ReadPast(cmp.Or(s.terms.LastOut, s.out)); err == nil && !past.Published && s.isOf(past.Job.Files) {
		return past.Reads
	}
	return 0
}

// isOf reports whether a job has each file that the seal lies beside. A seal may have made a link of one.
func (s sealReader) isOf(files []dataset.File) bool {
	files = slices.DeleteFunc(slices.Clone(files), func(f dataset.File) bool { return f.Seal })
	return !slices.ContainsFunc(s.listed, func(f dataset.File) bool {
		was, ok := dataset.Find(files, dataset.Follow(files, f.Name))
		return f.Size > 0 && (!ok || was.Version != f.Version || was.Size != f.Size)
	})
}
