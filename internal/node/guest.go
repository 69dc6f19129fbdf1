package node

import (
	"bytes"
	"sync"

	"mete/internal/depot"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
)

// guestNotes are the farewells and the evidence of a job whose copy is stored as another. The journal is that
// other's, and would grow with every seed. But a peer that is run again when its fleet has left needs them to leave too.
type guestNotes struct {
	Records [][]byte

	adding sync.Mutex
	saved  int // how many of the records are on the disk; under the disk's syncing
}

// loadGuestNotes returns nil for a job that has a journal of its own.
func loadGuestNotes(cfg Config) *guestNotes {
	if cfg.StoredAs == nil || depot.StoreID(cfg.StoredAs) == cfg.Job.ID {
		return nil
	}
	records := depot.GuestNotes(cfg.Out, cfg.Job)
	return &guestNotes{Records: records, saved: len(records)}
}

// remember keeps a record of the core's. The lock is held.
func (n *Node) remember(r step.Record) {
	if n.guest == nil || verify.Testify(n.job, [][]byte{r.Data}).Refuted { // which speaks against the copy too
		n.depot.Remember(r)
	} else if len(verify.Notes([][]byte{r.Data})) > 0 {
		n.guest.adding.Lock()
		defer n.guest.adding.Unlock()
		n.guest.Records = append(n.guest.Records, bytes.Clone(r.Data))
	}
}

// saveGuestNotes is part of each sync. A failure stops nothing, since a finished copy needs no room, and the next sync tries again.
func (n *Node) saveGuestNotes() {
	g := n.guest
	if g == nil {
		return
	}
	g.adding.Lock()
	records := g.Records
	g.adding.Unlock()
	if len(records) > g.saved && depot.WriteGuestNotes(n.cfg.Out, n.job, records) == nil {
		g.saved = len(records)
	}
}
