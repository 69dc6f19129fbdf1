package node

import (
	"bytes"
	"sync"

	"mete/internal/depot"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
)

// inPlaceNotes are the farewells and evidence of a job that serves another job's finished copy in place; see replica.Serves.
// In that job's journal they would pile up with every seed. But a peer that is run again after its fleet has left needs them to leave too.
type inPlaceNotes struct {
	Records [][]byte

	adding sync.Mutex
	saved  int // how many of the records are on the disk; only saveInPlaceNotes uses it
}

// loadInPlaceNotes returns nil for a job that has a journal of its own.
func loadInPlaceNotes(cfg Config) *inPlaceNotes {
	if cfg.StoredAs == nil || depot.StoreID(cfg.StoredAs) == cfg.Job.ID {
		return nil
	}
	records := depot.GuestNotes(cfg.Out, cfg.Job)
	return &inPlaceNotes{Records: records, saved: len(records)}
}

// remember keeps a record of the core's. The lock is held.
func (n *Node) remember(r step.Record) {
	if n.spare.add(r.Data); n.inPlace == nil {
		n.depot.Remember(r)
	} else if len(verify.Notes([][]byte{r.Data})) > 0 {
		n.inPlace.adding.Lock()
		defer n.inPlace.adding.Unlock()
		n.inPlace.Records = append(n.inPlace.Records, bytes.Clone(r.Data))
	}
}

// saveInPlaceNotes is part of each sync. A failure stops nothing, since a finished copy needs no room, and the next sync tries again.
func (n *Node) saveInPlaceNotes() (saved bool) {
	g := n.inPlace
	if g == nil {
		return true
	}
	g.adding.Lock()
	records := g.Records
	g.adding.Unlock()
	if len(records) > g.saved && depot.WriteGuestNotes(n.cfg.Out, n.job, records) == nil {
		g.saved = len(records)
	}
	return g.saved == len(records)
}
