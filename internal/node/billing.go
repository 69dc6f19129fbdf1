package node

import (
	"mete/internal/depot"
	"mete/internal/store"
)

// takeOverCount gives a store's count of reads to the job that is about to run in it, and resets the count if that job
// begins a new billing period. After a kill this may happen twice, but nothing is read in between.
func takeOverCount(cfg Config, st *store.Store, r *store.Recovered) error {
	j, stored := cfg.Job, cfg.stored()
	last := depot.NightOf(cfg.Out, stored, true)
	if last.Job == j.ID {
		return nil
	}
	if !last.GoesOn(stored, j) {
		r.Reads = 0
		st.SetReads(0)
		if _, err := st.Sync(); err != nil {
			return err
		}
	}
	return depot.Night{Store: stored.ID, Job: j.ID, Roster: j.Roster, Seed: j.Seed, Keys: j.Keys}.Note(cfg.Out)
}

// endBilling closes the billing period at done. Only a job that serves a copy in place needs a note
// for that, since a store records by itself that its own job has finished.
func (n *Node) endBilling() {
	var err error
	if j, stored := n.job, n.cfg.stored(); stored.ID == j.ID {
		err = depot.ForgetNight(n.cfg.Out)
	} else {
		err = depot.Night{Store: stored.ID, Job: j.ID, Roster: j.Roster, Seed: j.Seed, Keys: j.Keys, Over: true}.Note(n.cfg.Out)
	}
	if err != nil {
		n.cfg.Log.Warn("could not note that the sync is over; its reads may count towards the next one's --max-reads", "err", err)
	}
}

// account lets package resolve charge reads of the seal to a running node.
type account struct{ node *Node }

func (a account) Charge(chunks, ceiling int64) bool { return a.node.depot.Charge(chunks, ceiling) }
func (a account) Sync() error                       { return a.node.pieces.Sync() }
func (a account) Complete() bool                    { return a.node.Status().Complete }
