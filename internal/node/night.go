package node

import (
	"mete/internal/depot"
	"mete/internal/store"
)

// takeOverCount makes a store's count that of the job that is about to run in it. A kill
// may have it done twice, but nothing is read in between.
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

// endCount follows done. Only a guest needs a note for that: a store says itself that its own job is finished.
func (n *Node) endCount() {
	var err error
	if j, stored := n.job, n.cfg.stored(); stored.ID == j.ID {
		err = depot.ForgetNight(n.cfg.Out)
	} else {
		err = depot.Night{Store: stored.ID, Job: j.ID, Roster: j.Roster, Seed: j.Seed, Keys: j.Keys, Over: true}.Note(n.cfg.Out)
	}
	if err != nil {
		n.cfg.Log.Warn("could not note that the night is over; its reads may count towards the next one's --max-reads", "err", err)
	}
}

// account lets package resolve charge reads of the seal to a running node.
type account struct{ node *Node }

func (a account) Charge(chunks, ceiling int64) bool { return a.node.depot.Charge(chunks, ceiling) }
func (a account) Sync() error                       { return a.node.pieces.Sync() }
func (a account) Complete() bool                    { return a.node.Status().Complete }
